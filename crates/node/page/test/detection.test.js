// The rule editor tells the truth about a rule, and alerts arrive by themselves.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import {
  addRules,
  addSource,
  BROKEN_GZIP,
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

const minute = (/** @type {number} */ minutes) => new Date(Date.UTC(2026, 2, 1, 0, minutes)).toISOString();
const titles = () => page.locator(".row .title").allTextContents();

setUp(() => {
  addRules(`id: first
title: Alpha
level: low
query: alpha
---
id: second
title: Beta
level: critical
query: beta
---
id: denied
name: denied
title: Denied
logsource: {}
detection: {one: {result: denied}, condition: one}
`);
  addSource("app", {
    "a.json": jsonLines(["alpha", "beta", "alpha"].map((word, at) => ({ time: minute(at), word }))),
    "b.json": jsonLines(Array.from({ length: 250 }, (_, at) => ({ time: minute(at), word: "tick" }))),
  });
  addSource("mapped", {}, "--field-map", "Image=process.executable");
  addSource("broken", { "cut.gz": BROKEN_GZIP });
});

/** @param {string} text */
async function draft(text) {
  await open("rules", { query: "x" });
  await page.getByLabel("Rule", { exact: true }).fill(text);
  await page.getByLabel("Time range").selectOption("All time");
}

test("a backtest that did not cover everything gives no all-clear", async () => {
  await draft("id: trial\nquery: nowhere");
  await press("Backtest");
  await outcome("Partial");
  await page.getByText("This is no all-clear").waitFor();
  await draft(
    "title: T\nid: trial\nlogsource: {product: okta}\ndetection: {one: {eventType: x}, condition: one}",
  );
  await page.locator(".picker summary").click();
  await page.locator(".picker").getByLabel("app", { exact: true }).check();
  await press("Backtest");
  await page.locator(".hint").waitFor();
  assert.doesNotMatch(await page.locator(".editor").innerText(), /No line matches/);
});

test("a backtest says when it stopped short, and goes on", async () => {
  await draft("id: trial\nquery: tick");
  await press("Backtest");
  await outcome("the newest 200 lines; there are more");
  await press("Older lines");
  await outcome("Partial · 250 lines");
  await notice("Not covered: broken");
});

test("Test runs a correlation over the saved rules, as live detection does", async () => {
  await draft(`title: Many
id: many
correlation: {type: event_count, rules: [denied], group-by: [user], timespan: 1h, condition: {gte: 2}}`);
  await page
    .getByLabel("Sample lines")
    .fill(jsonLines([0, 1].map((at) => ({ time: minute(at), user: "ann", result: "denied" }))));
  await press("Test");
  await page.getByText("1 matched").waitFor();
  await page.getByRole("columnheader", { name: "Counted" }).waitFor();
});

test("Test reads the sample with a source's field map", async () => {
  await draft("title: T\nid: trial\nlogsource: {}\ndetection: {one: {Image: evil.exe}, condition: one}");
  await page.getByLabel("Sample lines").fill('{"process":{"executable":"evil.exe"}}');
  await press("Test");
  await page.getByText("1 matched, as source mapped").waitFor();
  await page.getByLabel("Sample's source").selectOption("As app");
  await press("Test");
  await page.getByText("0 matched, as source app").waitFor();
});

test("Test and Backtest refuse a habit that would keep a rule from ever firing", async () => {
  await draft(`id: trial\nquery: 'word="*eta"'`);
  await press("Test");
  await page.getByText("for the wildcard").waitFor();
  await press("Backtest");
  await notice("for the wildcard");
});

test("saving asks before it overwrites another rule", async () => {
  for (const [agrees, said, title] of [
    [false, "Not saved", "Alpha"],
    [true, "version 2", "Another"],
  ]) {
    await draft("id: first\ntitle: Another\nlevel: low\nquery: alpha");
    page.once("dialog", (dialog) => (agrees ? dialog.accept() : dialog.dismiss()));
    await press("Save");
    await page.getByText(said).waitFor();
    assert.match(spoor("rule", "list").toString(), new RegExp(title));
  }
  addRules("id: first\ntitle: Alpha\nlevel: low\nquery: alpha");
});

test("alerts come newest first, can be sorted and filtered, and arrive by themselves", async () => {
  await open("alerts", { sort: "newest" });
  await rows().nth(2).waitFor();
  assert.deepEqual(await titles(), ["Alpha", "Beta", "Alpha"]);
  await rows().nth(1).locator("summary").click();
  land("app", { "c.json": jsonLines([{ time: minute(9), word: "beta" }]) });
  await outcome("4 alerts");
  assert.deepEqual(await titles(), ["Beta", "Alpha", "Beta", "Alpha"]);
  assert.equal(await page.locator(".row[open]").count(), 1);
  await page.getByLabel("Order").selectOption("Highest level first");
  assert.deepEqual(await titles(), ["Beta", "Beta", "Alpha", "Alpha"]);
  await page.getByLabel("Text in title or line").fill("00:02:00");
  await page.reload();
  await outcome("1 alert");
  await page.getByLabel("Level").selectOption("high and above");
  await page.getByText("No such alert").waitFor();
});

test("an alert's delivery is kept up to date", async (context) => {
  let accept;
  const accepted = new Promise((resolve) => (accept = resolve));
  const receiver = createServer((_request, response) => accepted.then(() => response.end()));
  await once(receiver.listen(0, "127.0.0.1"), "listening");
  context.after(() => receiver.close().closeAllConnections());
  spoor("destination", "add", "hook", `http://127.0.0.1:${receiver.address().port}/`);
  land("app", { "d.json": jsonLines([{ time: minute(20), word: "beta" }]) });
  await open("alerts");
  await rows().first().getByText("hook: pending").waitFor();
  accept();
  await rows().first().getByText("hook: delivered").waitFor();
});
