// The page while nodes hang, die and come back.

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { gzipSync } from "node:zlib";
import {
  addSource,
  BROKEN_GZIP,
  folder,
  land,
  node,
  open,
  outcome,
  page,
  setUp,
  signIn,
  spoor,
  startNode,
  stopNode,
} from "./rig.js";

const fault = (/** @type {string} */ hasText) => page.locator(".fault", { hasText });
const cell = (/** @type {string} */ name) => page.getByRole("cell", { name, exact: true });

setUp(() => addSource("app", { "a.log": "2026-03-01T00:00:00Z word=needle\n" }));

test("health keeps updating under the user's focus, and says what to do", async () => {
  await open("health");
  await page.getByRole("link", { name: "app" }).focus();
  land("app", { "cut.gz": BROKEN_GZIP });
  await cell("cut.gz").waitFor();
  assert.match(await fault("could not be indexed").innerText(), /spoor source dismiss app/);
  assert.equal(await page.evaluate(() => document.activeElement.textContent), "app");
  spoor("source", "dismiss", "app", "cut.gz");
  await page.getByText("Nothing needs attention").waitFor();
});

test("health names files that were deleted, cut short or skipped", async () => {
  const whole = gzipSync(Array.from({ length: 5000 }, (_, n) => `2026-03-01T00:00:00Z n=${n}\n`).join(""));
  land("app", {
    "half.gz": whole.subarray(0, whole.length / 2),
    "b.log.gz": "short-lived\n",
    "c.tmp": "skipped\n",
  });
  rmSync(join(folder, "app", "b.log.gz"));
  spoor("status", "--wait");
  await open("health");
  await fault("can no longer be found").waitFor();
  await cell("b.log.gz").waitFor();
  await fault("only in part").waitFor();
  await cell("half.gz").waitFor();
  assert.equal(await page.locator('td[data-column="Skipped"]').innerText(), "1");
  spoor("source", "dismiss", "app");
  await cell("b.log.gz").waitFor({ state: "detached" });
});

test("a list that is cut is one fault, which a dismissal ends", async () => {
  const event = (/** @type {number} */ n) => ({ time: `2026-03-01T00:00:0${n}Z`, n, text: "some words" });
  const list = JSON.stringify([1, 2, 3].map(event), null, 1);
  addSource("lists", { "list.json": list.slice(0, list.lastIndexOf("03-01")) });
  spoor("status", "--wait");
  await open("health");
  await cell("list.json").waitFor({ timeout: 90_000 });
  const others = page.locator(".fault", { hasText: "lists" });
  assert.match((await others.allInnerTexts()).join("|"), /^1 file of lists could be read only in part[^|]*$/);
  spoor("source", "dismiss", "lists");
  await others.waitFor({ state: "detached" });
  spoor("source", "remove", "lists");
});

test("a hung node is shown as hung, and one that was stopped is not", async () => {
  const other = await startNode();
  await open("health");
  await cell(other.address).waitFor();
  other.process.kill("SIGSTOP");
  await fault(`${other.address} is hung`).waitFor();
  other.process.kill("SIGCONT");
  await fault("is hung").waitFor({ state: "detached" });
  await stopNode(other, "SIGTERM");
  await cell(other.address).waitFor({ state: "detached" });
});

test("the page says when its own node hangs, and recovers", async (context) => {
  await open("health");
  await cell("leader").waitFor();
  node.process.kill("SIGSTOP");
  context.after(() => node.process.kill("SIGCONT"));
  await page.getByRole("alert").getByText("node is hung").waitFor();
  assert.equal(await page.locator("#lag").innerText(), "lag not known");
  node.process.kill("SIGCONT");
  await page.locator("#silence").waitFor({ state: "hidden" });
});

test("the page says when its node is gone, and searches again once it is back", async () => {
  await open("search");
  await stopNode(node, "SIGKILL");
  await page.keyboard.type("needle\n");
  await outcome("Failed");
  await page.getByRole("alert").getByText("node is gone").waitFor();
  await startNode(node.address);
  await outcome("Complete · 1 line");
  await page.locator("#silence").waitFor({ state: "hidden" });
});

test("a leader that hangs is shown as hung by the next", async (context) => {
  const leader = node;
  const other = await startNode();
  await open("health");
  await cell(other.address).waitFor();
  leader.process.kill("SIGSTOP");
  context.after(() => leader.process.kill("SIGCONT"));
  await page.getByRole("alert").getByRole("link", { name: other.address }).click();
  await signIn();
  await fault(`${leader.address} is hung`).waitFor();
});
