// The page's faults that docs/known-issues.md lists. Each is expected to fail.

import assert from "node:assert/strict";
import { test } from "node:test";
import { addRules, addSource, jsonLines, land, open, outcome, page, press, rows, setUp } from "./rig.js";

const todo = "a known issue";

setUp(() => {
  addRules("id: first\nquery: n=0");
  addSource("app", {});
  land("app", { "a.json": jsonLines(Array.from({ length: 300 }, (_, n) => ({ n, key: "AKIA7QLX" }))) });
});

test("Back returns to the lines that were shown", { todo }, async () => {
  await open("search", { q: "AKIA7QLX" });
  await press("Older lines");
  await outcome("300 lines");
  await page.getByRole("link", { name: "Health" }).click();
  await page.goBack();
  await outcome(/Limited|Complete/);
  assert.equal(await rows().count(), 300);
});

test("a regular expression's match is highlighted", { todo }, async () => {
  await open("search", { q: "/AKIA7QL\\w+/ n=1" });
  await outcome("1 line");
  assert.equal(await page.locator("mark", { hasText: "AKIA7QLX" }).count(), 1);
});

test("a click on an alert opens it although a filter was just typed", { todo }, async () => {
  await open("alerts");
  await outcome("1 alert");
  await page.getByLabel("Source").fill("app");
  await rows().first().locator("summary").click();
  await page.waitForURL(/source=app/);
  await outcome("1 alert");
  assert.equal(await page.locator(".row[open]").count(), 1);
});
