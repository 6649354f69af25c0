// The alerts view speaks of all alerts, and stays up to date.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import {
  addRules,
  addSource,
  jsonLines,
  land,
  notice,
  open,
  outcome,
  page,
  press,
  rows,
  setUp,
  spoor,
} from "./rig.js";

const DAY_MS = 86400e3;
const BACKFILLED = 7000;
const daysAgo = (/** @type {number} */ days) => new Date(Date.now() - days * DAY_MS).toISOString();
const first = (/** @type {string} */ hasText) => rows().first().filter({ hasText }).waitFor();

setUp(() => {
  addRules(`id: grave\ntitle: Grave\nlevel: critical\nquery: grave
---\nid: noise\ntitle: Noise\nlevel: low\nquery: noise\n`);
  const escaped = String.raw`"image":"C:\\Windows\\System32\\certutil.exe","user":"Jos\u00e9","url":"http:\/\/a.example\/?a=1\u0026b=2"`;
  addSource("app", { "a.json": `{"time":"${daysAgo(1)}","kind":"grave",${escaped}}\n` });
  spoor("status", "--wait");
  const noise = Array.from({ length: BACKFILLED }, (_, n) => ({ time: daysAgo(20), kind: "noise", n }));
  addSource("backfill", { "a.json": jsonLines(noise) });
});

test("the order and the text filter are of all alerts, not of those recorded last", async () => {
  await open("alerts", { sort: "newest" });
  await first("Grave");
  await outcome("7,001 alerts");
  await page.getByLabel("Order").selectOption("Last recorded first");
  await first("Noise");
  await page.getByLabel("Order").selectOption("Highest level first");
  await first("Grave");
  await page.getByLabel("Order").selectOption("Oldest first");
  await first("Noise");
  await page.getByLabel("Text in title or line").fill("grave");
  await first("Grave");
  await page.getByLabel("Text in title or line").fill("");
  await outcome("7,001 alerts");
  await press("More alerts");
  await rows().nth(399).waitFor();
});

test("the view opens without reading every alert", async (context) => {
  context.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  await open("health");
  let sent = 0;
  await page.route("**/api/v1/alerts?*", async (route) => {
    const response = await route.fetch();
    sent += (await response.text()).split("\n").length - 1;
    await route.fulfill({ response });
  });
  await page.evaluate(() => (location.hash = "#/alerts"));
  await outcome("7,001 alerts");
  await press("More alerts");
  await rows().nth(399).waitFor();
  assert.ok(sent < BACKFILLED, `${sent} alerts were sent to show 400`);
});

test("the text filter finds what a line says once it is decoded", async () => {
  for (const words of [String.raw`C:\Windows\System32\certutil.exe`, "José", "http://a.example/?a=1&b=2"]) {
    await open("alerts", { rule: "grave", words });
    await first("Grave");
  }
  await open("alerts", { rule: "grave", words: "Josef" });
  await page.getByText("No such alert").waitFor();
});

test("a stalled request is reported, and does not stop the view", async (context) => {
  context.after(() => page.unrouteAll());
  await open("health");
  await page.route("**/api/v1/alerts?*", () => {});
  await page.evaluate(() => (location.hash = "#/alerts?rule=grave"));
  await notice("out of date");
  await page.route("**/api/v1/alerts?*", (route) => route.continue());
  await first("Grave");
});

test("the delivery of an old alert is kept up to date, also after a replay", async (context) => {
  const receiver = createServer((_request, response) => response.end());
  await once(receiver.listen(0, "127.0.0.1"), "listening");
  context.after(() => receiver.close().closeAllConnections());
  spoor("destination", "add", "hook", `http://127.0.0.1:${receiver.address().port}/`);
  land("app", { "b.json": jsonLines([{ time: daysAgo(2), kind: "grave" }]) });
  await open("alerts", { rule: "grave", sort: "newest" });
  await rows().nth(1).getByText("hook: delivered").waitFor();
  await first("withheld");
  spoor("destination", "replay", "hook", "--rule", "grave");
  await first("hook: delivered");
});

test("a backtest's range holds lines that are dated ahead", async () => {
  land("app", { "c.json": jsonLines([{ time: daysAgo(-0.5), kind: "early" }]) });
  await open("rules", { query: "early" });
  await press("Backtest");
  await outcome("Complete · 1 line");
});
