// A list is never answered as one query that finds nothing, and a query is not taken for a list.

import assert from "node:assert/strict";
import { test } from "node:test";
import { addSource, jsonLines, notice, open, outcome, page, paste, rows, setUp } from "./rig.js";

setUp(() =>
  addSource("app", {
    "a.json": jsonLines([
      { src: "10.0.0.1", dst: "203.0.113.9", user: "ann" },
      { src: "10.0.0.2", dst: "10.0.0.3", user: "bob", site: "evil.example" },
      { src: "172.16.0.9", user: "cy", site: "evil.example" },
    ]),
  }),
);

test("lines that find nothing together are also swept", async () => {
  for (const [list, seen] of [
    ["ip=203.0.113.9\ndomain=evil.example", "2 of 2"],
    ["a.example = 203.0.113.9\nb.example = 192.0.2.1", "1 of 4"],
    ["c2=203.0.113.9\nactor=unknown\nstager=other.example", "1 of 2"],
  ]) {
    await open("search");
    await paste(list);
    await page.getByLabel("Query").press("Enter");
    await outcome(`${seen} indicators seen`);
  }
});

test("a query of several lines stays one, however many addresses it holds", async () => {
  for (const query of [
    "src=10.0.0.1\ndst!=10.0.0.2\ndst!=10.0.0.3",
    "src in (10.0.0.1,\n10.0.0.4,\n10.0.0.5)",
    "src=10.0.0.0/8\nnot dst=10.0.0.3\nnot dst=10.0.0.4",
  ]) {
    await open("search");
    await paste(query);
    await page.getByLabel("Query").press("Enter");
    await outcome("Complete");
    await page.locator(".reading", { hasText: "Read as" }).waitFor();
    await outcome("Complete · 1 line");
    assert.equal(await page.locator(".swept").count(), 0);
  }
});

test("lines that find something together are also swept", async () => {
  await open("search");
  await paste("dst=10.0.0.3\nsite=evil.example");
  await page.getByLabel("Query").press("Enter");
  await outcome("Complete · 1 line");
  await outcome("2 of 2 indicators seen");
  const site = page.locator(".swept tr", { hasText: "evil.example" });
  assert.equal(await site.locator('td[data-column="Lines"]').innerText(), "2");
  assert.equal(await rows().count(), 1);
});

test("a citation that was seen is named, and one that was not is no gap", async () => {
  const list = (/** @type {string} */ cited) => ({ q: `ip,reference\n192.0.2.1,${cited}`, as: "list" });
  await open("search", list("blog.example"));
  await outcome("Complete · 0 of 1 indicator seen");
  await open("search", list("evil.example"));
  await outcome("Partial · 0 of 1 indicator seen");
  await notice(/evil.example.*2 lines hold it/);
});
