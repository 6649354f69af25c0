// The rules view: the saved rules, and an editor that tests, backtests and saves.

import { call, list } from "./api.js";
import { button, fill, h, select, showFailure, table } from "./dom.js";
import { count, time } from "./format.js";
import { Results } from "./results.js";
import { go, link } from "./route.js";
import { requestScope, scopeControls } from "./scope.js";

const RULES_SHOWN_MAX = 500;
const BACKTEST_LINES = 200;

/** The list's filter outlasts opening a rule. */
const filter = { words: "", fed: "" };

/** @type {import("./route.js").View} */
export function rulesView(main, params, signal) {
  const words = h("input", {
    value: filter.words,
    placeholder: "Filter by title, ID or tag",
    ariaLabel: "Filter",
    size: 30,
  });
  const fed = select(
    "Fed",
    [
      ["", "All rules"],
      ["yes", "Fed by a source"],
      ["no", "Fed by none"],
    ],
    filter.fed,
  );
  const [total, body] = [h("span", "grow quiet"), h("div", "scroll")];
  const bar = h(
    "div",
    "bar outcome",
    words,
    fed,
    total,
    button("New rule", () => go("rules", { query: "user=root" })),
  );
  fill(
    main,
    bar,
    h("div", "split", body, (params.has("id") || params.has("query")) && editor(params, signal, reload)),
  );

  /** @param {any[]} rules */
  function show(rules) {
    Object.assign(filter, { words: words.value, fed: fed.value });
    const named = rules.filter((rule) =>
      [rule.id, rule.title, ...rule.tags].join(" ").toLowerCase().includes(words.value.toLowerCase()),
    );
    const chosen = named.filter((rule) => !fed.value || (fed.value === "yes") === rule.fed_by.length > 0);
    const rows = chosen
      .slice(0, RULES_SHOWN_MAX)
      .map((rule) => [
        h("a", { href: link("rules", { id: rule.id }) }, rule.title),
        h("span", rule.level, rule.level),
        rule.error ? h("span", "bad", rule.error) : rule.fed_by.join(", ") || h("span", "warn", "no source"),
        String(rule.version),
        h("a", { href: link("alerts", { rule: rule.id }) }, "alerts"),
      ]);
    fill(total, `${count(rows.length)} of ${count(rules.length)} shown`);
    fill(body, table(["Rule", "Level", "Fed by", "Version", ""], rows));
  }
  function reload() {
    list("rules", { signal }).then((rules) => {
      words.oninput = fed.onchange = () => show(rules);
      show(rules);
    }, showFailure(body));
  }
  reload();
}

/** JSON strings are YAML strings too, so any query survives. @param {URLSearchParams} params */
function draft(params) {
  const sources = params.get("sources")?.split(",");
  const lines = [`id: rule-${Date.now().toString(36)}`, "title: Name what this finds", "level: medium"];
  return [
    ...lines,
    ...(sources ? [`sources: ${JSON.stringify(sources)}`] : []),
    `query: ${JSON.stringify(params.get("query"))}`,
    "",
  ].join("\n");
}

/** @param {URLSearchParams} params @param {AbortSignal} signal @param {() => void} onChange */
function editor(params, signal, onChange) {
  const id = params.get("id");
  const text = h("textarea", {
    rows: 16,
    spellcheck: false,
    ariaLabel: "Rule",
    value: id ? "" : draft(params),
  });
  const sample = h("textarea", {
    rows: 3,
    spellcheck: false,
    ariaLabel: "Sample lines",
    placeholder: "Sample log lines to test it on",
  });
  const output = h("div", { className: "scroll", role: "status" });
  const scope = scopeControls(new URLSearchParams({ last: "720" }), signal);
  const path = `rules/${encodeURIComponent(id ?? "")}`;
  if (id) call(path, { signal }).then((rule) => (text.value = rule.text), showFailure(output));

  async function test() {
    const tested = await call("rule-tests", { body: { text: text.value, sample: sample.value }, signal });
    const unfed =
      tested.unfed.length > 0 &&
      h("span", "warn", "No sample line is of the log source that the rule asks for.");
    const rows = tested.matches.map((/** @type {any} */ found) => [
      String(found.record),
      time(found.time),
      h("pre", {}, found.raw),
    ]);
    fill(
      output,
      h("div", "bar", `${count(tested.count)} matched`, unfed),
      rows.length > 0 && table(["Record", "Time", "Line"], rows),
    );
  }
  async function backtest() {
    const state = scope.state();
    const results = new Results(state, null, signal);
    fill(output, h("div", "bar outcome", results.outcome), results.notice, results.body);
    await results.run("backtests", {
      text: text.value,
      ...requestScope(state),
      limit: BACKTEST_LINES,
      fields: true,
    });
  }
  async function save() {
    const saved = await list("rules", { body: { files: [{ text: text.value }] }, signal });
    fill(
      output,
      ...saved.map((rule) =>
        h(
          "div",
          rule.reason ? "bar bad" : "bar good",
          rule.reason ?? `${rule.id}: ${rule.status}, version ${rule.version}`,
        ),
      ),
    );
    onChange();
  }
  async function remove() {
    if (!confirm(`Stop running ${id}? Its alerts stay.`)) return;
    await call(path, { method: "DELETE", signal });
    go("rules");
  }
  const action = (/** @type {string} */ label, /** @type {() => Promise<void>} */ act, className = "") =>
    button(label, () => act().catch(showFailure(output)), className);
  const top = h(
    "div",
    "bar",
    h("b", "grow", id ?? "New rule"),
    id && action("Remove", remove),
    action("Save", save, "primary"),
  );
  const trials = h(
    "div",
    "bar",
    action("Test", test),
    h("span", "grow"),
    ...scope.elements,
    action("Backtest", backtest),
  );
  return h("section", "editor", top, text, sample, trials, output);
}
