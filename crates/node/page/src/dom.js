// Builds elements. Strings always become text nodes, so log text can never become markup.

import { count } from "./format.js";

/** @typedef {Node | string | null | undefined | false} One */
/** @typedef {One | One[]} Child a long list stays a list, since a call takes only so many arguments */

const PORTION = 1000;
/** Characters that cannot be seen, or that change the order in which others are shown. */
const HIDDEN = /([\p{Bidi_Control}\u200b\u2060\ufeff])/u;

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string | Partial<Omit<HTMLElementTagNameMap[Tag], "style">>} [properties] or class names
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function h(tag, properties = {}, ...children) {
  const element = document.createElement(tag);
  // Or Back would put what was typed into the box again, even for the next person to sign in.
  if (tag === "input" || tag === "textarea") element.setAttribute("autocomplete", "off");
  Object.assign(
    element,
    typeof properties === "string" ? properties && { className: properties } : properties,
  );
  fill(element, ...children);
  return element;
}

/** @param {Element} element @param {Child[]} children */
export function fill(element, ...children) {
  const all = new DocumentFragment();
  for (const child of children.flat()) {
    if (typeof child !== "string") all.append(...(child ? [child] : []));
    else child.split(HIDDEN).forEach((part, index) => part && all.append(index % 2 ? disarmed(part) : part));
  }
  element.replaceChildren(all);
}

/** It is shown by its number and moves nothing, but is still there when the text is copied. @param {string} character */
function disarmed(character) {
  const element = h("span", "hidden-character");
  element.textContent = character;
  element.dataset.number = character.charCodeAt(0).toString(16).toUpperCase().padStart(4, "0");
  return element;
}

/** Like `fill`, but what is the same stays, and with it the user's focus and selection. @param {Element} element @param {Child[]} children */
export function update(element, ...children) {
  const wanted = [...h("div", {}, ...children).childNodes];
  const present = [...element.childNodes];
  present.slice(wanted.length).forEach((node) => node.remove());
  for (const [index, node] of wanted.entries()) {
    const old = present[index];
    if (!old) element.append(node);
    else if (old instanceof Element && old.cloneNode().isEqualNode(node.cloneNode()))
      update(old, ...node.childNodes);
    else if (!old.isEqualNode(node)) old.replaceWith(node);
  }
}

/** Gives the element these children, and moves as few as it can. @param {Element} element @param {Element[]} children */
export function arrange(element, children) {
  const kept = new Set(children);
  [...element.children].forEach((child) => kept.has(child) || child.remove());
  let next = element.firstElementChild;
  for (const child of children) {
    if (child === next) next = child.nextElementSibling;
    else element.insertBefore(child, next);
  }
}

/** A sentence in which backticks mark code. @param {string} className @param {string} text */
export function sentence(className, text) {
  return h(
    "div",
    className,
    ...text.split(/`([^`]+)`/).map((part, index) => (index % 2 ? h("code", {}, part) : part)),
  );
}

/** @param {Child} label @param {(event: MouseEvent) => unknown} onclick @param {string} [className] */
export function button(label, onclick, className = "") {
  return h("button", { type: "button", className, onclick }, label);
}

/** Ends a list, and goes away once used. @param {string} label @param {() => unknown} load */
export function moreButton(label, load) {
  const bar = h("div", "bar", button(label, load));
  bar.onclick = (event) => event.target === bar || bar.remove();
  return bar;
}

/**
 * The first items, and a button for as many more.
 * @template T @param {T[]} items @param {(item: T) => Node[]} show @returns {Node[]}
 */
export function inPortions(items, show, from = 0) {
  const shown = items.slice(from, from + PORTION).flatMap(show);
  const rest = items.length - from - PORTION;
  const more = button(
    `${count(rest)} more`,
    () => more.replaceWith(...inPortions(items, show, from + PORTION)),
    "more",
  );
  return rest > 0 ? [...shown, more] : shown;
}

/** @param {string} label @param {string[][]} options values and their texts @param {string} value */
export function select(label, options, value) {
  const element = h(
    "select",
    { ariaLabel: label },
    ...options.map(([value, text]) => h("option", { value }, text)),
  );
  element.value = value;
  return element;
}

/** On a narrow screen a row is a card, and each cell shows its column's name. @param {Child} cell @param {string} column */
function labelled(cell, column) {
  const element = h("td", {}, cell);
  element.dataset.column = column;
  return element;
}

/** @param {string[]} columns @param {Child[][]} rows */
export function table(columns, rows) {
  const head = h("thead", {}, h("tr", {}, ...columns.map((column) => h("th", {}, column))));
  return h(
    "table",
    {},
    head,
    h(
      "tbody",
      {},
      rows.map((cells) => h("tr", {}, ...cells.map((cell, index) => labelled(cell, columns[index])))),
    ),
  );
}

/** A row that builds its body when first opened. @param {Child[]} summary @param {() => Child[]} body */
export function row(summary, body) {
  const element = h("details", "row", h("summary", {}, ...summary));
  element.addEventListener("toggle", () => element.append(h("div", "body", ...body())), { once: true });
  return element;
}

/** @param {Element} anchor @param {[string, () => void][]} choices */
export function menu(anchor, choices) {
  const element = h("div", { className: "menu", popover: "auto" });
  /** @param {() => void} act */
  const choose = (act) => () => {
    element.remove();
    act();
  };
  fill(element, ...choices.map(([label, act]) => button(label, choose(act), "plain")));
  element.addEventListener("toggle", () => element.matches(":popover-open") || element.remove());
  document.body.append(element);
  element.showPopover();
  const { left, bottom } = anchor.getBoundingClientRect();
  element.style.left = `${Math.min(left, innerWidth - element.offsetWidth)}px`;
  element.style.top = `${Math.min(bottom, innerHeight - element.offsetHeight)}px`;
  element.querySelector("button")?.focus();
}

/** Shows a failure in `place`. Leaving a view cancels its requests, which is none. @param {Element} place */
export function showFailure(place) {
  return (/** @type {Error} */ error) => {
    if (error.name !== "AbortError")
      fill(place, h("pre", { className: "bad", role: "alert" }, error.message));
  };
}

/**
 * A click while the last one's work is under way does nothing, so a double click acts once.
 * @template {unknown[]} T @param {(...given: T) => Promise<unknown>} act @param {Element} place shows a failure
 */
export function oneAtATime(act, place) {
  let isBusy = false;
  return async (/** @type {T} */ ...given) => {
    if (isBusy) return;
    isBusy = true;
    await act(...given).catch(showFailure(place));
    isBusy = false;
  };
}
