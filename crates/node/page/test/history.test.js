// An alert leads to what was there when it was raised.

import { test } from "node:test";
import { addRules, addSource, land, open, page, press, setUp, spoor } from "./rig.js";

const log = (/** @type {string} */ word) =>
  [word, "same", `${word}-end`].map((it) => `2026-03-02T10:00:00Z ${it}\n`).join("");

setUp(() => {
  addRules("id: twin\nquery: same");
  addSource("app", { "app.log": log("earlier") });
  spoor("status", "--wait");
  land("app", { "app.log": log("later") });
});

async function openFirstAlert() {
  const [first] = String(spoor("alerts", "--output=jsonl")).split("\n");
  await open("alerts", { id: JSON.parse(first).id });
}

test("an alert's surrounding lines are not those of its line's identical twin", async () => {
  await openFirstAlert();
  await press("Surrounding lines");
  await page.getByText("earlier-end").waitFor();
});

test("an alert leads to the text that its rule had, though that was edited or removed", async () => {
  for (const change of [() => addRules("id: twin\nquery: other"), () => spoor("rule", "remove", "twin")]) {
    change();
    await openFirstAlert();
    await page.getByRole("link", { name: "twin", exact: true }).click();
    await page.locator(".said pre", { hasText: "query: same" }).waitFor();
  }
});
