// Alerts, rules and destinations show what is so, and overwrite no colleague's work.

import assert from "node:assert/strict";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, test } from "node:test";
import { gzipSync } from "node:zlib";
import {
  addRules,
  addSource,
  folder,
  jsonLines,
  land,
  node,
  open,
  outcome,
  page,
  press,
  rows,
  setUp,
  signIn,
  spoor,
  startNode,
  stopNode,
} from "./rig.js";

const TITLE = "A failed login by somebody who should know their own password by now";
const alerts = () =>
  String(spoor("alerts", "-ojsonl", "--rule", "failed"))
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line));
const failing = createServer((_, reply) => reply.writeHead(500).end()).listen(0, "127.0.0.1");
after(() => failing.close());

setUp(async () => {
  if (!failing.listening) await once(failing, "listening");
  for (const name of ["soc", "slack-security", "pagerduty-oncall"])
    spoor("destination", "add", name, `http://127.0.0.1:${failing.address().port}/`);
  addRules(`id: failed\ntitle: ${TITLE}\nquery: result=failed`);
  addSource("app", {});
  const time = new Date(Date.now() - 600e3).toISOString();
  land("app", {
    "a.json": jsonLines(
      ["ann", "bob"].map((user) => ({ time, result: "failed", user, host: "evil.example" })),
    ),
  });
});

test("an alert's line and status stay in sight beside many destinations, and its title is whole once it is open", async () => {
  await page.setViewportSize({ width: 1280, height: 800 });
  await open("alerts");
  const row = rows().first();
  await row.locator(".delivery", { hasText: "pagerduty-oncall" }).waitFor();
  assert.ok((await row.locator(".grow").boundingBox()).width > 200);
  const { x, width } = await row.locator(".state").boundingBox();
  assert.ok(x + width <= 1280);
  await row.locator("summary").click();
  await page.locator("dd", { hasText: TITLE }).waitFor();
});

test("a destination that fails says so in its row", async () => {
  await open("destinations");
  await page.locator("tr", { hasText: /soc2 alerts waiting: .*500/ }).waitFor();
});

test("Enter adds a comment", async () => {
  await open("alerts", { id: alerts()[0].id });
  await page.getByLabel("Comment").fill("seen");
  await page.keyboard.press("Enter");
  await page.getByText("wrote: seen").waitFor();
});

test("closing all that are shown leaves the verdict that a colleague has given meanwhile", async () => {
  await open("alerts");
  await outcome("2 alerts");
  await press("All shown…");
  spoor("alerts", "close", alerts()[0].id, "--reason", "true-positive");
  page.once("dialog", (dialog) => dialog.accept());
  await press("Close as false-positive");
  await page.locator(".state", { hasText: "false-positive" }).first().waitFor();
  assert.deepEqual(
    alerts().map((it) => it.reason),
    ["true-positive", "false-positive"],
  );
});

test("a quiet list is not called unknown, and its alerts are found by the indicator that they show", async () => {
  for (const [name, entry] of [
    ["quiet", "calm.example"],
    ["feed", "evil[.]example"],
  ]) {
    writeFileSync(join(folder, "feed.txt"), `${entry}\n`);
    spoor("list", "add", name, join(folder, "feed.txt"), "--watch", "--retro", "1d", "--wait");
  }
  await open("alerts", { rule: "list/quiet" });
  await page.getByText("No such alert has been recorded.").waitFor();
  await open("alerts", { words: "evil[.]example" });
  await outcome("2 alerts");
  assert.match(await rows().first().locator(".title").textContent(), /^evil\[\.\]example/);
});

test("a mistyped source is not blamed on old figures", async () => {
  await open("alerts", { source: "ap" });
  assert.doesNotMatch(await page.getByRole("alert").textContent(), /out of date/);
});

test("a scheduled rule's backtest of all time has more than its last period", async () => {
  await open("rules", { query: "x" });
  const rule = "id: slow\nschedule: 1m\nwindow: 1m\nquery: result=failed | count by user\n";
  await page.getByLabel("Rule", { exact: true }).fill(rule);
  await page.getByLabel("Time range").selectOption("");
  await press("Backtest");
  await outcome("2 rows");
  page.once("dialog", (dialog) => dialog.dismiss());
  await press("Discard");
  assert.equal(await page.getByLabel("Rule", { exact: true }).inputValue(), rule);
});

test("a rule that is far down the list is opened in its place", async () => {
  addRules(
    Array.from({ length: 520 }, (_, n) => `id: r${1000 + n}\ntitle: Rule ${1000 + n}\nquery: w${n}\n`).join(
      "---\n",
    ),
  );
  await open("rules");
  await press("More rules");
  await page.getByRole("link", { name: "Rule 1510" }).click();
  await page.locator(".editor b", { hasText: "r1510" }).waitFor();
  // The list is drawn once more when the rules' noise is known.
  await page.locator("th", { hasText: "Live alerts" }).waitFor();
  const { y } = await page.getByRole("link", { name: "Rule 1510" }).boundingBox();
  assert.ok(y > 0 && y < 800, String(y));
});

test("a file that is cut short shows in the header", async () => {
  const whole = gzipSync(jsonLines(Array.from({ length: 9000 }, (_, n) => ({ n, square: n * n }))));
  addSource("cut", { "a.json.gz": whole.subarray(0, whole.length / 2) });
  await page.locator("#lag.bad", { hasText: "files cut short: 1" }).waitFor();
});

test("what an outage broke off in an open alert is read when it ends", async () => {
  await open("alerts", { rule: "failed" });
  await outcome("2 alerts");
  await stopNode(node, "SIGKILL");
  await rows().first().locator("summary").click();
  await press("Surrounding lines");
  await page.locator(".around", { hasText: "did not answer" }).waitFor();
  await startNode(node.address);
  await page.locator(".around .hit").waitFor();
  assert.equal(await rows().first().getByRole("alert").count(), 0);
});

test("a token that is refused says what becomes of its unsaved rule text", async () => {
  await open("rules", { query: "x" });
  await page.getByLabel("Rule", { exact: true }).fill("query: unsaved");
  await page.route("**/api/v1/status", (route) => route.fulfill({ status: 401, json: { error: "revoked" } }));
  await page.getByText("kept for that token alone").waitFor();
  await page.unroute("**/api/v1/status");
  await signIn();
});
