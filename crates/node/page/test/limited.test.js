// A token that is limited to some sources gets a page that works, and no false word on the rest.

import assert from "node:assert/strict";
import { test } from "node:test";
import { addRules, addSource, jsonLines, land, open, outcome, page, rows, setUp, spoor } from "./rig.js";

const noise = (/** @type {number} */ length) =>
  jsonLines(Array.from({ length }, (_, n) => ({ time: "2026-03-01T00:00:00Z", kind: "noise", n })));

setUp(() => {
  addRules("id: noise\ntitle: Noise\nquery: noise\n");
  addSource("mine", { "a.json": noise(5100) });
  addSource("other", { "a.json": noise(300) });
});

test("a limited token's alerts are all read, and their delivery is not guessed", async () => {
  const token = String(spoor("token", "create", "guest", "--source", "mine")).trim();
  await page.evaluate((token) => sessionStorage.setItem("token", token), token);
  await open("search", { q: "noise" });
  await page.locator(".peak", { hasText: "5,100 in all" }).waitFor();
  await open("alerts");
  await outcome("the 200 recorded last; there are more");
  await open("alerts", { sort: "newest" });
  await outcome("5,100 alerts");
  land("mine", { "b.json": jsonLines([{ kind: "noise" }]) });
  await outcome("5,101 alerts");
  assert.deepEqual([...new Set(await rows().locator(".delivery").allInnerTexts())], [""]);
});

test("health leaves out the figures that are withheld", async () => {
  await open("health");
  assert.doesNotMatch(await page.locator(".figures").innerText(), /segment/);
});
