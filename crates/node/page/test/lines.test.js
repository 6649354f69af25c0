// A line is shown as it is, once, and whole or with a mark.

import assert from "node:assert/strict";
import { test } from "node:test";
import { addSource, gate, jsonLines, open, outcome, page, press, rows, setUp } from "./rig.js";

const second = (/** @type {number} */ at) => new Date(Date.UTC(2026, 2, 1, 0, 0, at)).toISOString();

setUp(() =>
  addSource("app", {
    "near.log": `${second(1)} before ${"x ".repeat(3000)}tail\n${second(2)} needle\n${second(3)} after\n`,
    "ticks.json": jsonLines(Array.from({ length: 2100 }, (_, n) => ({ time: second(n), kind: "tick", n }))),
    "wide.json": jsonLines([
      { kind: "wide", ...Object.fromEntries(Array.from({ length: 70_000 }, (_, n) => [`k${n}`, n])) },
      { kind: "long", values: Array.from({ length: 150_000 }, (_, n) => n) },
    ]),
    "odd.json": jsonLines([
      { time: second(1), kind: "attachment", name: "invoice\u202efdp.exe" },
      { time: second(2), text: "from\n203.0.113.9" },
      { time: second(3), text: "from\t203.0.113.9" },
      { time: second(4), url: "/go?to=http%3A%2F%2F203.0.113.9%2Fa%20b" },
    ]),
  }),
);

async function openLine(/** @type {string} */ q) {
  await open("search", { q });
  await rows().locator("summary").click();
}

test("a double click on Surrounding lines shows each line once", async (context) => {
  await openLine("needle");
  // Both requests are under way before either is answered.
  const [clicked, resolve] = gate();
  await page.route("**/context", (route) => clicked.then(() => route.continue()));
  context.after(() => page.unrouteAll());
  await page.getByRole("button", { name: "Surrounding lines" }).dblclick();
  resolve();
  await page.locator(".around pre", { hasText: "after" }).first().waitFor();
  await page.evaluate(() => fetch("api/v1/openapi.json").then((response) => response.text()));
  assert.equal(await page.locator(".around pre").count(), 3);
});

test("a surrounding line that is cut says so, and opens", async () => {
  await openLine("needle");
  await press("Surrounding lines");
  await page.getByRole("button", { name: /more characters/ }).click();
  assert.match(await page.locator(".around pre").first().innerText(), /tail$/);
});

test("Older lines adds rows to a table of fields", async () => {
  await open("search", { q: "tick | fields n" });
  await press("Older lines");
  await outcome("Complete · 2,100 rows");
  assert.equal(await page.locator("tbody tr").count(), 2100);
});

test("a line with very many fields or values opens", async () => {
  for (const q of ["kind=wide", "kind=long"]) {
    await openLine(q);
    await page.locator(".row dt", { hasText: "kind" }).waitFor();
    const shown = await page.locator(".row dd button").count();
    await page.getByRole("button", { name: /^[\d,]+ more$/ }).click();
    assert.ok((await page.locator(".row dd button").count()) > shown);
  }
});

test("a control character does not turn a name around", async () => {
  await openLine("attachment");
  await page.locator(".row dd").first().waitFor();
  const areInOrder = await page.evaluate(() => {
    const texts = document.createTreeWalker(document.querySelector("main"), NodeFilter.SHOW_TEXT);
    const found = [];
    while (texts.nextNode()) {
      const at = texts.currentNode.data.indexOf("fdp.exe");
      if (at < 0 || !texts.currentNode.parentElement.checkVisibility()) continue;
      const [f, d] = [at, at + 1].map((offset) => {
        const range = new Range();
        range.setStart(texts.currentNode, offset);
        range.setEnd(texts.currentNode, offset + 1);
        return range.getBoundingClientRect().left;
      });
      found.push(f < d);
    }
    return found;
  });
  assert.ok(areInOrder.length >= 3 && areInOrder.every(Boolean), String(areInOrder));
  await page
    .locator(".row dd")
    .getByRole("button", { name: /invoice/ })
    .click();
  await press("Include");
  await page.waitForURL(/name/);
  await outcome("Complete · 1 line");
});

test("what is found by its decoded text is highlighted", async () => {
  for (const [q, expected] of [
    ["203.0.113.9", Array(3).fill("203.0.113.9")],
    ['*"/a b"', ["%2Fa%20b"]],
  ]) {
    await open("search", { q });
    await outcome("Complete");
    assert.deepEqual(await page.locator(".row > summary mark").allTextContents(), expected);
  }
});
