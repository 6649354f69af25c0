// Rules and alerts: nothing is replaced, left running or forgotten without a word.

import assert from "node:assert/strict";
import { test } from "node:test";
import { addRules, addSource, land, open, outcome, page, press, rows, setUp, spoor } from "./rig.js";

const box = () => page.getByLabel("Rule", { exact: true });
const said = (/** @type {string | RegExp} */ hasText) => page.locator(".said", { hasText }).first().waitFor();
const listed = () => spoor("rule", "list").toString();
const sigma = (/** @type {string} */ title, /** @type {string} */ word) =>
  `title: ${title}\nlogsource: {}\ndetection: {one: {word: ${word}}, condition: one}\n`;
const log = (/** @type {string[]} */ ...words) =>
  words.map((word) => `2026-03-01T00:00:0${word.length}Z ${word}\n`).join("");

setUp(() => {
  addRules("id: needle\ntitle: A needle was seen\nquery: needle\n---\nid: undated\nquery: undated\n");
  addSource("app", { "a.log": log("hay", "needle", "haystack") });
  addSource("plain", { "a.log": "undated\n" });
});

/** Presses a button, answers its questions in turn, and gives them. @param {string} name @param {boolean[]} answers */
async function pressAndAnswer(name, ...answers) {
  const questions = [];
  const asked = new Promise((resolve) =>
    page.on("dialog", async (dialog) => {
      questions.push(dialog.message());
      await (answers.shift() ? dialog.accept() : dialog.dismiss());
      if (!answers.length) resolve(page.removeAllListeners("dialog"));
    }),
  );
  await press(name);
  await Promise.race([asked, page.waitForEvent("close")]);
  return questions.join("\n");
}

test("a second rule with no ID does not replace the first unasked", async () => {
  await open("rules", { query: "x" });
  await box().fill(sigma("First", "one"));
  await press("Save");
  await said("added");
  await box().fill(sigma("Second", "two"));
  assert.match(await pressAndAnswer("Save", false, true), /Replace first/);
  await said("second: added");
  assert.match(listed(), /First[^]*Second/);
});

test("removing a correlation warns that its input will alert", async () => {
  addRules(`id: denied\n${sigma("Denied", "denied")}---
id: many\ncorrelation: {type: event_count, rules: [denied], timespan: 1h, condition: {gte: 2}}`);
  await open("rules", { id: "many" });
  assert.match(await pressAndAnswer("Remove", false), /denied.*every match/s);
  assert.match(listed(), /many/);
});

test("a rule that is deleted from a saved text is removed", async () => {
  await open("rules", { query: "x" });
  await box().fill("id: kept\nquery: a\n---\nid: dropped\nquery: b\n");
  await press("Save");
  await said("dropped: added");
  await box().fill("id: kept\nquery: a\n");
  assert.match(await pressAndAnswer("Save", true), /dropped.*removed/s);
  await said("dropped: removed");
  assert.doesNotMatch(listed(), /dropped/);
});

test("unsaved text outlasts a click elsewhere and a reload, and overwrites no newer edit", async () => {
  addRules("id: edited\ntitle: Edited\nquery: original\n");
  await open("rules", { id: "edited" });
  await box().fill("id: edited\nquery: mine\n");
  await press("New rule");
  await page.getByText("New rule").nth(1).waitFor();
  await box().fill("id: fresh\nquery: unsaved\n");
  await page.getByRole("link", { name: "Health" }).click();
  await page.reload();
  addRules("id: edited\ntitle: Edited\nquery: theirs\n");
  await page.getByRole("link", { name: "Rules" }).click();
  await page.locator(".drafts").getByRole("link", { name: "fresh" }).click();
  assert.match(await box().inputValue(), /unsaved/);
  await pressAndAnswer("Discard", true);
  await page.getByRole("link", { name: "Edited", exact: true }).click();
  await said("not saved yet");
  assert.match(await box().inputValue(), /mine/);
  await press("Save");
  await said("Not saved:");
  await press("Save anyway");
  await said("version 3");
  assert.equal(await page.locator(".drafts a").count(), 0);
});

test("a rule's title finds its alerts, and a mistyped ID is not called quiet", async () => {
  await open("alerts");
  await page.getByLabel("Rule ID").fill("a needle was seen");
  await page.keyboard.press("Enter");
  await page.waitForURL(/rule=needle/);
  await outcome("1 alert");
  await open("alerts", { rule: "needle was" });
  await page.getByText("No saved rule has this ID").waitFor();
  await page.getByRole("link", { name: "A needle was seen" }).click();
  await outcome("1 alert");
});

test("an alert marks a guessed time", async () => {
  await open("alerts");
  await outcome("2 alerts");
  assert.deepEqual(
    await rows()
      .filter({ has: page.locator(".guessed") })
      .locator(".source")
      .allInnerTexts(),
    ["plain"],
  );
});

test("an alert's rule does not pass a later version off as the one that matched", async () => {
  addRules("id: undated\nquery: other\n");
  await open("alerts", { rule: "undated" });
  await rows().locator("summary").click();
  await rows()
    .getByRole("link", { name: /^undated/ })
    .click();
  await said(/version 1.*This is version 2/);
});

test("an alert has a link of its own", async () => {
  await open("alerts", { rule: "needle" });
  await rows().locator("summary").click();
  await rows()
    .getByRole("link", { name: /^[\da-f]{32}$/ })
    .click();
  await page.waitForURL(/id=/);
  await page.reload();
  await page.locator(".row[open]", { hasText: "A needle was seen" }).waitFor();
});

test("an alert's surrounding lines are found once its line has another number", async () => {
  land("app", { "a.log": log("a", "ab", "hay", "needle", "haystack") });
  await open("alerts", { rule: "needle" });
  await rows().filter({ hasText: "withheld" }).first().locator("summary").click();
  await press("Surrounding lines");
  await page.locator(".around .hit", { hasText: "needle" }).waitFor();
});
