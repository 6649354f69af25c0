// What the page shows of scheduled rules and their alerts.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { addSource, folder, jsonLines, open, page, rows, setUp, spoor } from "./rig.js";

setUp(() =>
  addSource("web", { "a.json": jsonLines([{ time: new Date().toISOString(), host: "<b>a</b>" }]) }),
);

test("an alert shows its row as text, and a rule that cannot be judged is a fault", async () => {
  const rule = "schedule: 1s\nwindow: 1d\nquery: '* | count by host'";
  writeFileSync(join(folder, "rules.yml"), `id: hosts\n${rule}\n---\nid: lost\nsources: [wbe]\n${rule}`);
  spoor("rule", "add", join(folder, "rules.yml"));
  await open("alerts");
  await rows().first().locator("summary").click();
  await page.locator("dd", { hasText: "<b>a</b>" }).waitFor();
  assert.equal(await page.getByRole("button", { name: "Surrounding lines" }).count(), 0);
  for (const view of ["health", "rules"]) {
    await open(view);
    await page.getByText("Scheduled rule lost has not judged").waitFor();
  }
});
