// Saving a rule loses no change, makes no second rule, and says what it does.

import assert from "node:assert/strict";
import { test } from "node:test";
import { addRules, addSource, gate, open, page, press, setUp, spoor } from "./rig.js";

const box = () => page.getByLabel("Rule", { exact: true });
const said = (/** @type {string | RegExp} */ hasText) => page.locator(".said", { hasText }).first().waitFor();
const savedText = (/** @type {string} */ id) => spoor("rule", "show", id).toString();
const listed = () => spoor("rule", "list").toString();

setUp(() => addSource("app", { "a.log": "2026-03-01T00:00:00Z word\n" }));

/** Saves a rule and opens it. @param {string} id @param {string} text */
async function edit(id, text = `id: ${id}\nquery: original\n`) {
  addRules(text);
  await open("rules", { id });
  await page.waitForFunction(() => document.querySelector(".editor textarea").value);
}

/** Presses Save, answers the question that follows, and gives it. @param {boolean} agrees */
async function saveAndAnswer(agrees) {
  const asked = page.waitForEvent("dialog").then(async (dialog) => {
    await (agrees ? dialog.accept() : dialog.dismiss());
    return dialog.message();
  });
  return (await Promise.all([asked, press("Save")]))[0];
}

test("Save overwrites no newer edit until it has been shown", async () => {
  await edit("shared");
  addRules("id: shared\nquery: theirs\n");
  await box().fill("id: shared\nquery: mine\n");
  await press("Save");
  await said("Not saved");
  assert.match(savedText("shared"), /theirs/);
  await page.getByText("query: theirs").waitFor();
  await press("Save anyway");
  await said("version 3");
  await box().fill("id: shared\nquery: again\n");
  await press("Save");
  await said("version 4");
});

test("Save does not revive a removed rule", async () => {
  await edit("removed");
  spoor("rule", "remove", "removed");
  await press("Save");
  await said(/Not saved.*removed/);
  assert.doesNotMatch(listed(), /removed/);
  await press("Save anyway");
  await said("added");
});

test("a Save shows no earlier result, and goes on when the view is left", async (context) => {
  await edit("left");
  await press("Save");
  await said("unchanged");
  const [left, leave] = gate();
  await page.route("**/api/v1/rule*", (route) => left.then(() => route.continue()));
  context.after(() => (leave(), page.unrouteAll({ behavior: "wait" })));
  await box().fill("id: left\nquery: edited\n");
  await press("Save");
  assert.equal(await page.locator(".said.good").count(), 0);
  await page.getByRole("link", { name: "Health" }).click();
  await page.locator(".health").waitFor();
  const answered = page.waitForResponse(
    (it) => it.url().endsWith("/rules") && it.request().method() === "POST",
  );
  leave();
  await answered;
  assert.match(savedText("left"), /edited/);
});

test("a Save that fails after the view was left says so", async (context) => {
  await edit("failing");
  const [left, leave] = gate();
  await page.route("**/api/v1/rule*", (route) => left.then(() => route.abort()));
  context.after(() => (leave(), page.unrouteAll({ behavior: "wait" })));
  await press("Save");
  await page.getByRole("link", { name: "Health" }).click();
  await page.locator(".health").waitFor();
  const told = page.waitForEvent("dialog");
  leave();
  const dialog = await told;
  await dialog.accept();
  assert.match(dialog.message(), /may not have been saved/);
});

test("a rule with no ID stays one rule when its title changes", async () => {
  await edit("old-title", "title: Old title\nquery: retitled\n");
  await box().fill("title: New title\nquery: retitled\n");
  await press("Save");
  await said(/version/);
  assert.match(savedText("old-title"), /New title/);
  assert.doesNotMatch(listed(), /Old title/);
});

test("Save asks before another ID makes a second rule", async () => {
  await edit("one");
  await box().fill("id: twin\nquery: original\n");
  assert.match(await saveAndAnswer(false), /second rule/);
  await said("Not saved");
  assert.doesNotMatch(listed(), /twin/);
});

test("saving again after a reload makes no second rule", async () => {
  await open("rules", { query: "reloaded" });
  for (const outcome of ["added", "unchanged"]) {
    await page.waitForFunction(() => document.querySelector(".editor textarea")?.value);
    await press("Save");
    await said(outcome);
    await page.reload();
  }
  assert.equal(listed().match(/Name what this finds/g).length, 1);
});

test("Save asks before a correlation stops its input's alerts", async () => {
  addRules("id: denied\ntitle: Denied\nlogsource: {}\ndetection: {one: {result: denied}, condition: one}");
  const correlation = (/** @type {boolean} */ generate) =>
    `id: many\ncorrelation: {type: event_count, rules: [denied], timespan: 1h, condition: {gte: 2}, generate: ${generate}}`;
  await open("rules", { query: "x" });
  await box().fill(correlation(true));
  await press("Save");
  await said("added");
  await box().fill(correlation(false));
  assert.match(await saveAndAnswer(true), /denied.*no alerts/s);
  await said(/denied.*no alerts/s);
});
