// The alerts view: each recorded match, with its evidence and how far its delivery has come.

import { list } from "./api.js";
import { button, fill, h, moreButton, row, select, showFailure } from "./dom.js";
import { time } from "./format.js";
import { evidence } from "./line.js";
import { go, link } from "./route.js";

const PAGE_ALERTS = 200;
const LEVELS = ["low", "medium", "high", "critical"];

/** @type {import("./route.js").View} */
export function alertsView(main, params, signal) {
  const rule = h("input", {
    value: params.get("rule") ?? "",
    placeholder: "Rule ID",
    ariaLabel: "Rule ID",
    size: 38,
  });
  const levels = LEVELS.map((level) => /** @type {[string, string]} */ ([level, `${level} and above`]));
  const level = select("Level", [["", "Any level"], ...levels], params.get("min_level") ?? "");
  const kind = select(
    "Kind",
    [
      ["", "Live and historical"],
      ["false", "Live"],
      ["true", "Historical"],
    ],
    params.get("historical") ?? "",
  );
  const apply = () =>
    go("alerts", { rule: rule.value.trim(), min_level: level.value, historical: kind.value });
  rule.onchange = level.onchange = kind.onchange = apply;
  const body = h("div", "scroll");
  fill(main, h("div", "bar outcome", rule, level, kind, button("Refresh", apply)), body);

  /** @param {Record<string, string>} after */
  async function showPage(after) {
    const query = new URLSearchParams({
      ...Object.fromEntries(params),
      ...after,
      newest_first: "true",
      limit: String(PAGE_ALERTS),
    });
    const alerts = await list(`alerts?${query}`, { signal });
    body.append(...alerts.map(alertRow));
    if (!body.firstChild) body.append(h("div", "empty", "No such alert has been recorded."));
    if (alerts.length < PAGE_ALERTS) return;
    body.append(
      moreButton("Older alerts", () => showPage({ cursor: alerts.at(-1).cursor }).catch(showFailure(body))),
    );
  }
  showPage({}).catch(showFailure(body));
}

/** @param {any} alert */
function alertRow(alert) {
  const states = Object.entries(alert.delivery ?? {});
  const delivery =
    states.map(([name, state]) => `${name}: ${state}`).join(", ") ||
    (alert.historical ? "withheld" : "no destination");
  const waiting = states.some(([, state]) => state === "pending");
  const summary = [
    h("span", "time", time(alert.time)),
    h("span", `level ${alert.level}`, alert.level),
    h("span", "title", alert.title),
    h("span", "source", alert.source),
    h("span", "grow quiet", alert.raw.slice(0, 300)),
    h("span", waiting ? "warn" : "quiet", delivery),
  ];
  return row(summary, () => {
    /** @type {[string, import("./dom.js").Child][]} */
    const facts = [
      [
        "rule",
        h("a", { href: link("rules", { id: alert.rule }) }, `${alert.rule}, version ${alert.rule_version}`),
      ],
      ["author", alert.author],
      ["tags", alert.tags.join(", ")],
      [
        "counted",
        alert.window &&
          `${alert.window.value} for ${alert.window.group.map((/** @type {string[]} */ pair) => pair.join("=")).join(", ") || "all"}`,
      ],
      [
        "recorded",
        `${time(alert.recorded_at)}${alert.historical ? ", from a file that was there before its source was added" : ""}`,
      ],
      ["alert", alert.id],
    ];
    const listed = facts
      .filter(([, value]) => value)
      .flatMap(([name, value]) => [h("dt", {}, name), h("dd", {}, value)]);
    return [h("dl", {}, ...listed), ...evidence(alert, null)];
  });
}
