// Health names what is wrong now, and calls nothing well that it cannot see.

import assert from "node:assert/strict";
import { utimesSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { addSource, BROKEN_GZIP, folder, land, open, page, setUp } from "./rig.js";

const cell = (/** @type {string} */ name) => page.getByRole("cell", { name, exact: true });
const allWell = () => page.getByText("Nothing needs attention");
const STATUS = "**/api/v1/status";

setUp(() => addSource("app", { "a.log": "2026-03-01T00:00:00Z word=needle\n" }));

test("health is not called well while the node does not answer", async (context) => {
  await open("health");
  await allWell().waitFor();
  await page.route(STATUS, (route) => route.abort());
  context.after(() => page.unrouteAll());
  await page.locator("#silence").waitFor();
  assert.equal(await allWell().count(), 0);
});

test("health is not called well while the node hangs", async (context) => {
  await open("health");
  await allWell().waitFor();
  await page.route(STATUS, () => {});
  context.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  await page.getByRole("alert").getByText("node is hung").waitFor();
  assert.equal(await allWell().count(), 0);
});

test("an index that cannot be written is not blamed on the logs", async (context) => {
  await page.route(STATUS, async (route) => {
    const json = await (await route.fetch()).json();
    json.sources[0].indexing_error = "cannot write to the index: permission denied";
    await route.fulfill({ json });
  });
  context.after(() => page.unrouteAll({ behavior: "wait" }));
  await open("health");
  const fault = await page.locator(".fault", { hasText: "cannot write" }).innerText();
  assert.doesNotMatch(fault, /cannot be read/);
  assert.match(fault, /may write to the index/);
});

test("health is not called well while anything is given up, left out or absent", async (context) => {
  context.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  for (const [change, shown] of [
    [
      (it) => (it.declined_duties = [{ node: "n:1", duty: "counting", cause: "full" }]),
      /n:1.*counting.*full/,
    ],
    [(it) => (it.counting.not_judged = { quiet: 3 }), /quiet.*3 verdicts/],
    [(it) => (it.sources[0].files_skipped = 2), /2 files of app/],
    [(it) => (it.sources = []), /no source/],
    [
      (it) => (it.destinations = [{ name: "hook", delivered: 0, withheld: 0, unreadable: 4 }]),
      /4 alerts.*hook/,
    ],
  ]) {
    await page.route(STATUS, async (route) => {
      const json = await (await route.fetch()).json();
      change(json);
      await route.fulfill({ json });
    });
    await open("health");
    await page.locator(".fault", { hasText: shown }).waitFor();
    assert.equal(await allWell().count(), 0);
  }
});

test("a file that has gone is no fault while the index has its copy", async () => {
  land("app", { "b.log": "2026-03-01T00:00:01Z word=first\n" });
  land("app", { "b.log": "2026-03-02T00:00:00Z word=another\n" });
  await open("health");
  await cell("b.log").waitFor();
  assert.equal(await page.locator(".fault", { hasText: "dismiss" }).count(), 0);
});

test("health names the file that fails now, not the one that was mended", async () => {
  land("app", { "first.gz": BROKEN_GZIP });
  await open("health");
  await cell("first.gz").waitFor();
  // A hidden page asks for no status, so it never sees the count of failed files change.
  const setHidden = (/** @type {boolean} */ value) =>
    page.evaluate(
      (value) => void Object.defineProperty(document, "hidden", { value, configurable: true }),
      value,
    );
  await setHidden(true);
  land("app", { "first.gz": "2026-03-01T00:00:00Z word=mended\n", "second.gz": BROKEN_GZIP });
  await setHidden(false);
  await cell("second.gz").waitFor();
  assert.equal(await cell("first.gz").count(), 0);
});

test("health names a plain JSON file that ends inside its list", async () => {
  addSource("trail", {
    "a.json": '{"Records":[{"eventTime":"2026-03-01T00:00:00Z","a":"one"},{"eventTime":"20',
  });
  // The last record of a file that may still be growing is held back.
  utimesSync(join(folder, "trail", "a.json"), new Date(2026, 2, 1), new Date(2026, 2, 1));
  land("trail", {});
  await open("health");
  await cell("a.json").waitFor();
  const faults = await page.locator(".fault", { hasText: "trail" }).allInnerTexts();
  assert.match(faults.join("|"), /^1 file of trail could be read only in part[^|]*$/);
});
