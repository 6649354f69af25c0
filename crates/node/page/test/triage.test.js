// A shift's work on alerts, at a laptop's size.

import assert from "node:assert/strict";
import { mkdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import {
  addRules,
  addSource,
  folder,
  jsonLines,
  land,
  open,
  page,
  press,
  rows,
  setUp,
  spoor,
} from "./rig.js";

const login = (/** @type {string} */ user) => ({ result: "failed", user });
const alerts = (/** @type {string[]} */ ...options) =>
  String(spoor("alerts", "-ojsonl", ...options))
    .split("\n")
    .filter(Boolean)
    .map((line) => JSON.parse(line));

setUp(() => {
  addRules("id: failed\ntitle: Failed login\nquery: result=failed");
  addSource("app", {});
  land("app", { "a.json": jsonLines(["ann", "bob", "scanner"].map(login)) });
});

test("an alert is taken, closed with a comment and excepted", async () => {
  await page.setViewportSize({ width: 1280, height: 640 });
  await open("alerts");
  await rows().filter({ hasText: "scanner" }).locator("summary").click();
  await press("Assign");
  await page.locator(".state", { hasText: "open, bootstrap" }).waitFor();
  await page.getByLabel("Comment").fill("<b id=planted>ours</b>");
  await press("Close…");
  await press("Close as benign");
  await page.getByText("bootstrap closed it as benign, and wrote: <b id=planted>ours</b>").waitFor();
  await page.getByLabel("Fields that stay").fill("user");
  await press("Make an exception");
  await page.getByRole("link", { name: "a filter" }).waitFor();
  land("app", { "b.json": jsonLines(["scanner", "cat"].map(login)) });
  assert.deepEqual(
    alerts("--status=open").map((it) => JSON.parse(it.raw).user),
    ["ann", "bob", "cat"],
  );
});

test("an alert that a colleague closes or reopens leaves or joins the open ones, in any order", async () => {
  const [{ id }] = alerts("--status=open");
  for (const sort of ["", "level"]) {
    await open("alerts", { status: "open", sort });
    const row = rows().filter({ hasText: "ann" });
    await row.waitFor();
    spoor("alerts", "close", id, "--reason=true-positive");
    await row.waitFor({ state: "detached" });
    spoor("alerts", "reopen", id);
    await row.waitFor();
  }
});

test("closing all that are shown keeps earlier verdicts, and the rule shows its noise", async () => {
  await open("alerts");
  await rows().nth(3).waitFor();
  page.once("dialog", (dialog) => dialog.accept());
  await press("All shown…");
  await press("Close as true-positive");
  await page.locator(".row.closed").nth(3).waitFor();
  await open("rules");
  await page.getByText("4 alerts; 3 true of 4 closed").waitFor();
  await page.getByText(/an exception until 20/).waitFor();
});

test("an alert's own view follows a colleague, and does not overwrite their verdict", async () => {
  const [{ id }] = alerts();
  spoor("alerts", "reopen", id);
  await open("alerts", { id });
  await press("Close…");
  spoor("alerts", "close", id, "--reason=true-positive", "--comment=case 7");
  await press("Close as benign");
  await page.getByText("Someone has just closed it").waitFor();
  spoor("alerts", "comment", id, "a later remark");
  await page.getByText("wrote: a later remark").waitFor();
  assert.equal(await page.getByRole("button", { name: "Close…" }).count(), 0);
  assert.equal(alerts()[0].reason, "true-positive");
});

test("a typed comment outlasts a reload and is added once, and an alert can be unassigned", async () => {
  await page.getByLabel("Comment").fill("only once");
  await page.reload();
  await page.getByRole("button", { name: "Add comment" }).dblclick();
  await page.getByText("wrote: only once").waitFor();
  await page.locator(".triages").getByLabel("Assignee").fill("cat");
  await press("Assign");
  await press("Unassign");
  await page.getByText("assigned it to nobody").waitFor();
  assert.equal(await page.getByText("wrote: only once").count(), 1);
});

test("on a phone the comment has room", async () => {
  await page.setViewportSize({ width: 375, height: 700 });
  assert.ok((await page.getByLabel("Comment").boundingBox()).width > 180);
});

test("the editor warns that a sync will undo a change", async () => {
  mkdirSync(join(folder, "synced"));
  writeFileSync(join(folder, "synced", "a.yml"), "id: synced\nquery: nothing\n");
  spoor("rule", "sync", join(folder, "synced"), "--origin", "acme/rules");
  await open("rules", { id: "synced" });
  await page.getByText("This rule comes from acme/rules.").waitFor();
});
