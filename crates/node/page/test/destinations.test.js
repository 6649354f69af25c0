// Adding a destination, and finding the alerts that none takes.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { addRules, addSource, land, node, open, page, press, rows, setUp, spoor } from "./rig.js";

setUp(() => {
  addRules("id: cloud\ntags: [team.cloud]\nquery: bucket\n---\nid: nobodys\nquery: door");
  addSource("app", {});
});

test("a team's destination gets a link to its alert, and the other alert is shown as unrouted", async () => {
  const receiver = createServer().listen(0, "127.0.0.1").unref();
  await once(receiver, "listening");
  await page.setViewportSize({ width: 1280, height: 640 });
  await open("destinations");
  await page.getByLabel("Name").fill("cloud-team");
  await page.getByLabel("URL").fill(`http://127.0.0.1:${receiver.address().port}/hook`);
  await page.getByLabel("Only tags").fill("team.cloud, team.other");
  await page.getByRole("button", { name: "Add" }).dblclick();
  await page.getByText("No saved rule has the tag team.other").waitFor();
  await page.getByText("whsec_").waitFor();
  land("app", { "a.log": "open bucket\nopen door\n" });
  const [request, response] = await once(receiver, "request");
  const { data } = await json(request);
  response.setHeader("connection", "close").end();

  await page.getByRole("link", { name: "Alerts that no destination takes" }).click();
  await rows()
    .filter({ hasText: /nobodys.*no destination/ })
    .waitFor();
  assert.equal(await rows().count(), 1);
  await page.goto(data.url);
  await rows().filter({ hasText: "open bucket" }).waitFor();
  await open("destinations");
  await page.getByRole("cell", { name: "team.cloud, team.other" }).waitFor();
});

test("a tag that is meant as every alert is refused", async () => {
  await page.getByLabel("Name").fill("everything");
  await page.getByLabel("URL").fill(node.server);
  await page.getByLabel("Only tags").fill("all");
  await press("Add");
  await page.getByText("none for every alert").waitFor();
});

test("a destination's alerts stay chosen when another filter changes", async () => {
  await page.getByRole("link", { name: "cloud-team" }).click();
  await page.getByLabel("Kind").selectOption("false");
  await page.waitForURL(/historical=false.*destination=cloud-team/);
  assert.equal(await page.getByLabel("Only this destination").inputValue(), "cloud-team");
  await rows().filter({ hasText: "cloud-team: delivered" }).waitFor();
  assert.equal(await rows().count(), 1);
});

test("a pause says until when, a removal what it drops, and the alerts what became of them", async () => {
  const receiver = createServer((_, response) => response.writeHead(429, { "retry-after": "3000" }).end());
  await once(receiver.listen(0, "127.0.0.1").unref(), "listening");
  spoor("destination", "add", "cloud-team", `http://127.0.0.1:${receiver.address().port}/`, "--replace");
  await open("destinations");
  await page.getByRole("button", { name: "Remove" }).waitFor();
  land("app", { "b.log": "second bucket\nthird bucket\n" });
  const asked = new Promise((resolve) =>
    page.once("dialog", (dialog) => dialog.dismiss().then(() => resolve(dialog.message()))),
  );
  await press("Remove");
  assert.match(await asked, /2 waiting alerts will not be sent/);
  await open("health");
  await page.getByText(/Paused until \d\d:\d\d:\d\d UTC/).waitFor();

  spoor("destination", "remove", "cloud-team");
  await open("alerts");
  await rows()
    .filter({ hasText: /open bucket.*cloud-team \(removed\): delivered/ })
    .waitFor();
  await rows()
    .filter({ hasText: /third bucket.*cloud-team \(removed\): dropped/ })
    .waitFor();
  receiver.closeAllConnections();
});

test("a misspelt source of a rule is pointed out when it is saved", async () => {
  await open("rules", { id: "nobodys" });
  const text = page.locator(".split textarea").first();
  await text.and(page.locator(":not(:disabled)")).waitFor();
  await page.waitForFunction(() => document.querySelector(".split textarea").value.includes("door"));
  await text.fill("id: nobodys\nsources: [app, apq]\nquery: door\n");
  await press("Save");
  await page.locator(".said", { hasText: "apq, and no source is named so" }).waitFor();
});
