// An action does what the screen says, and a figure agrees with the command line's.

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import {
  addSource,
  DESK,
  folder,
  jsonLines,
  land,
  open,
  outcome,
  page,
  press,
  rows,
  setUp,
  spoor,
} from "./rig.js";

const at = (/** @type {number} */ day) => `2026-03-0${day}T00:00:00Z`;
const saved = () => String(spoor("saved", "list", "-ojsonl"));
const query = () => page.getByLabel("Query");
const rule = () => page.getByLabel("Rule", { exact: true });
/** @param {string} name */
async function tick(name) {
  if (!(await page.locator(".picker[open]").count())) await page.locator(".picker summary").click();
  await page.getByLabel(name, { exact: true }).click();
}
/** Gives what was asked. @param {string} name @param {(string | boolean)[]} answers */
async function pressAndAnswer(name, ...answers) {
  const asked = [];
  let pressing;
  for (const answer of answers) {
    const next = page.waitForEvent("dialog");
    pressing ??= press(name);
    const dialog = await next;
    asked.push(dialog.message());
    setImmediate(() => (answer ? dialog.accept(String(answer)) : dialog.dismiss()));
  }
  await pressing;
  return asked.join("\n");
}

setUp(() => {
  const users = ["ADMIN", "Admin", "admin", "admin", "a b/c", "A B/C"];
  const logins = users.map((user) => ({ time: at(1), user, ip: "203.0.113.9", tag: ["a", "a"] }));
  addSource("trail-eu", { "a.json": jsonLines(logins) });
  addSource("trail-us", { "a.json": jsonLines(logins.slice(0, 1)) });
  addSource("sshd", {
    "a.log": `${at(1)} bastion Failed password for u2n1592 from 198.18.7.7 port 22 ssh2\n`,
  });
});

test("a rule that is drafted from a pattern says that it misses later sources", async () => {
  for (const state of [{ q: "user=admin @source=trail-*" }, { q: "user=admin", sources: "trail-*" }]) {
    await open("search", state);
    await press("Save as rule");
    await page.locator(".said.warn", { hasText: "added later" }).waitFor();
    assert.match(await rule().inputValue(), /added later.*\nsources: \["trail-eu","trail-us"\]/);
  }
});

test("a rule is drafted from what the box says, without stages that only arrange lines", async () => {
  await open("search", { q: "user=admin" });
  await query().fill("user=root | sort user | fields user");
  await press("Save as rule");
  assert.match(await rule().inputValue(), /query: "user=root"/);
  await press("Save");
  await page.locator(".said.good").waitFor();
});

test("a saved search is what the screen shows, and replaces another only if that is confirmed", async () => {
  spoor("saved", "add", "theirs", "user=ann");
  await open("search", { q: "user=admin" });
  await query().fill("user=admin | fields user");
  await tick("trail-us");
  assert.match(await pressAndAnswer("Save search", "theirs", false), /user=ann.*Replace/s);
  assert.match(saved(), /user=ann/);
  await pressAndAnswer("Save search", "theirs", true);
  await page.getByRole("button", { name: "Saved" }).waitFor();
  assert.match(saved(), /user=admin \| fields user.*trail-us/);
});

test("a saved search keeps a range that is not on offer", async () => {
  spoor("saved", "add", "recent", "user=admin", "--since", "2h");
  await open("search");
  await press("recent");
  await outcome("0 lines");
  await press("Search");
  assert.match(page.url(), /last=2&/);
});

test("Include and Exclude take the row that was clicked, and not its twins in another case", async () => {
  for (const [user, choice, left] of [
    ["ADMIN", "Exclude", "4 rows"],
    ["a b/c", "Include", "1 row"],
  ]) {
    await open("search", { q: "* | count by user", sources: "trail-eu" });
    await press(user);
    await press(choice);
    await outcome(left);
  }
});

