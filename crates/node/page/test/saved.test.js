// The searches that a team keeps.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  addSource,
  jsonLines,
  node,
  open,
  outcome,
  page,
  press,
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
