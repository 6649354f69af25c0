// The histogram of a source that has lost a file.

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { addSource, folder, jsonLines, open, page, setUp, spoor } from "./rig.js";

const minute = (/** @type {number} */ at) => new Date(Date.UTC(2026, 2, 1, 0, at)).toISOString();
/** @param {number} length @param {number} start */
const log = (length, start) => jsonLines(Array.from({ length }, (_, at) => ({ time: minute(start), at })));
const readsLines = (/** @type {import("playwright-core").Route} */ route) =>
  route.request().postData().includes("@raw");

setUp(() => {
  addSource("large", { "early.json.gz": log(1, -3000), "a.json": log(100_001, 0) });
  addSource("small", { "early.json.gz": log(1, -3000), "a.json": log(300, 0) });
  spoor("status", "--wait");
  rmSync(join(folder, "large", "early.json.gz"));
  rmSync(join(folder, "small", "early.json.gz"));
  spoor("status", "--wait");
});

test("one deleted file does not make a search read all of a large source", async (context) => {
  context.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  let hasRead = false;
  await page.route("**/api/v1/search", (route) => ((hasRead ||= readsLines(route)), route.continue()));
  await open("search", { q: "*", sources: "large" });
  await page.locator(".peak", { hasText: /^100,00\d / }).waitFor();
  assert.equal(hasRead, false);
  assert.match(await page.locator(".peak").innerText(), /may be in deleted files/);
});

test("lines that are over the scan limit are counted from the index", async (context) => {
  context.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  await page.route("**/api/v1/search", (route) =>
    readsLines(route) ? route.fulfill({ status: 422, json: { error: "over the limit" } }) : route.continue(),
  );
  await open("search", { q: "*", sources: "small" });
  await page.locator(".peak", { hasText: /^301 indexed, of which some/ }).waitFor();
});

test("a deleted file is hatched before a listing has missed it", async (context) => {
  context.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  // As the status is until the next listing.
  await page.route("**/api/v1/status*", async (route) => {
    const json = await (await route.fetch()).json();
    json.sources.forEach((/** @type {any} */ source) => (source.files_gone = 0));
    await route.fulfill({ json });
  });
  await open("search", { q: "*", sources: "small" });
  await page.locator(".peak", { hasText: /^30\d / }).waitFor();
  assert.equal(await page.locator(".histogram .uncovered").count(), 1);
});

test("a count that is too large to read is hatched where files were deleted", async () => {
  await open("search", { q: "*", sources: "large" });
  await page.locator(".peak", { hasText: /^100,00\d / }).waitFor();
  const hatched = page.locator(".histogram .uncovered");
  assert.match(await hatched.getAttribute("title"), /^large: .*deleted/);
  const [gap, bar] = await Promise.all(
    [hatched, page.locator(".bucket").last()].map((it) => it.boundingBox()),
  );
  assert.ok(gap.width > 0 && gap.x + gap.width < bar.x, JSON.stringify([gap, bar]));

  await open("search", { q: "*", sources: "large", from: minute(-60) });
  await page.locator(".peak", { hasText: /^100,001 in all/ }).waitFor();
  assert.equal(await hatched.count(), 0);
});

test("deleted files that the index has copies of are not hatched, however many", async () => {
  const copied = `${JSON.stringify({ source: "large", file: "a.log", state: "indexed" })}\n`;
  await page.route("**/files?*", (route) => route.fulfill({ body: copied.repeat(10_000) }));
  await open("search", { q: "*", sources: "large" });
  await page.locator(".peak", { hasText: /^100,00\d indexed, of which some may be/ }).waitFor();
  assert.equal(await page.locator(".histogram .uncovered").count(), 0);
  await page.unroute("**/files?*");
});