test("a count in the field list leads to its lines, in the sources that are ticked", async () => {
  await open("search", { q: "203.0.113.9" });
  const field = (/** @type {string} */ name) =>
    page.locator(".fields details", { has: page.getByTitle(name, { exact: true }) });
  await field("tag").locator("summary").click();
  assert.equal(await field("tag").locator(".tally .quiet").first().textContent(), "7");
  await field("user").locator("summary").click();
  await tick("trail-eu");
  await field("user").getByText("count all matches").click();
  await outcome("5 rows");
  assert.match(page.url(), /sources=trail-eu/);
  await press("admin");
  await press("Show its lines");
  await outcome("2 lines");
});

test("a sweep's indicator is hunted in the sources that are ticked", async () => {
  await open("search", { q: "203.0.113.9\n198.18.7.7" });
  await outcome("2 of 2");
  await tick("trail-us");
  await page.getByRole("link", { name: "203.0.113.9" }).click();
  await outcome("1 line");
});

test("a source that is ticked and unticked leaves the answer as it was, and Escape closes the picker", async () => {
  await open("search", { q: "user=admin" });
  await outcome("5 lines");
  await tick("sshd");
  await tick("sshd");
  assert.equal(await page.getByRole("button", { name: "Export CSV" }).isEnabled(), true);
  await page.keyboard.press("Escape");
  assert.equal(await page.locator(".picker[open]").count(), 0);
});

test("an administrator can tick the audit log", async () => {
  await open("search", { q: "*" });
  await tick("_audit");
  await press("Search");
  await page.waitForURL(/sources=_audit/);
  await outcome(/Complete|Limited/);
});

test("defanged indicators on one line are swept, and a mistake keeps the focus in the box", async () => {
  await open("search", { q: "203.0.113[.]9, 198.18.7[.]7" });
  await outcome("2 of 2");
  await open("search", { q: "198.18.7[.]7" });
  await outcome("Failed");
  assert.equal(await query().evaluate((it) => it === it.ownerDocument.activeElement), true);
  await press("Sweep as a list");
  await outcome("1 of 1");
});

test("a short line keeps its start on a laptop", async () => {
  await page.setViewportSize({ width: 1366, height: 768 });
  await open("search", { q: "198.18.7.7" });
  assert.match(await rows().first().textContent(), /bastion Failed password/);
  await page.setViewportSize(DESK);
});

test("dragging across the histogram keeps an edited query", async () => {
  await open("search", { q: "user=admin" });
  await page.locator(".bucket").waitFor();
  await query().fill("user=root");
  await page.mouse.move(100, (await page.locator(".histogram").boundingBox()).y + 40);
  await page.mouse.down();
  await page.mouse.move(600, (await page.locator(".histogram").boundingBox()).y + 40);
  await page.mouse.up();
  await page.waitForURL(/q=user%3Droot.*from=/);
});

test("a CSV says that it holds lines which are no longer in their files", async () => {
  addSource("plain", { "a.json": jsonLines([{ time: at(1), user: "gone" }]) });
  land("plain", {});
  rmSync(join(folder, "plain", "a.json"));
  land("plain", {});
  await open("search", { q: "user=gone" });
  await outcome("1 line");
  await press("Export CSV");
  await page.getByText("1 line no longer in any file").waitFor();
});

test("a deleted file makes a total partial only if its own source has matches, and a sweep tells of it", async () => {
  const lines = (/** @type {number} */ length, /** @type {string} */ ip) =>
    jsonLines(Array.from({ length }, () => ({ time: at(2), ip })));
  addSource("flows", { "a.json.gz": lines(100_001, "10.1.2.3") });
  addSource("dhcp", { "a.json.gz": lines(10, "10.9.9.9") });
  land("dhcp", {});
  rmSync(join(folder, "dhcp", "a.json.gz"));
  land("dhcp", {});
  await open("search", { q: "10.1.2.3" });
  await page.getByText("100,001 indexed").waitFor();
  await outcome("Limited");
  await open("search", { q: "10.9.9.9\n10.1.2.3" });
  await page.getByText(/Log files of .*dhcp.* were deleted/).waitFor();
});
