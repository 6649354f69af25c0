// The list of fields counts all matches, from the index's summaries where it can.

import assert from "node:assert/strict";
import { test } from "node:test";
import { addSource, jsonLines, open, outcome, page, press, setUp } from "./rig.js";

setUp(() => {
  const line = (/** @type {unknown} */ _, /** @type {number} */ n) => ({
    time: new Date(Date.UTC(2026, 2, 1) + n * 1000).toISOString(),
    id: `id${n}`,
    action: n < 1500 ? "<b>old</b>" : "new",
    ...(n === 0 && { rare: "once" }),
  });
  addSource("app", { "a.json.gz": jsonLines(Array.from({ length: 2000 }, line)) });
});

/** @param {string} name */
const field = (name) => page.locator(".fields details", { has: page.locator(`[title=${name}]`) });
/** @param {string} text */
const heading = (text) => page.locator(".fields", { hasText: text }).waitFor();

test("with no filter the fields and top values are those of every line", async () => {
  await open("search", { q: "*" });
  await page.getByText("Fields of all matches", { exact: true }).waitFor();
  assert.match((await field("action").textContent()) ?? "", /^action 2,000<b>old<\/b>1,500new500/);
  for (const [name, shows] of [
    ["rare", "rare 1once1"],
    ["id", "id 2,000In the lines shown:id1999"],
  ]) {
    await field(name).locator("summary").click();
    await field(name).filter({ hasText: shows }).waitFor();
  }
  await field("action").getByRole("button", { name: "new" }).click();
  await press("Include");
  await heading("Fields of the 200 lines shown");
});

test("with a filter they are those of the lines shown, until all are asked for", async () => {
  await open("search", { q: "action=new" });
  await outcome("the newest 200 lines");
  await heading("action 200");
  await press("count fields of all matches");
  await heading("action 500");
});
