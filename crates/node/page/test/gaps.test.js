// What an answer could not cover is named wherever the answer goes.

import assert from "node:assert/strict";
import { readFileSync, rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import {
  addSource,
  BROKEN_GZIP,
  folder,
  followCopiedLink,
  gate,
  jsonLines,
  notice,
  open,
  outcome,
  page,
  press,
  setUp,
  spoor,
} from "./rig.js";

const hour = (/** @type {number} */ hours) => new Date(Date.UTC(2026, 2, 1, hours)).toISOString();

setUp(() => {
  const old = jsonLines(Array.from({ length: 300 }, (_, at) => ({ time: hour(at), ip: "203.0.113.9" })));
  addSource("whole", { "old.json": old });
  addSource("app", {
    "old.json": old,
    "new.json.gz": jsonLines([{ time: hour(400), ip: "203.0.113.9", peer: "192.0.2.1" }]),
  });
  const early = jsonLines([{ time: hour(-50), ip: "203.0.113.9" }]);
  addSource("early", { "old.json": old, "early.json.gz": early });
  spoor("status", "--wait");
  rmSync(join(folder, "early", "early.json.gz"));
  spoor("status", "--wait");
  rmSync(join(folder, "app", "new.json.gz"));
});

async function exported() {
  const [download] = await Promise.all([page.waitForEvent("download"), press("Export CSV")]);
  return [download.suggestedFilename(), readFileSync(await download.path(), "utf8")];
}

test("a histogram that the index counted is hatched where lines cannot be read", async () => {
  await open("search", { q: "203.0.113.9", sources: "app" });
  const peak = await page.locator(".peak", { hasText: /^30\d / }).innerText();
  assert.doesNotMatch(peak, /in all/);
  assert.equal(await page.locator(".histogram .uncovered").count(), 1);
});

test("a deleted file is hatched before the lines shown have reached it", async () => {
  await open("search", { q: "203.0.113.9", sources: "early" });
  await page.locator(".peak", { hasText: /^30\d / }).waitFor();
  assert.match(await page.locator(".histogram .uncovered").getAttribute("title"), /^early/);
});

test("an address is counted beside its first page, and is only up to that many until its lines are read", async (context) => {
  context.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  const [[counted, noteCount], [mayRead, allowReading]] = [gate(), gate()];
  await page.route("**/api/v1/search", async (route) => {
    const { query } = route.request().postDataJSON();
    if (query.includes("@raw")) await mayRead;
    else if (query.includes("| stats")) noteCount();
    else await counted;
    await route.continue();
  });
  await open("search", { q: "203.0.113.9", sources: "whole" });
  await page.locator(".peak", { hasText: /^Up to 300,/ }).waitFor();
  allowReading();
  await page.locator(".peak", { hasText: /^300 in all/ }).waitFor();
});

test("a partial CSV export names the source and the time that it lacks", async () => {
  await open("search", { q: "203.0.113.9", sources: "app" });
  await outcome("Partial");
  const [name, text] = await exported();
  assert.equal(name, "spoor-partial.csv");
  assert.match(text, /app from 2026-03-17 16:00.* to 2026-03-17/);
  await notice(/export.*app from 2026-03-17/);
});

test("a link does not end before the newest file, if that cannot be read", async () => {
  await open("search", { q: "192.0.2.1\n192.0.2.2", sources: "app" });
  await outcome("1 of 2");
  await followCopiedLink();
  await outcome("1 of 2");
});

test("an export that the query itself limits claims no million", async () => {
  await open("search", { q: "203.0.113.9 | limit 10", sources: "whole" });
  await outcome("10 lines");
  const [, text] = await exported();
  assert.equal(text.trim().split("\r\n").length, 11);
  assert.doesNotMatch(await page.locator(".notice").innerText(), /million/);
});

test("Older lines does not narrow a gap", async () => {
  addSource("broken", { "a.gz": BROKEN_GZIP });
  spoor("status", "--wait");
  await open("search", { q: "203.0.113.9", sources: "whole,broken" });
  await outcome("the newest 200 lines");
  const gaps = page.locator(".notice .bad", { hasText: "Not covered: broken" });
  const named = await gaps.allInnerTexts();
  assert.equal(named.length, 1);
  await press("Older lines");
  await outcome("Partial · 300 lines");
  assert.deepEqual(await gaps.allInnerTexts(), named);
});
