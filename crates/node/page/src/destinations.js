// The destinations view: who is sent which alerts.

import { call, list, mayPass } from "./api.js";
import { button, fill, h, oneAtATime, select, sentence, showFailure, table, update } from "./dom.js";
import { counted, LEVELS } from "./format.js";
import { link } from "./route.js";
import { watchStatus, whenNodeAnswers } from "./status.js";

/** @param {HTMLInputElement} box */
const items = ({ value }) =>
  value
    .split(",")
    .map((item) => item.trim())
    .filter(Boolean);

/** @type {import("./route.js").View} */
export function destinationsView(main, _params, signal) {
  const box = (/** @type {string} */ label, type = "text") =>
    h("input", { placeholder: label, ariaLabel: label, type, required: label === "Name" });
  const [name, url, secret] = [box("Name"), box("URL"), box("Secret or routing key", "password")];
  const [tags, sources] = [box("Only tags: a, b"), box("Only sources: web, aws-*")];
  const kind = select(
    "Kind",
    ["Webhook", "Slack", "PagerDuty"].map((kind) => [kind.toLowerCase(), kind]),
    "webhook",
  );
  const level = select(
    "Level",
    LEVELS.map((level) => [level, `${level} and above`]),
    LEVELS[0],
  );
  const highest = select(
    "Highest level",
    [["", "up to critical"], ...LEVELS.slice(0, -1).map((level) => [level, `up to ${level}`])],
    "",
  );
  const form = h(
    "form",
    "bar filters",
    name,
    kind,
    url,
    secret,
    level,
    highest,
    tags,
    sources,
    h("button", "primary", "Add"),
  );
  const [notice, body] = [h("div", { className: "notice", role: "status" }), h("div", "scroll")];
  const unrouted = h(
    "a",
    { href: link("alerts", { unrouted: "true", historical: "false" }) },
    "Alerts that no destination takes",
  );
  fill(main, h("div", "bar outcome", h("b", "grow", "Destinations"), unrouted), form, notice, body);

  const addOnce = oneAtATime(add, notice);
  form.onsubmit = (event) => {
    event.preventDefault();
    addOnce();
  };
  async function add() {
    const added = await call("destinations", {
      body: {
        name: name.value.trim(),
        kind: kind.value,
        url: url.value.trim() || undefined,
        secret: secret.value || undefined,
        min_level: level.value,
        max_level: highest.value || undefined,
        tags: items(tags),
        sources: items(sources),
      },
    });
    form.reset();
    fill(
      notice,
      added.secret &&
        h(
          "div",
          "warn",
          "Requests are signed with this secret, which is not shown again: ",
          h("code", {}, added.secret),
        ),
    );
    reload();
  }

  /** @param {string} name */
  async function remove(name) {
    const { backlog = 0 } = (await list("destinations", { signal })).find((it) => it.name === name) ?? {};
    const loss = backlog
      ? `${counted(backlog, "waiting alert")} will not be sent.`
      : "No alert waits for it.";
    if (!confirm(`Remove ${name}? ${loss}`)) return;
    await call(`destinations/${encodeURIComponent(name)}`, { method: "DELETE" });
    reload();
  }

  /** For each destination, where the status says why its alerts wait. @type {Map<string, HTMLElement>} */
  let troubles = new Map();
  /** @type {any[]} */
  let states = [];
  function showTroubles() {
    for (const { name, backlog, last_error } of states) {
      const place = troubles.get(name);
      if (place)
        update(
          place,
          backlog > 0 && last_error && `${counted(backlog, "alert")} waiting: ${last_error.message}`,
        );
    }
  }
  watchStatus(({ status }) => {
    states = status?.destinations ?? [];
    showTroubles();
  }, signal);

  /** @param {any} it */
  const cells = (it) => [
    [
      h("a", { href: link("alerts", { destination: it.name }) }, it.name),
      troubles.get(it.name),
      ...(it.warnings ?? []).map((/** @type {string} */ warning) => sentence("warn", warning)),
    ],
    `${it.kind} at ${it.url}`,
    `${it.min_level} to ${it.max_level ?? "critical"}`,
    it.tags.join(", ") || h("span", "quiet", "any"),
    it.sources.join(", ") || h("span", "quiet", "any"),
    button("Remove", () => remove(it.name).catch(showFailure(notice))),
  ];
  function reload() {
    list("destinations", { signal }).then(
      (all) => {
        troubles = new Map(all.map((it) => [it.name, h("div", "bad")]));
        fill(body, table(["Name", "Sends to", "Levels", "Tags", "Sources", ""], all.map(cells)));
        showTroubles();
      },
      (error) => {
        showFailure(body)(error);
        if (mayPass(error)) whenNodeAnswers(reload, signal);
      },
    );
  }
  reload();
}
