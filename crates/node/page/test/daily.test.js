// Saved searches, columns and charts, on a small laptop.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import {
  addSource,
  jsonLines,
  node,
  open,
  outcome,
  page,
  press,
  PROGRAM,
  rows,
  setUp,
  spoor,
  startNode,
  stopNode,
} from "./rig.js";

const HOUR_MS = 3600e3;
const start = (Math.floor(Date.now() / HOUR_MS) - 20) * HOUR_MS;
const logins = Array.from({ length: 60 }, (_, index) => ({
  time: new Date(start + Math.floor(Math.sqrt(index)) * HOUR_MS).toISOString(),
  user: ["ann", "bob", "ann"][index % 3],
  host: "bastion-1.example.com",
  action: "login",
}));

setUp(() => {
  addSource("app", {
    "a.json": jsonLines(logins),
    "old.json": jsonLines([{ ...logins[0], time: "2020-01-01T00:00:00Z" }]),
  });
  addSource("payroll", {});
});

test("picked columns outlast a reload and a new search, and a match is in sight", async () => {
  await page.setViewportSize({ width: 1024, height: 640 });
  await open("search", { q: "login" });
  await outcome("61 lines");
  const mark = await page.locator(".row mark").first().boundingBox();
  assert.ok(mark.x + mark.width < 1000);
  await page
    .locator(".fields details", { has: page.locator("[title=user]") })
    .getByLabel("show as a column")
    .check();
  assert.equal(await rows().locator(".cell", { hasText: "bob" }).count(), 20);
  await page.getByLabel("Query").fill("bob");
  await press("Search");
  await page.reload();
  await outcome("20 lines");
  assert.deepEqual(await page.locator(".cell").allTextContents(), ["user", ...Array(20).fill("bob")]);
});

test("a histogram is drawn above its table, in a colour for each group", async () => {
  await open("search", { q: "login | histogram 1h by user", from: new Date(start).toISOString() });
  await page.getByText("60 in all, 13 in the tallest bar").waitFor();
  const titles = await page.locator(".bucket").evaluateAll((bars) => bars.map((bar) => parseInt(bar.title)));
  assert.deepEqual(
    titles.sort((a, b) => a - b),
    [1, 3, 5, 7, 9, 11, 11, 13],
  );
  assert.match(await page.locator(".legend").textContent(), /ann.*bob/);
});

test("a saved search outlives its node, and runs from the page and from a terminal", async () => {
  await open("search", { q: "ann", sources: "app" });
  await page.getByLabel("Time range").selectOption("24");
  await outcome("40 lines");
  page.once("dialog", (dialog) => dialog.accept("logins of ann"));
  await press("Save search");
  await page.getByRole("button", { name: "Saved" }).waitFor();
  await stopNode(node, "SIGKILL");
  await startNode(node.address);
  assert.equal(
    String(spoor("saved", "run", "logins-of-ann"))
      .trim()
      .split("\n").length,
    40,
  );
  await open("search");
  await press("logins-of-ann");
  await outcome("40 lines");
  await open("search");
  await page.getByRole("cell", { name: "bootstrap" }).waitFor();
});

test("a limited analyst sees only searches of their sources, and changes only their own", () => {
  spoor("saved", "add", "raises", "raise", "--source=payroll");
  spoor("saved", "add", "everywhere", "raise");
  const token = String(spoor("token", "create", "cleo", "--role=analyst", "--source=app")).trim();
  const saved = (/** @type {string[]} */ ...args) =>
    String(
      execFileSync(PROGRAM, ["saved", ...args, "--server", node.server, "--token", token], { stdio: "pipe" }),
    );
  saved("add", "mine", "bob");
  assert.deepEqual(saved("list", "-ojsonl").match(/(?<="name":")[^"]+/g), ["logins-of-ann", "mine"]);
  assert.throws(() => saved("add", "logins-of-ann", "bob"), /someone else's/);
  assert.throws(() => saved("remove", "logins-of-ann"), /someone else's/);
  assert.throws(() => saved("add", "mine", "a OR b c"), /parenthes/);
  assert.throws(() => saved("add", "mine", "x".repeat(5000)), /4096 bytes/);
  saved("remove", "mine");
});
