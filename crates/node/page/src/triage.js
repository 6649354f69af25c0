// Working on alerts: who has them, how they were closed, their history, and exceptions.

import { call } from "./api.js";
import { button, fill, h, menu, showFailure } from "./dom.js";
import { counted, time } from "./format.js";
import { link } from "./route.js";

const REASONS = ["true-positive", "benign", "false-positive", "duplicate"];
const IDS_PER_CALL = 1000;

/** @param {any} alert */
export function stateOf({ status, reason, assignee }) {
  return [reason ?? status ?? "history lost", assignee].filter(Boolean).join(", ");
}

/** @param {(change: object) => unknown} make @returns {[string, () => void][]} */
const closings = (make) =>
  REASONS.map((reason) => [`Close as ${reason}`, () => make({ status: "closed", reason })]);

/** @param {string} label @param {() => [string, () => void][]} choices */
const menuButton = (label, choices) =>
  button(label, (event) => menu(/** @type {Element} */ (event.currentTarget), choices()), "triages");

/** @param {any} event */
function inWords({ at, by, change: { status, reason, assignee, comment } }) {
  const acts = [
    status && (reason ? `closed it as ${reason}` : "reopened it"),
    assignee !== null && `assigned it to ${assignee || "nobody"}`,
    comment && `wrote: ${comment}`,
  ];
  return h("div", {}, h("span", "time", time(at)), ` ${by} ${acts.filter(Boolean).join(", and ")}`);
}

/** It changes the alerts that are shown when it is pressed, and none that arrives later. @param {() => string[]} shown @param {Element} notice */
export function bulkButton(shown, notice) {
  return menuButton("All shown…", () => {
    const ids = shown();
    /** @param {object} change */
    async function send(change) {
      if (!confirm(`Change the ${counted(ids.length, "open alert")} shown?`)) return;
      for (let from = 0; from < ids.length; from += IDS_PER_CALL)
        await call("triage", { body: { ids: ids.slice(from, from + IDS_PER_CALL), change } });
      fill(notice);
      dispatchEvent(new Event("triaged"));
    }
    const make = (/** @type {object} */ change) => send(change).catch(showFailure(notice));
    return [["Assign to me", () => make({ assignee: "me" })], ...closings(make)];
  });
}

/** @param {string} id @param {(alert: any) => void} onRead is given the alert as it is now */
export function triagePanel(id, onRead) {
  const box = (/** @type {string} */ label, className = "") =>
    h("input", { placeholder: label, ariaLabel: label, className });
  const [comment, assignee] = [box("Comment", "grow"), box("Assignee, or me")];
  const [fields, expires] = [box("Fields that stay the same, such as user, ip", "grow"), box("For how long")];
  Object.assign(expires, { value: "30d", size: 4 });
  const [history, said] = [h("div", "history"), h("div", { role: "status" })];

  async function read() {
    const alert = await call(`alerts/${id}`);
    fill(history, (alert.history ?? []).map(inWords));
    reopen.hidden = alert.status !== "closed";
    onRead(alert);
  }
  /** A comment that has been typed goes with any change. @param {object} change */
  async function send(change) {
    const typed = comment.value;
    await call("triage", { body: { ids: [id], change: { ...change, comment: typed.trim() || undefined } } });
    if (comment.value === typed) comment.value = "";
    fill(said);
    dispatchEvent(new Event("triaged"));
    await read();
  }
  const make = (/** @type {object} */ change) => send(change).catch(showFailure(said));
  async function except() {
    const body = {
      fields: fields.value
        .split(",")
        .map((name) => name.trim())
        .filter(Boolean),
      expires: expires.value.trim(),
    };
    const saved = await call(`alerts/${id}/exception`, { body });
    fill(
      said,
      "Saved as ",
      h("a", { href: link("rules", { id: saved.id }) }, "a filter"),
      ":",
      h("pre", {}, saved.text),
    );
  }

  const reopen = Object.assign(
    button("Reopen", () => make({ status: "open" })),
    { hidden: true },
  );
  const assign = button("Assign", () => make({ assignee: assignee.value.trim() || "me" }));
  read().catch(showFailure(said));
  return [
    history,
    h(
      "div",
      "bar triages",
      comment,
      button("Add comment", () => make({})),
      assignee,
      assign,
      menuButton("Close…", () => closings(make)),
      reopen,
    ),
    h(
      "div",
      "bar changes",
      fields,
      expires,
      button("Make an exception", () => except().catch(showFailure(said))),
    ),
    said,
  ];
}
