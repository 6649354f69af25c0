// What the page builds from a query or a pasted text finds what the user meant.

import assert from "node:assert/strict";
import { test } from "node:test";
import { addSource, jsonLines, open, outcome, page, paste, press, rows, setUp } from "./rig.js";

const minute = (/** @type {number} */ minutes) => new Date(Date.UTC(2026, 2, 1, 0, minutes)).toISOString();
const cells = (/** @type {string} */ column) => page.locator(`td[data-column="${column}"]`).allInnerTexts();

setUp(() => {
  addSource("app", {
    "a.json": jsonLines([
      { time: minute(1), user: "ann", cmd: "Mimikatz /etc", peer: "203.0.113.9", count: "many" },
      { time: minute(2), user: "bob", cmd: "rubeus /etc", path: "/tmp/ x", host: "evil.example" },
      { time: minute(3), word: "unix", script: "ping 198.51.100.1\nping 198.51.100.2" },
      { time: minute(4), word: "windows", script: "ping 198.51.100.3\r\nping 198.51.100.4" },
    ]),
    "b.json": `{"time":"${minute(5)}","word":"price","amount":19.90,"card":{"kind":"debit"}}
{"time":"${minute(6)}","word":"separator","note":"a\u2028b","serial":1234567890123456789}\n`,
  });
  const tick = (/** @type {number} */ at) => ({
    time: minute(at),
    kind: "tick",
    side: at % 2 ? "odd" : "even",
  });
  addSource("ticks", { "a.json": jsonLines(Array.from({ length: 1440 }, (_, at) => tick(at))) });
});

/** @param {string} q @param {string | RegExp} value @param {string} choice */
async function pivot(q, value, choice) {
  await open("search", { q, sources: "app" });
  await outcome("Complete");
  for (const summary of await rows().locator("summary").all()) await summary.click();
  const before = page.url();
  await page.locator("dd, td").getByRole("button", { name: value }).first().click();
  await press(choice);
  await page.waitForURL((url) => url.href !== before);
}

test("a pivot keeps the meaning of the query that it narrows", async () => {
  for (const [q, value, choice, left] of [
    ["cmd:/mimikatz|rubeus/i", "bob", "Exclude", "ann"],
    ["/mimikatz|rubeus/i | where user=*", "ann", "Exclude", "bob"],
    ["cmd:/etc", "/tmp/ x", "Include", "bob"],
    ['cmd:/mimikatz|rubeus/i | eval tag = concat(user, "-x") | limit 9', "bob-x", "Include", "bob"],
  ]) {
    await pivot(q, value, choice);
    await outcome("Complete · 1 line");
    assert.match(await rows().innerText(), new RegExp(left));
  }
});

test("a pasted list is swept, however its entries are dressed", async () => {
  for (const list of [
    "ip:203.0.113.9\nip:192.0.2.1",
    "ip:203.0.113.9\ndomain:other.example",
    "*203.0.113.9 C2\n*192.0.2.1 C2",
    "other.example => 203.0.113.9\nthird.example => 192.0.2.1",
    "ip=203.0.113.9\nip=192.0.2.1",
    "domain=other.example\ndomain=third.example\nip=203.0.113.9",
    "other.example = 203.0.113.9\nthird.example = 192.0.2.1\nfourth.example = 192.0.2.2",
  ]) {
    await open("search", { sources: "app" });
    await paste(list);
    await outcome(/1 of \d indicators seen/);
  }
});

test("tests of several fields stay a query", async () => {
  for (const query of ["image:cmd.exe\nparent:word.exe", "src=203.0.113.9\ndst=192.0.2.1"]) {
    await open("search", { q: query, sources: "app" });
    await outcome("Complete · 0 lines");
  }
});

test("lines of indicators that ran as one query give no all-clear", async () => {
  await open("search", { q: "203.0.113.9\nevil.example", as: "query", sources: "app" });
  await page.locator(".empty", { hasText: "no all-clear" }).waitFor();
});

test("Include finds a row's number as it was logged", async () => {
  await pivot("price | count by amount", /^19\.90?$/, "Include");
  await outcome("Complete · 1 row");
});

test("an object in a row offers no pivot, since it has no value to find", async () => {
  await open("search", { q: "price | count by card", sources: "app" });
  await outcome("Complete · 1 row");
  assert.deepEqual(await cells("card"), ['{"kind":"debit"}']);
  assert.equal(await page.locator("td button").count(), 0);
});

test("a long integer is not rounded in a line with a line separator", async () => {
  await pivot("separator", /^12345678901234/, "Include");
  await outcome("Complete · 1 line");
});

test("a column can be pivoted on if it holds a field, whatever its name", async () => {
  await pivot("* | fields count, user", "many", "Include");
  await outcome("Complete · 1 row");
});

test("a pivot on a value of several lines finds its line, and does so again", async () => {
  for (const [q, choice] of [
    ["unix", "Include"],
    ["unix", "Hunt everywhere"],
    ["windows", "Include"],
    ["windows", "Hunt everywhere"],
  ]) {
    await pivot(q, /^ping/, choice);
    await outcome("Complete · 1 line");
    await page.getByLabel("Query").press("Control+End");
    await page.keyboard.type(" word=*\n");
    await page.waitForURL(/word/);
    await outcome("Complete · 1 line");
  }
});

test("counting all matches keeps a where stage", async () => {
  await open("search", { q: 'tick | where side="odd"', sources: "ticks" });
  const side = page.locator(".fields details", { hasText: "side" });
  await side.locator("summary").click();
  await side.getByRole("button", { name: "count all matches" }).click();
  await outcome(/Complete · \d rows?/);
  assert.deepEqual([await cells("side"), await cells("count")], [["odd"], ["720"]]);
});

test("rows that a stage dropped are not said to be no lines", async () => {
  await open("search", { q: "tick | count by side | where count > 9999", sources: "ticks" });
  await outcome("Complete");
  assert.doesNotMatch(await page.locator("main").innerText(), /No line matches|0 lines/);
});

test("the histogram keeps to bounds in any spelling", async () => {
  for (const [bounds, total] of [
    [{ from: "2026-03-01T10", to: "2026-03-01T15" }, 300],
    [{ from: "20260301T1200+02" }, 840],
    [{ to: "2026-03-01t05" }, 300],
  ]) {
    await open("search", { q: "tick", sources: "ticks", ...bounds });
    assert.match(await page.locator(".peak", { hasText: "in all" }).innerText(), new RegExp(`^${total} `));
  }
});
