// Drives the page in headless Chromium against a real node.
// SPOOR_PROGRAM and CHROMIUM name the programs; SPOOR_SCREENSHOTS names a folder for pictures.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, afterEach, before, test } from "node:test";
import { chromium } from "playwright-core";

const PROGRAM =
  process.env.SPOOR_PROGRAM ?? new URL("../../../../target/debug/spoor", import.meta.url).pathname;
const TOKEN = "a-token-for-this-test";
const MARKUP = `<img src=x onerror="window.ran=true"><script>window.ran=true</script></pre><b id=planted>`;
const folder = mkdtempSync(join(tmpdir(), "spoor-page-"));
/** @type {string[]} */
const complaints = [];
/** @type {import("node:child_process").ChildProcess} */ let node;
/** @type {import("playwright-core").Browser} */ let browser;
/** @type {import("playwright-core").Page} */ let page;
let server = "";

/** @param {string[]} args */
const spoor = (...args) =>
  execFileSync(PROGRAM, [...args, "--server", server, "--token", TOKEN], { stdio: "pipe" });
const rows = () => page.locator(".row");
/** @param {string} text */
const outcome = (text) => page.locator(".outcome", { hasText: text }).waitFor();
/** @param {string} name */
const press = (name) => page.getByRole("button", { name, exact: true }).click();

/** @param {string} view @param {Record<string, string>} [state] */
async function open(view, state = {}) {
  await page.goto(`${server}/#/${view}?${new URLSearchParams(state)}`);
  await page.reload();
}

/** @param {string} source @param {Record<string, string | Buffer>} files */
function addSource(source, files) {
  mkdirSync(join(folder, source));
  for (const [name, content] of Object.entries(files)) writeFileSync(join(folder, source, name), content);
  spoor("source", "add", source, join(folder, source));
}

before(async () => {
  node = spawn(PROGRAM, [
    "node",
    "--index",
    join(folder, "index"),
    "--listen",
    "127.0.0.1:0",
    "--cores",
    "2",
    "--token",
    TOKEN,
  ]);
  server = (await once(createInterface(node.stdout), "line"))[0].replace("listening on ", "");
  writeFileSync(
    join(folder, "rule.yml"),
    `id: markup\ntitle: ${JSON.stringify(MARKUP)}\nlevel: high\nquery: hostile\n`,
  );
  spoor("rule", "add", join(folder, "rule.yml"));
  const logins = Array.from({ length: 600 }, (_, hour) => ({
    time: new Date(Date.UTC(2026, 2, 1, hour)).toISOString(),
    user: hour % 3 ? "ann" : "bob smith",
    ip: hour % 100 ? "10.0.0.1" : "203.0.113.9",
  }));
  const hostile = [{ time: "2026-03-02T00:00:00Z", note: "hostile", [MARKUP]: MARKUP }];
  const jsonLines = (/** @type {object[]} */ records) =>
    records.map((record) => `${JSON.stringify(record)}\n`).join("");
  addSource("app", {
    "logins.json": jsonLines(logins),
    "<b id=planted>.json": jsonLines(hostile),
    "sheet.log": "=1+1 formula\n",
  });
  addSource("broken", { "cut.gz": Buffer.from([0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 3, 0x4b]) });
  spoor("status", "--wait");

  browser = await chromium.launch({ executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium" });
  page = await browser.newPage({ viewport: { width: 1400, height: 800 } });
  page.on("pageerror", (error) => complaints.push(error.message));
  page.on(
    "request",
    (request) => request.url().includes(server) || complaints.push(`fetched ${request.url()}`),
  );
  await page.goto(server);
  await page.getByLabel("Token").fill(TOKEN);
  await page.keyboard.press("Enter");
  await page.getByRole("button", { name: "bootstrap (admin)" }).waitFor();
});

afterEach(async (context) => {
  if (process.env.SPOOR_SCREENSHOTS)
    await page.screenshot({ path: join(process.env.SPOOR_SCREENSHOTS, `${context.name.slice(0, 20)}.png`) });
  assert.deepEqual(complaints.splice(0), []);
  assert.equal(
    await page.evaluate(() => "ran" in window || Boolean(document.querySelector("#planted"))),
    false,
  );
});

after(async () => {
  await browser?.close();
  node.kill();
  await once(node, "exit");
  rmSync(folder, { recursive: true });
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
  await press("Copy link");
  assert.match(page.url(), /to=20/);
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
  await page.getByLabel("Query").evaluate((box) => {
    const clipboardData = new DataTransfer();
    clipboardData.setData("text", "evil[.]example\n203.0.113[.]9\n");
    box.dispatchEvent(new ClipboardEvent("paste", { clipboardData }));
  });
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
