// What a scan costs is shown, and its user can raise the limit or cancel it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { addSource, jsonLines, node, notice, open, outcome, page, press, setUp, TOKEN } from "./rig.js";

const LINES = 60_000;

setUp(() => {
  // Each block straddles the bars, so counting has to read them all.
  const time = (/** @type {number} */ n) => new Date(Date.UTC(2026, 2, 1) + n * 60_000).toISOString();
  const spread = Array.from({ length: 20_000 }, (_, n) => ({
    time: time(n),
    kind: "even",
    pad: "x".repeat(400),
  }));
  addSource("spread", { "a.json": jsonLines(spread) });
  const filler = "x".repeat(400);
  addSource("app", { "a.json": jsonLines(Array.from({ length: LINES }, (_, n) => ({ n, filler }))) });
}, "--scan-limit=2MB");

test("a scan's cost is shown before it starts, and its limit can be raised", async () => {
  await open("search", { sources: "app" });
  await page.getByLabel("Query").fill("filler=* | count");
  await page.locator(".reading", { hasText: /scans 2\d\.\d MB in about/ }).waitFor();
  await press("Search");
  await outcome("Failed");
  await press("Scan it anyway");
  await page.getByRole("cell", { name: String(LINES) }).waitFor();
});

test("a scan for lines that stops at the limit is partial until the limit is raised", async () => {
  await open("search", { q: "NOT filler=*", sources: "app" });
  await outcome("Partial");
  await press("Scan it anyway");
  await outcome("Complete · 0 lines");
});

test("a sweep names the entry that it would have to scan for", async () => {
  await open("search", { q: "203.0.113.9\nevil.example\n42", sources: "app" });
  await outcome("Partial · 0 of 2 indicators seen, 1 not searched");
  await notice("Not searched: 42");
  await press("Scan it anyway");
  await outcome("Complete · 1 of 3 indicators seen");
});

test("a histogram that the limit cuts short says so, and counts no fewer than are shown", async () => {
  await open("search", { q: "kind=even NOT kind=odd", sources: "spread" });
  await outcome("the newest 200 lines");
  await notice(/histogram.*limit on scans/);
  assert.match(await page.locator(".peak").innerText(), /^200 shown, of more/);
  await press("Count anyway");
  await page.locator(".peak", { hasText: "20,000 in all" }).waitFor();
});

test("health lists a running query, and cancels it", async () => {
  // Nobody reads the answer, so it keeps running.
  const unread = await fetch(`${node.server}/api/v1/search`, {
    method: "POST",
    headers: { authorization: `Bearer ${TOKEN}` },
    body: JSON.stringify({ query: "filler=*", max_scan_bytes: 1e9 }),
  });
  await open("health");
  const row = page.getByRole("row", { name: "filler=*" });
  await row.getByRole("button", { name: "Cancel" }).click();
  assert.match((await unread.text()).slice(-200), /"type":"error"/);
  await row.waitFor({ state: "detached" });
});
