// Edits a rule: tests it on a sample, backtests it and saves it.

import { call, list, mayPass, Refusal } from "./api.js";
import { button, fill, h, moreButton, oneAtATime, select, sentence, showFailure, table } from "./dom.js";
import { count, text as valueText, time } from "./format.js";
import { Results } from "./results.js";
import { go, link } from "./route.js";
import { drafts, keepDraft } from "./rule-drafts.js";
import { isSaved, planOf, readRule, RuleSaving, silencing, unsilencing } from "./rule-saving.js";
import { requestScope, scopeControls } from "./scope.js";
import { persistently, whenNodeAnswers } from "./status.js";

const BACKTEST_LINES = 200;
const EARLIEST_TIME = "1678-01-01T00:00:00Z";
const ONLY_TODAYS_SOURCES =
  "A rule lists whole names, so it does not see a source that is added later. Add that here too.";

/** JSON strings are YAML strings too, so any query survives. @param {URLSearchParams} params */
function draft(params) {
  // With its ID in the address, the draft is still the same rule after a reload.
  const id = params.get("draft") ?? `rule-${Date.now().toString(36)}`;
  history.replaceState(history.state, "", link("rules", { ...Object.fromEntries(params), draft: id }));
  const sources = params.get("sources")?.split(",");
  const lines = [`id: ${id.replace(/[^\w-]/g, "")}`, "title: Name what this finds", "level: medium"];
  return [
    ...lines,
    ...(params.has("resolved") ? [`# ${ONLY_TODAYS_SOURCES}`] : []),
    ...(sources ? [`sources: ${JSON.stringify(sources)}`] : []),
    ...(params.has("counts") ? ["window: 10m"] : []),
    `query: ${JSON.stringify(params.get("query"))}`,
    "",
  ].join("\n");
}

/** @param {{id: string, version?: number}} rule @param {number} version @param {AbortSignal} signal */
function earlierText(rule, version, signal) {
  const now = rule.version ? ` This is version ${rule.version}.` : "";
  const said = h("div", "said warn", `The alert was raised by version ${version}.${now}`);
  call(`rules/${encodeURIComponent(rule.id)}?version=${version}`, { signal }).then(
    // A node of an earlier release gives the present one.
    (old) => old.version === version && said.append(` Version ${version} was:`, h("pre", {}, old.text)),
    (error) => said.append(` The earlier text cannot be shown: ${error.message}`),
  );
  return said;
}

/** @param {any} tested */
function testOutcome({ count: matched, matches, unfed, source, notes = [] }) {
  const cut = matched > matches.length ? `; the first ${count(matches.length)} are shown` : "";
  const counts = matches.some((/** @type {any} */ found) => "value" in found);
  const rows = matches.map((/** @type {any} */ found) => [
    found.rule,
    String(found.record),
    time(found.time),
    ...(counts ? [valueText(found.group), valueText(found.value)] : []),
    h("pre", {}, found.raw),
  ]);
  return [
    h("div", "said", `${count(matched)} matched${source ? `, as source ${source}` : ""}${cut}`),
    unfed.length > 0 && h("div", "said warn", "No sample line is of the log source that the rule asks for."),
    ...notes.map((/** @type {string} */ note) => sentence("said warn", note)),
    rows.length > 0 &&
      table(["Rule", "Record", "Time", ...(counts ? ["Group", "Counted"] : []), "Line"], rows),
  ];
}

