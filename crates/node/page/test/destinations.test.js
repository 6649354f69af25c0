// Adding a destination, and finding the alerts that none takes.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { addRules, addSource, land, open, page, press, rows, setUp } from "./rig.js";

setUp(() => {
  addRules("id: cloud\ntags: [team.cloud]\nquery: bucket\n---\nid: nobodys\nquery: door");
  addSource("app", {});
});

test("a team's destination gets a link to its alert, and the other alert is shown as unrouted", async () => {
  const receiver = createServer().listen(0, "127.0.0.1").unref();
  await once(receiver, "listening");
  await open("destinations");
  await page.getByLabel("Name").fill("cloud-team");
  await page.getByLabel("URL").fill(`http://127.0.0.1:${receiver.address().port}/hook`);
  await page.getByLabel("Tags").fill("team.cloud, team.other");
  await press("Add");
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
