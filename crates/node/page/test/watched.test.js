// The lists view, and what an alert shows of its entry.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { addSource, folder, jsonLines, open, outcome, page, rows, setUp, spoor } from "./rig.js";

setUp(() => addSource("web", { "a.json": jsonLines([{ time: "2026-03-01T00:00:00Z", ip: "203.0.113.9" }]) }));

test("a watched list leads to its alerts, whose rows stay text, and to its lines", async () => {
  writeFileSync(join(folder, "feed.csv"), "ip,actor\n203.0.113.9,<b>bear</b>\n");
  spoor("list", "add", "feed", join(folder, "feed.csv"), "--watch", "--retro", "9000d", "--wait");
  await open("lists");
  await page.getByText("complete").waitFor();
  await page.getByRole("link", { name: "alerts", exact: true }).click();
  await outcome("1 alert");
  await rows().first().locator("summary").click();
  await page.locator("dd", { hasText: "<b>bear</b>" }).waitFor();
  await open("lists");
  await page.getByRole("link", { name: "search", exact: true }).click();
  await outcome("1 line");
  assert.equal(await rows().count(), 1);
});

test("an entry is found in its list and removed", async () => {
  writeFileSync(join(folder, "two.txt"), "198.51.100.1\nevil.example\n");
  spoor("list", "add", "two", join(folder, "two.txt"));
  await open("lists");
  await page.getByRole("link", { name: "two", exact: true }).click();
  await page.getByRole("cell", { name: "198.51.100.1" }).waitFor();
  await page.getByLabel("Filter").fill("evil");
  await page.getByLabel("Filter").press("Enter");
  await page.getByRole("cell", { name: "198.51.100.1" }).waitFor({ state: "detached" });
  page.once("dialog", (dialog) => dialog.accept());
  await page.getByRole("button", { name: "Remove" }).click();
  await page.getByText("No entry.").waitFor();
  assert.doesNotMatch(String(spoor("list", "show", "two")), /evil/);
});
