// The search view shows no answer that means less, or other, than it seems to.

import assert from "node:assert/strict";
import { readFileSync, rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import {
  addSource,
  folder,
  followCopiedLink,
  gate,
  jsonLines,
  notice,
  open,
  outcome,
  page,
  paste,
  press,
  rows,
  setUp,
  spoor,
} from "./rig.js";

const HASHES = ["1", "2", "3", "4"].map((digit) => `${digit}a`.repeat(16));
const minute = (/** @type {number} */ at) => new Date(Date.UTC(2026, 2, 1, 0, at)).toISOString();
/** @param {number} length @param {number} start */
const ticks = (length, start) =>
  jsonLines(Array.from({ length }, (_, at) => ({ time: minute(start + at), word: "tick" })));
const isCount = (/** @type {import("playwright-core").Route} */ route) =>
  route.request().postData().includes("by @time");
const isExport = (/** @type {import("playwright-core").Route} */ route) =>
  route.request().postDataJSON().limit === 1_000_000;

setUp(() => {
  addSource("app", {
    "a.json": jsonLines([
      { time: minute(1), hash: HASHES[2], site: "evil.example", peer: "203.0.113.9" },
      { time: minute(2), mac: "a4:6c:7d:5c:8e:b8", kind: "lease" },
      { time: minute(3), mac: "a46c.7d5c.8eb8", site: "evil.example" },
      { time: new Date().toISOString(), site: "evil.example" },
    ]),
  });
  addSource("lossy", { "old.json.gz": ticks(530, 0), "new.json": ticks(300, 1000) });
  // From 11:54 to 12:28.
  const burst = Array.from({ length: 700 }, (_, at) => ({ time: minute(714 + (at % 35)), word: "burst" }));
  addSource("burst", { "a.json": jsonLines(burst) });
  spoor("status", "--wait");
  rmSync(join(folder, "lossy", "old.json.gz"));
});

async function exported() {
  const [download] = await Promise.all([page.waitForEvent("download"), press("Export CSV")]);
  return readFileSync(await download.path(), "utf8");
}

test("indicators on one line get no all-clear", async () => {
  for (const [q, seen] of [
    [HASHES.join(" "), "1 of 4"],
    [HASHES.slice(1, 3).join(" "), "1 of 2"],
    ["a.example\tevil.example\tb.example\tc.example", "1 of 4"],
    ["The implant beacons to 203.0.113.9 every hour", "1 of 1"],
  ]) {
    await open("search", { sources: "app" });
    await paste(q);
    await page.getByLabel("Query").press("Enter");
    await outcome(`${seen} indicator`);
    assert.equal(await page.locator(".outcome:has(.good)", { hasText: "0 lines" }).count(), 0);
  }
});

test("any text can be swept, even one that is no query", async () => {
  await open("search", { q: "Seen (twice: 203.0.113.9", sources: "app" });
  await press("Sweep as a list");
  await outcome("1 of 1 indicator");
});

test("a hunt for a MAC address finds its other spellings", async () => {
  await open("search", { q: "lease" });
  await rows().locator("summary").click();
  await page.locator("dd").getByRole("button", { name: "a4:6c:7d:5c:8e:b8" }).click();
  await press("Hunt everywhere");
  await outcome("Complete · 2 lines");
});

test("matches that cannot be read are named before the lines shown reach them, whatever fails later", async (context) => {
  context.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  await open("search", { q: "tick", sources: "lossy" });
  await outcome("Partial");
  await notice("Not covered: lossy");
  await page.route("**/api/v1/search", (route) => route.fulfill({ status: 500, json: { error: "no luck" } }));
  await press("Export CSV");
  await page.getByText("no luck").waitFor();
  await press("Older lines");
  await outcome("Failed");
  await notice("Not covered: lossy");
});

test("a sweep that is shown beside a query is in the export and in the link", async () => {
  await open("search", { q: `a4:6c:7d:5c:8e:b8\n203.0.113.9`, as: "query", sources: "app" });
  await outcome("2 of 2 indicators");
  assert.match(await exported(), /"indicator".*"203.0.113.9","1"/s);

  await open("search", { q: "evil.example\n203.0.113.9", as: "query", sources: "app" });
  const lines = page.locator(".swept tr", { hasText: "evil.example" }).locator('[data-column="Lines"]');
  assert.equal(await lines.innerText(), "3");
  await followCopiedLink();
  assert.equal(await lines.innerText(), "3");
});

test("an export of no lines has its header", async () => {
  await open("search", { q: "nowhere", sources: "app" });
  await outcome("0 lines");
  assert.match(await exported(), /^"time","source"/);
});

test("the range and sources that are shown are those of the answer", async () => {
  await open("search", { q: "evil.example" });
  await outcome("3 lines");
  await page.getByLabel("Time range").selectOption("Last day");
  await outcome("1 line");
  await page.locator(".picker summary").click();
  await page.locator(".picker").getByLabel("burst").check();
  await page.getByText("is not for this range").waitFor();
  assert.ok(await page.getByRole("button", { name: "Export CSV" }).isDisabled());
  await page.locator(".picker summary").click();
  await outcome("0 lines");

  // As when a link is opened long after.
  await open("search", { q: "evil.example", last: "24", from: minute(0) });
  await outcome("3 lines");
  assert.equal(await page.getByLabel("Time range").inputValue(), "custom");
});

test("bars stand at the times of their lines", async () => {
  await open("search", { q: "burst", sources: "burst" });
  await page.locator(".peak", { hasText: "700 in all" }).waitFor();
  const bars = await page.locator(".bucket").evaluateAll((all) => all.map((bar) => bar.title));
  assert.deepEqual(
    [bars.length, bars[0], bars.at(-1)],
    [35, "20 from 2026-03-01 11:54:00", "20 from 2026-03-01 12:28:00"],
  );
});

test("a scan's bars are as wide as what they count", async () => {
  await open("search", { q: "word=*", sources: "burst" });
  await press("Count all");
  await page.locator(".peak", { hasText: "700 in all" }).waitFor();
  const boxes = await Promise.all((await page.locator(".bucket").all()).map((bar) => bar.boundingBox()));
  const [whole, last] = [await page.locator(".histogram").boundingBox(), boxes.at(-1)];
  assert.ok(boxes.length === 3 && last.width > whole.width / 4, JSON.stringify(boxes));
});

test("an export shows its progress, starts once, and outlasts the next search", async (context) => {
  const [searched, goOn] = gate();
  let exports = 0;
  context.after(() => (goOn(), page.unrouteAll({ behavior: "ignoreErrors" })));
  await page.route("**/api/v1/search", (route) =>
    isExport(route) ? (exports++, searched.then(() => route.continue())) : route.continue(),
  );
  await open("search", { q: "burst", sources: "burst" });
  for (let click = 0; click < 3; click++) await press("Export CSV");
  await notice("Exporting");
  await page.getByLabel("Query").fill("nowhere");
  await press("Search");
  await outcome("0 lines");
  const [download] = await Promise.all([page.waitForEvent("download"), goOn()]);
  assert.equal(readFileSync(await download.path(), "utf8").split("\r\n").length, 702);
  assert.equal(exports, 1);
});

test("an export and a count can be cancelled", async (context) => {
  let counts = 0;
  context.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  await page.route("**/api/v1/search", (route) =>
    isCount(route) ? counts++ : isExport(route) || route.continue(),
  );
  await open("search", { q: "word=*", sources: "burst" });
  for (const [start, doing] of [
    ["Count all", "Counting"],
    ["Export CSV", "Exporting"],
  ]) {
    await press(start);
    await notice(doing);
    assert.equal(
      await page.getByRole("button", { name: "Count all", exact: true }).count(),
      Number(start !== "Count all"),
    );
    const [request] = await Promise.all([page.waitForEvent("requestfailed"), press("Cancel")]);
    assert.match(request.url(), /search$/);
  }
  assert.equal(counts, 1);
});

test("pasted lines join what is in the box", async () => {
  await open("search", { sources: "app" });
  await page.keyboard.type("peer in (");
  await paste("203.0.113.9,\n192.0.2.1", false);
  await page.keyboard.type(")\n");
  await outcome("Complete · 1 line");
});

test("a line that is no longer in its file says so", async (context) => {
  context.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  await page.route("**/api/v1/search", async (route) => {
    const text = await (await route.fetch()).text();
    await route.fulfill({ body: text.replace('"type":"line"', '"type":"line","gone":true') });
  });
  await open("search", { q: "evil.example", sources: "app" });
  await outcome("3 lines");
  assert.deepEqual(await rows().locator(".gone").allInnerTexts(), ["no longer in its file"]);
});
