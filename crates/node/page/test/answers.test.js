// An answer on the page says no more and no less than the logs do.

import assert from "node:assert/strict";
import { renameSync, rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import {
  addSource,
  folder,
  followCopiedLink,
  jsonLines,
  land,
  notice,
  open,
  outcome,
  page,
  paste,
  press,
  rows,
  setUp,
} from "./rig.js";

const hour = (/** @type {number} */ hours) => new Date(Date.UTC(2026, 2, 1, hours)).toISOString();
const marks = () => page.locator(".row > summary mark").allTextContents();

setUp(() => {
  addSource("app", {
    "a.json": `{"time":"${hour(1)}","user":"ann","ip":"203.0.113.9","host":"evil.example","tool":"mimikatz","load":60.0,"2fa":"off"}
{"time":"${hour(2)}","user":"bob","ip":"2001:0DB8:0:0:0:0:0:1","peer":"[2001:db8::2]:443","near":"110.1.2.3 10.1.2.3:80"}\n`,
    "b.log": "timeless line\n",
    "c.log": `${hour(3)} from fd00::3:443\n`,
  });
  const ticks = Array.from({ length: 300 }, (_, at) => ({ time: hour(at), kind: "tick" }));
  addSource("paged", {
    "old.json": jsonLines(ticks),
    "new.json.gz": jsonLines([{ time: hour(400), kind: "tick" }]),
  });
  addSource("many", { "a.json": jsonLines(ticks) });
  addSource("ahead", {
    "a.json": jsonLines([
      { time: hour(0), n: "soon" },
      { time: new Date(Date.now() + 3600e3), n: "soon" },
    ]),
  });
  addSource("rotated", { "app.log": `${hour(1)} before\n${hour(2)} needle\n${hour(3)} after\n` });
});

test("a pasted list with bullets and remarks is swept", async () => {
  await open("search", { sources: "app" });
  await paste("Indicators:\n• 203.0.113[.]9 (C2)\n- evil[.]example - phishing\n1. 198.51.100.7  # old\n");
  await outcome("2 of 3 indicators seen");
});

test("a list in bold, or of wildcard names, is no query", async () => {
  for (const list of ["**203.0.113.9**\n**other.example**", "*.evil.example\n*.other.example"]) {
    await open("search", { sources: "app" });
    await paste(list);
    await outcome("1 of 2 indicators seen");
  }
});

test("a word among the indicators leaves a list a list", async () => {
  for (const word of ["mimikatz", "not-petya", "command and control", "or"]) {
    await open("search", { sources: "app" });
    await paste(`203.0.113.9\n${word}\nevil.example\n`);
    await outcome(/[23] of \d indicators seen/);
  }
});

test("a query of several lines is a query, and the guess can be overruled", async () => {
  for (const query of ["user:ann\ntool:mimikatz", "203.0.113.9\nuser = ann", "domain(evil.example)\nmimi*"]) {
    await open("search", { sources: "app" });
    await paste(query);
    await press("Search");
    await outcome(/Complete · 1 line/);
  }
  await open("search", { sources: "app" });
  await page.keyboard.type("ann");
  await page.keyboard.press("Shift+Enter");
  await page.keyboard.type("mimikatz\n");
  await outcome(/Complete · 1 line/);
  await press("Sweep as a list");
  await outcome("2 of 2 indicators seen");
  await press("Run as one query");
  await outcome(/Complete · 1 line/);
});

test("an entry that was not searched is no zero", async () => {
  await open("search", { sources: "app" });
  await paste("203.0.113.9\n10.0.0.0/33\nevil.example\n");
  await outcome("Partial · 2 of 2 indicators seen, 1 not searched");
  await notice("10.0.0.0/33");
});

test("Back shows the sweep that was there", async () => {
  const others = (/** @type {number} */ length) =>
    Array.from({ length }, (_, n) => `host-${n}.example`).join("\n");
  await open("search", { sources: "app" });
  await paste(`203.0.113.9\n${others(699)}`);
  await outcome("1 of 700 indicators seen");
  await paste(others(800));
  await outcome("0 of 800 indicators seen");
  await page.getByRole("link", { name: "Health" }).click();
  for (const shown of ["0 of 800", "1 of 700"]) {
    await page.goBack();
    await outcome(shown);
  }
  await page.reload();
  await outcome("1 of 700");
});

test("a partial answer stays partial when it is paged or linked to", async () => {
  rmSync(join(folder, "paged", "new.json.gz"));
  await open("search", { q: "tick", sources: "paged" });
  await outcome("Partial");
  await press("Older lines");
  await outcome("Partial · 300 lines");
  await notice("Not covered: paged");
  await followCopiedLink();
  await outcome("Partial");
});

test("Include finds the line that the value came from", async () => {
  for (const [q, place, value] of [
    ["ann", "dd", /^60(\.0)?$/],
    ["ann", "dd", "off"],
    ["ann | fields load", "td", /^60(\.0)?$/],
    ["ann | count by load", "td", /^60(\.0)?$/],
  ]) {
    await open("search", { q, sources: "app" });
    if (place === "dd") await rows().locator("summary").click();
    await page.locator(place).getByRole("button", { name: value }).click();
    await press("Include");
    await page.waitForURL(/%3D/);
    await outcome(/Complete · 1 (line|row)/);
  }
});

test("an empty answer shows its hints", async () => {
  await open("search", { q: 'usre=ann tool="*katz"', sources: "app" });
  await notice('did you mean user="ann"?');
  await notice('write tool=*"katz"');
  assert.doesNotMatch(await page.locator(".empty").innerText(), /No line matches/);
});

test("addresses and networks are highlighted in any spelling", async () => {
  for (const [q, expected] of [
    ["2001:db8::1", ["2001:0DB8:0:0:0:0:0:1"]],
    ["peer:2001:db8::/32", ["2001:0DB8:0:0:0:0:0:1", "2001:db8::2"]],
    ["fd00::3", ["fd00::3"]],
    ["10.0.0.0/8", ["10.1.2.3"]],
    ["10.1.2.3 user=bob", ["bob", "10.1.2.3"]],
  ]) {
    await open("search", { q, sources: "app" });
    await outcome("Complete");
    assert.deepEqual(await marks(), expected);
  }
});

test("a scan's total is not that of its first page", async () => {
  await open("search", { q: "kind=*", sources: "many" });
  await outcome("the newest 200 lines");
  assert.doesNotMatch(await page.locator(".peak").innerText(), /in all/);
  await press("Count all");
  await page.getByText("300 in all").waitFor();
});

test("a copied link gives the same answer, whatever the clock says", async () => {
  for (const [q, shown, later] of [
    ["soon", "Complete · 2 lines", 2],
    ["soon | count by @time(1s)", "Complete · 3 rows", 3],
  ]) {
    await open("search", { q, sources: "ahead" });
    await outcome(shown);
    land("ahead", {
      [`${later}.json`]: jsonLines([{ time: new Date(Date.now() + later * 3600e3), n: "soon" }]),
    });
    await followCopiedLink();
    await outcome(shown);
  }
});

test("a guessed time is marked", async () => {
  await open("search", { q: "timeless OR ann", sources: "app" });
  await outcome("2 lines");
  assert.match(await page.locator(".row:has(.guessed)").innerText(), /timeless/);
});

test("an empty answer in a time range is no all-clear if times were guessed", async () => {
  await open("search", { q: "timeless", sources: "app", from: hour(0), to: hour(9) });
  await notice("guessed");
  assert.doesNotMatch(await page.locator(".empty").innerText(), /No line matches/);
  await open("health");
  await page.locator(".fault", { hasText: /of app .*guessed/ }).waitFor();
});

test("a comment above a header has no record number", async () => {
  addSource("titled", { "a.csv": `# exported by carol\ntime,user\n${hour(1)},dave\n${hour(2)},erin\n` });
  land("titled", {});
  await open("search", { q: "carol", sources: "titled" });
  await rows().locator("summary").click();
  await page.getByText("a.csv, header or comment").waitFor();
  await press("Surrounding lines");
  await page.locator(".around", { hasText: "erin" }).waitFor();
});

test("surrounding lines follow a line through a rotation", async () => {
  await open("search", { q: "needle", sources: "rotated" });
  await rows().locator("summary").click();
  renameSync(join(folder, "rotated", "app.log"), join(folder, "rotated", "app.log.1"));
  land("rotated", { "app.log": `${hour(4)} other\n${hour(5)} lines\n${hour(6)} altogether\n` });
  await press("Surrounding lines");
  await page.locator(".around pre").nth(2).waitFor();
  assert.match(await page.locator(".around").innerText(), /now in app.log.1[^]*before[^]*needle[^]*after/);
});
