// The destinations view: who is sent which alerts.

import { call, list } from "./api.js";
import { button, fill, h, select, showFailure, table } from "./dom.js";
import { count, LEVELS } from "./format.js";
import { link } from "./route.js";

/** @param {HTMLInputElement} box */
const items = ({ value }) =>
  value
    .split(",")
    .map((item) => item.trim())
    .filter(Boolean);

/** @type {import("./route.js").View} */
export function destinationsView(main, _params, signal) {
  const box = (/** @type {string} */ label, type = "text") =>
    h("input", { placeholder: label, ariaLabel: label, type, autocomplete: "off" });
  const [name, url, secret] = [box("Name"), box("URL"), box("Secret or routing key", "password")];
  const [tags, sources] = [box("Tags, or all"), box("Sources, or all")];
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
  const form = h(
    "form",
    "bar filters",
    name,
    kind,
    url,
    secret,
    level,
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

  form.onsubmit = (event) => {
    event.preventDefault();
    add().catch(showFailure(notice));
  };
  async function add() {
    const added = await call("destinations", {
      body: {
        name: name.value.trim(),
        kind: kind.value,
        url: url.value.trim() || undefined,
        secret: secret.value || undefined,
        min_level: level.value,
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

  /** @param {any} destination */
  async function remove({ name, backlog }) {
    if (!confirm(`Remove ${name}? The ${count(backlog)} alerts that wait for it will not be sent.`)) return;
    await call(`destinations/${encodeURIComponent(name)}`, { method: "DELETE" });
    reload();
  }

  /** @param {any} it */
  const cells = (it) => [
    h("a", { href: link("alerts", { destination: it.name }) }, it.name),
    `${it.kind} at ${it.url}`,
    `${it.min_level} to ${it.max_level ?? "critical"}`,
    it.tags.join(", ") || "all",
    it.sources.join(", ") || "all",
    button("Remove", () => remove(it).catch(showFailure(notice))),
  ];
  function reload() {
    list("destinations", { signal }).then(
      (all) => fill(body, table(["Name", "Sends to", "Levels", "Tags", "Sources", ""], all.map(cells))),
      showFailure(body),
    );
  }
  reload();
}
