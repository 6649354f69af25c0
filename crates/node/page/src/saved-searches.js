// The searches that the team keeps by name.

import { call, list } from "./api.js";
import { button, fill, h, showFailure, table } from "./dom.js";
import { asQuery } from "./query-text.js";
import { go } from "./route.js";

/** A range such as "Last day" is kept, and fixed times are not. @param {() => import("./values.js").State} shown */
export function saveButton(shown) {
  async function save() {
    const { q, last, sources } = shown();
    const name = prompt(
      `Save this search for the team, over ${last ? `the last ${last} hours` : "all time"}, as`,
    )
      ?.trim()
      .replace(/\s+/g, "-");
    if (!name) return;
    const earlier = (await list("saved-searches")).find((it) => it.name === name);
    if (earlier && !confirm(`${earlier.owner} has saved this as ${name}:\n\n${earlier.query}\n\nReplace it?`))
      return;
    const since_seconds = last ? Math.round(Number(last) * 3600) : undefined;
    const named = sources ? sources.split(",") : [];
    await call("saved-searches", {
      body: { name, query: q, since_seconds, sources: named },
    });
    fill(element, "Saved");
  }
  const element = button(
    "Save search",
    () => save().catch((error) => alert(`Not saved: ${error.message}`)),
    "triages",
  );
  return element;
}

/** @param {any} search */
function run({ query, since_seconds, sources }) {
  const range =
    since_seconds === null
      ? {}
      : {
          last: String(since_seconds / 3600),
          from: new Date(Date.now() - since_seconds * 1000).toISOString(),
        };
  go("search", { ...asQuery(query), ...range, sources: sources.join(",") });
}

/** @param {AbortSignal} signal */
export function savedSearches(signal) {
  const [failure, listed] = [h("div"), h("div")];
  /** @param {string} name */
  const remove = (name) =>
    confirm(`Remove ${name} for everyone?`) &&
    call(`saved-searches/${name}`, { method: "DELETE" }).then(read, showFailure(failure));
  /** @param {any} search */
  const cells = (search) => [
    button(search.name, () => run(search), "plain link"),
    h("span", "mono", search.query),
    search.sources.join(", ") || "all",
    search.owner,
    button("Remove", () => remove(search.name), "plain quiet triages"),
  ];
  function read() {
    // The header tells of a node that does not answer.
    list("saved-searches", { signal }).then(
      (all) =>
        fill(listed, all.length > 0 && table(["Saved search", "Finds", "Sources", "By", ""], all.map(cells))),
      () => {},
    );
  }
  read();
  return h("div", "scroll", failure, listed);
}