/** @param {URLSearchParams} params @param {AbortSignal} signal @param {() => void} onChange */
export function editor(params, signal, onChange) {
  let id = params.get("id");
  const text = h("textarea", {
    rows: 16,
    spellcheck: false,
    ariaLabel: "Rule",
    value: id ? "" : draft(params),
    disabled: Boolean(id),
  });
  const sample = h("textarea", {
    rows: 3,
    spellcheck: false,
    ariaLabel: "Sample lines",
    placeholder: "Sample log lines to test it on",
  });
  const output = h("div", { className: "scroll", role: "status" });
  /** It would stand under a range or a text that it is not of. */
  function dropBacktest() {
    if (!output.querySelector(".outcome")) return;
    backtesting.abort();
    fill(output);
  }
  const scope = scopeControls(new URLSearchParams({ last: "720" }), signal, dropBacktest);
  const saving = new RuleSaving();
  /** As it was opened or last saved. */
  let baseline = text.value;
  const address = () => Object.fromEntries(new URLSearchParams(location.hash.split("?")[1]));
  let [draftAddress, draftKey] = [address(), id ?? address().draft];
  const unsaved = drafts().get(draftKey);
  function keep() {
    const draft = { text: text.value, address: draftAddress, edited: [...saving.edited.values()] };
    if (!keepDraft(draftKey, text.value === baseline ? undefined : draft))
      fill(output, h("div", "said warn", "This text is too long to be kept if you leave without saving it."));
    discard.hidden = text.value === baseline;
  }
  const discard = button("Discard", () => {
    if (!confirm("Lose the text that is not saved?")) return;
    keepDraft(draftKey);
    go("rules", id ? { id } : {});
  });
  discard.hidden = !unsaved;
  if (unsaved) {
    unsaved.edited.forEach((rule) => saving.edited.set(rule.id, rule));
    [text.value, text.disabled, baseline] = [unsaved.text, false, unsaved.edited[0]?.text ?? baseline];
    fill(output, h("div", "said warn", "This is your edit, which is not saved yet."));
  } else if (id) open(id);
  else if (params.has("resolved")) fill(output, h("div", "said warn", ONLY_TODAYS_SOURCES));
  /** @param {string} id */
  function open(id) {
    readRule(id, signal).then(
      (rule) => {
        saving.edited.set(rule.id, rule);
        [text.value, text.disabled] = [rule.text, false];
        baseline = text.value;
        const matched = params.get("matched") ?? rule.version;
        const synced = `This rule comes from ${rule.origin}. The next sync undoes what you change here.`;
        fill(
          output,
          Number(matched) !== rule.version && earlierText(rule, Number(matched), signal),
          rule.origin && h("div", "said warn", synced),
        );
        showTop();
      },
      (error) => {
        showFailure(output)(error);
        if (mayPass(error)) return whenNodeAnswers(() => open(id), signal);
        if (params.has("matched")) output.append(earlierText({ id }, Number(params.get("matched")), signal));
        text.disabled = false;
        showTop();
      },
    );
  }
  text.oninput = () => {
    // It was said of another text.
    output.querySelectorAll(".said.good, .tested").forEach((said) => said.remove());
    dropBacktest();
    keep();
  };

  // Field maps and kinds of log belong to a source, so a sample is read as one's.
  const source = select("Sample's source", [["", "As whichever source fits"]], "");
  persistently(() => list("sources", { signal }), signal).then(
    (sources) => source.append(...sources.map(({ name }) => h("option", { value: name }, `As ${name}`))),
    () => {},
  );

  async function test() {
    const body = { text: text.value, sample: sample.value, source: source.value || undefined };
    const tested = await call("rule-tests", { body, signal });
    if (body.text === text.value && body.sample === sample.value)
      fill(output, h("div", "tested", ...testOutcome(tested)));
  }
  sample.oninput = source.onchange = () => output.querySelector(".tested")?.remove();
  let backtesting = new AbortController();
  /** @param {string[]} conditions narrow the matches that are shown */
  async function backtest(conditions = []) {
    backtesting.abort();
    backtesting = new AbortController();
    const state = scope.state();
    const results = new Results(state, AbortSignal.any([signal, backtesting.signal]));
    // After `where`, a bare value might be a field.
    const pipeline =
      conditions.map((it) => `| where ${it.replace(/=([\w.@-]+)$/, '="$1"')}`).join(" ") || undefined;
    const request = {
      text: text.value,
      ...requestScope(state),
      // With no start, the node would try only a scheduled rule's last period.
      from: state.from || EARLIEST_TIME,
      pipeline,
      limit: BACKTEST_LINES,
      fields: true,
    };
    results.refine = (condition) => void backtest([...conditions, condition]);
    if (pipeline)
      results.remark(`Only the matches with ${conditions.join(" ")}. The rule itself is unchanged.`);
    fill(output, h("div", "bar outcome", results.outcome), results.notice, results.body);
    /** @param {string} [cursor] */
    async function showPage(cursor) {
      const summary = await results.run("backtests", { ...request, cursor }, () => showPage(cursor));
      if (summary?.cursor) results.body.append(moreButton("Older lines", () => showPage(summary.cursor)));
    }
    await showPage();
  }

  let isSaving = false;
  async function save() {
    if (isSaving) return;
    isSaving = true;
    const hold = (/** @type {Event} */ leaving) => leaving.preventDefault();
    addEventListener("beforeunload", hold);
    fill(output, h("div", "said", "Saving…"));
    const typed = text.value;
    const result = await saving.save(typed).catch((/** @type {Error} */ error) => error);
    removeEventListener("beforeunload", hold);
    isSaving = false;
    const failures =
      result instanceof Error
        ? [
            `${result instanceof Refusal && result.status < 500 ? "Not saved" : "It may not have been saved"}: ${result.message}`,
          ]
        : result.outcomes.filter((rule) => rule.reason).map((rule) => `Not saved: ${rule.reason}`);
    if (!failures.length && drafts().get(draftKey)?.text === typed) keepDraft(draftKey);
    if (signal.aborted) return void (failures.length && alert(`${id ?? "New rule"}. ${failures.join("\n")}`));
    fill(
      output,
      failures.map((failure) => sentence("said bad", failure)),
    );
    if (result instanceof Error) return;
    if (text.value === typed) text.value = result.text;
    showSaved(result);
    if (!failures.length) baseline = result.text;
    keep();
    onChange();
    const rules = await list("rules", { signal }).catch(() => []);
    const unfed = rules.filter(
      (rule) => saving.edited.has(rule.id) && rule.kind !== "filter" && !rule.fed_by.length,
    );
    const hints = rules
      .filter((rule) => saving.edited.has(rule.id))
      .flatMap(({ id, hints = [] }) => hints.map((/** @type {string} */ hint) => `${id}: ${hint}`));
    if (!failures.length)
      output.append(
        ...hints.map((hint) => sentence("said warn", hint)),
        ...unfed.map(({ id, enabled }) =>
          sentence(
            "said warn",
            enabled === false
              ? `${id} is disabled, so it cannot fire.`
              : `No source feeds ${id}, so it cannot fire yet.`,
          ),
        ),
      );
  }

  /** @param {Awaited<ReturnType<RuleSaving["save"]>>} result */
  function showSaved({ outcomes, silenced, overtaken }) {
    const saved = outcomes.filter(isSaved);
    output.append(
      ...saved.map((rule) => sentence("said good", `${rule.id}: ${rule.status}, version ${rule.version}`)),
      ...outcomes
        .filter((rule) => rule.status === "removed")
        .map((rule) => sentence("said good", `${rule.id}: removed`)),
    );
    if (silenced.length) output.append(sentence("said warn", silencing(silenced)));
    for (const { now } of overtaken)
      if (now)
        output.append(h("div", "said", `Version ${now.version} of ${now.id} is:`, h("pre", {}, now.text)));
    const overwrite = () => (overtaken.forEach((rule) => saving.accept(rule)), save());
    if (overtaken.length) output.append(h("div", "said", action("Save anyway", overwrite)));
    if (!saved.length || saved.some((rule) => rule.id === id)) return;
    keepDraft(draftKey);
    id = draftKey = String(saved[0].id);
    draftAddress = { id };
    history.replaceState(history.state, "", link("rules", { id }));
    showTop();
  }

  async function remove() {
    if (!id) return;
    const { unsilenced } = await planOf([], [id]);
    const warning = unsilenced.length ? `${unsilencing(unsilenced)}\n\n` : "";
    if (!confirm(`${warning}Stop running ${id}? Its alerts stay.`)) return;
    await call(`rules/${encodeURIComponent(id)}`, { method: "DELETE" });
    keepDraft(draftKey);
    if (!signal.aborted) go("rules");
  }
  const action = (/** @type {string} */ label, /** @type {() => Promise<void>} */ act, className = "") =>
    button(label, () => act().catch(showFailure(output)), className);
  const removeOnce = oneAtATime(remove, output);
  const top = h("div", "bar");
  const showTop = () =>
    fill(
      top,
      h("b", "grow", id ?? "New rule"),
      discard,
      h("span", "quiet read-only", "Saving needs the author role."),
      id && !text.disabled && button("Remove", removeOnce, "changes"),
      !text.disabled && action("Save", save, "primary changes"),
    );
  showTop();
  const trials = h(
    "div",
    "bar",
    action("Test", test, "changes"),
    source,
    h("span", "grow"),
    ...scope.elements,
    action("Backtest", backtest),
  );
  return h("section", "editor", top, text, sample, trials, output);
}
