// Everyday use of each view.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import {
  addRules,
  addSource,
  BROKEN_GZIP,
  DESK,
  followCopiedLink,
  jsonLines,
  open,
  outcome,
  page,
  paste,
  press,
  rows,
  screenshot,
  setUp,
} from "./rig.js";

const MARKUP = `<img src=x onerror="window.ran=true"><script>window.ran=true</script></pre><b id=planted>`;

setUp(() => {
  addRules(`id: markup\ntitle: ${JSON.stringify(MARKUP)}\nlevel: high\nquery: hostile\n`);
  const logins = Array.from({ length: 600 }, (_, hour) => ({
    time: new Date(Date.UTC(2026, 2, 1, hour)).toISOString(),
    user: hour % 3 ? "ann" : "bob smith",
    ip: hour % 100 ? "10.0.0.1" : "203.0.113.9",
  }));
  const hostile = [{ time: "2026-03-02T00:00:00Z", note: "hostile", [MARKUP]: MARKUP }];
  addSource("app", {
    "logins.json": jsonLines(logins),
    "<b id=planted>.json": jsonLines(hostile),
    "sheet.log": "=1+1 formula\n",
  });
  addSource("broken", { "cut.gz": BROKEN_GZIP });
});

test("a hunt, its context and a pivot, by keyboard", async () => {
  await open("search", { sources: "app" });
  await page.keyboard.type("203.0.113.9\n");
  await outcome("Complete · 6 lines");
  assert.deepEqual(await page.locator(".row mark").allTextContents(), Array(6).fill("203.0.113.9"));
  await page.keyboard.type("jj\n");
  await press("Surrounding lines");
  await page.locator(".around pre").nth(20).waitFor();
  assert.match(await page.locator(".around .hit").innerText(), /^401 /);
  await page.locator(".fields").getByRole("button", { name: "bob smith" }).click();
  await press("Exclude");
  await outcome("Complete · 4 lines");
  assert.equal(await page.getByLabel("Query").inputValue(), '203.0.113.9 NOT user="bob smith"');
});

test("paging, the whole histogram, zooming and a frozen link", async () => {
  await open("search", { q: "ip=10.0.0.0/8", sources: "app" });
  await page.getByText("594 in all").waitFor();
  await press("Older lines");
  await outcome("the newest 400 lines");
  const chart = await page.locator(".histogram").boundingBox();
  await page.mouse.move(chart.x + 100, chart.y + 40);
  await page.mouse.down();
  await page.mouse.move(chart.x + 300, chart.y + 40);
  await page.mouse.up();
  await outcome("Complete");
  const zoomed = await rows().count();
  assert.ok(zoomed > 50 && zoomed < 150 && /from=2026-03.*to=2026-03/.test(page.url()), page.url());
  await open("search", { q: "ann" });
  await outcome("the newest 200 lines");
  await followCopiedLink();
});

test("a mistake is underlined where it is", async () => {
  await page.getByLabel("Query").fill("é | cuont");
  assert.equal(await page.locator(".query u").innerText(), "cuont");
});

test("a partial answer says so and is hatched", async () => {
  await open("search", { q: "203.0.113.9" });
  await outcome("Partial");
  assert.match(await page.locator(".notice").innerText(), /Not covered: broken/);
  assert.equal(await page.locator(".histogram .uncovered").count(), 1);
});

test("markup in lines, fields, file names and rules stays text", async () => {
  await open("search", { q: "hostile", sources: "app" });
  await rows().locator("summary").click();
  await page.locator("dd", { hasText: MARKUP }).waitFor();
  await page.getByRole("link", { name: "Alerts" }).click();
  await page.locator(".title", { hasText: MARKUP }).click();
  await page.getByText("<b id=planted>.json, record 1").waitFor();
  assert.match(await rows().innerText(), /withheld/);
});

test("an export holds no formula", async () => {
  await open("search", { q: "formula", sources: "app" });
  const [download] = await Promise.all([page.waitForEvent("download"), press("Export CSV")]);
  assert.match(readFileSync(await download.path(), "utf8"), /^"time",.*\r\n.*,"'=1\+1 formula"\r\n$/);
});

test("pasting a list runs a sweep", async () => {
  await open("search", { sources: "app" });
  await paste("evil[.]example\n203.0.113[.]9\n");
  await outcome("1 of 2 indicators seen");
  await page.getByRole("link", { name: "203.0.113[.]9" }).click();
  await outcome("Complete · 6 lines");
});

test("saving a search as a rule, with a test and a backtest", async () => {
  await open("search", { q: 'user="bob smith" 203.0.113.9', sources: "app" });
  await press("Save as rule");
  await page.getByLabel("Sample lines").fill('{"user":"bob smith","ip":"203.0.113.9"}\n{"user":"ann"}');
  await press("Test");
  await page.getByText("1 matched").waitFor();
  await page.getByLabel("Time range").selectOption("All time");
  await press("Backtest");
  await outcome("2 lines");
  await press("Save");
  await page.getByRole("link", { name: "Name what this finds" }).waitFor();
});

test("health names the failed file, in the dark too", async () => {
  await open("health");
  await page.getByRole("cell", { name: "cut.gz" }).waitFor();
  const background = () => page.evaluate(() => getComputedStyle(document.body).backgroundColor);
  const light = await background();
  await press("Theme");
  assert.notEqual(await background(), light);
});

test("every view fits a phone, and can be used there", async (context) => {
  await page.setViewportSize({ width: 375, height: 700 });
  context.after(() => page.setViewportSize(DESK));
  const openRow = () => rows().first().locator("summary").click();
  for (const [view, state, awaited, use] of [
    ["search", { q: "203.0.113.9" }, ".row mark", () => page.locator(".fields summary").first().click()],
    ["search", { q: "hostile", from: "2026-03-01T00:00:00Z" }, ".row mark", openRow],
    ["search", { q: "203.0.113.9\nevil.example" }, "td a", () => page.locator(".picker summary").click()],
    ["alerts", {}, ".row .delivery", openRow],
    ["rules", { id: "markup" }, "td a", () => press("Backtest")],
    ["health", {}, ".fault", () => page.getByRole("cell", { name: "cut.gz" }).waitFor()],
  ]) {
    await open(view, state);
    await page.locator(awaited).first().waitFor();
    await use();
    await page.evaluate(() => scrollTo(0, 0));
    await screenshot(`phone ${view} ${state.q ?? ""}`);
    const outside = await page.evaluate(() =>
      [...document.querySelectorAll("a, button, input, select, textarea, td, .row > summary > *")]
        .filter((element) => element.checkVisibility())
        .filter((element) => {
          const { left, right, width } = element.getBoundingClientRect();
          return left < 0 || right > innerWidth || width < 8;
        })
        .map((element) => element.textContent),
    );
    assert.deepEqual(outside, [], view);
  }
});
