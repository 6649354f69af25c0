// Working on alerts: who has them, how they were closed, their history, and exceptions.

import { call, credential, owner } from "./api.js";
import { button, fill, h, menu, oneAtATime, showFailure, update } from "./dom.js";
import { counted, time } from "./format.js";
import { link } from "./route.js";
import { persistently, watchStatus } from "./status.js";

const REASONS = ["true-positive", "benign", "false-positive", "duplicate"];
const IDS_PER_CALL = 100;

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
    const make = oneAtATime(async (/** @type {object} */ change) => {
      if (!ids.length) throw new Error("No open alert is shown.");
      if (!confirm(`Change the ${counted(ids.length, "open alert")} shown?`)) return;
      let closedMeanwhile = 0;
      for (let from = 0; from < ids.length; from += IDS_PER_CALL) {
        // A colleague's verdict since the menu was opened must stay.
        const now = await Promise.all(ids.slice(from, from + IDS_PER_CALL).map((id) => call(`alerts/${id}`)));
        const open = now.filter((it) => it.status !== "closed").map((it) => it.id);
        closedMeanwhile += now.length - open.length;
        if (open.length) await call("triage", { body: { ids: open, change } });
      }
      fill(
        notice,
        closedMeanwhile > 0 &&
          `Left alone, as someone has just closed them: ${counted(closedMeanwhile, "alert")}.`,
      );
      dispatchEvent(new Event("triaged"));
    }, notice);
    return [["Assign to me", () => make({ assignee: "me" })], ...closings(make)];
  });
}

/** @param {string} label @param {string} [className] */
const box = (label, className = "") => h("input", { placeholder: label, ariaLabel: label, className });

/** What is typed there outlasts a reload, and a sign-on that ends. @param {string} id */
function commentBox(id) {
  const [input, key] = [box("Comment", "grow"), `comment ${id} ${owner() ?? credential()}`];
  input.value = sessionStorage.getItem(key) ?? "";
  const keep = () =>
    input.value ? sessionStorage.setItem(key, input.value) : sessionStorage.removeItem(key);
  input.oninput = keep;
  return { input, keep };
}

/** @param {string} id @param {Element} said */
function exceptionBar(id, said) {
  const [fields, expires] = [box("Fields that stay the same, such as user, ip", "grow"), box("For how long")];
  Object.assign(expires, { value: "30d", size: 4 });
  async function except() {
    const names = fields.value.split(",").map((name) => name.trim());
    const body = { fields: names.filter(Boolean), expires: expires.value.trim() };
    const saved = await call(`alerts/${id}/exception`, { body });
    fill(
      said,
      "Saved as ",
      h("a", { href: link("rules", { id: saved.id }) }, "a filter"),
      saved.replaced_end ? `, in place of one that was to end at ${time(saved.replaced_end)}:` : ":",
      h("pre", {}, saved.text),
    );
  }
  return h("div", "bar changes", fields, expires, button("Make an exception", oneAtATime(except, said)));
}

/** @param {string} id @param {(alert: any) => void} onRead is given the alert as it is now @param {AbortSignal} signal */
export function triagePanel(id, onRead, signal) {
  const [{ input: comment, keep }, assignee] = [commentBox(id), box("Assignee, or me")];
  const [history, said] = [h("div", "history"), h("div", { role: "status" })];

  let reads = 0;
  async function read() {
    const mine = ++reads;
    const alert = await call(`alerts/${id}`, { signal });
    if (mine < reads) return alert;
    update(history, (alert.history ?? []).map(inWords));
    [close.hidden, reopen.hidden] = [alert.status === "closed", alert.status !== "closed"];
    unassign.hidden = !alert.assignee;
    onRead(alert);
    return alert;
  }
  /** A comment that has been typed goes with any change. */
  const make = oneAtATime(async (/** @type {any} */ change) => {
    const typed = comment.value;
    if (!typed.trim() && !Object.keys(change).length) return comment.focus();
    if (change.reason && (await read()).status === "closed")
      throw new Error("Someone has just closed it. To give it another reason, reopen it.");
    await call("triage", { body: { ids: [id], change: { ...change, comment: typed.trim() || undefined } } });
    if (comment.value === typed) comment.value = "";
    keep();
    fill(said);
    dispatchEvent(new Event("triaged"));
    await read();
  }, said);

  const close = menuButton("Close…", () => closings(make));
  const reopen = button("Reopen", () => make({ status: "open" }));
  const unassign = button("Unassign", () => make({ assignee: "" }));
  reopen.hidden = unassign.hidden = true;
  comment.onkeydown = (event) => void (event.key === "Enter" && !event.isComposing && make({}));
  persistently(read, signal).catch(showFailure(said));

  /** As of the last read. @type {number | undefined} */
  let version;
  let isReading = false;
  watchStatus(async ({ status, silence }) => {
    // A token that is limited to some sources is given no version, and has to look.
    const isKnown = version !== undefined && version === status?.triage_version;
    if (isKnown || isReading || silence || !history.isConnected || !history.closest("details[open]")) return;
    isReading = true;
    await read().then(
      () => (version = status?.triage_version),
      () => {},
    );
    isReading = false;
  }, signal);

  const acts = [
    comment,
    button("Add comment", () => make({})),
    assignee,
    button("Assign", () => make({ assignee: assignee.value.trim() || "me" })),
  ];
  return [history, h("div", "bar triages", ...acts, unassign, close, reopen), exceptionBar(id, said), said];
}
