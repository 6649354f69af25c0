// Single sign-on against a real provider, from the page and from a terminal.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readdirSync, rmSync, statSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { beforeEach, test } from "node:test";
import { CLIENT_SECRET, newKey, TestProvider } from "./provider.js";
import {
  addRules,
  addSource,
  folder,
  land,
  node,
  open,
  otherServers,
  outcome,
  page,
  press,
  PROGRAM,
  screenshot,
  setUp,
  spoor,
  startNode,
  stopNode,
  TOKEN,
} from "./rig.js";

const provider = new TestProvider();
await provider.listen();
otherServers.push(provider.issuer);
const OPTIONS = ["--oidc-issuer", provider.issuer, "--oidc-client-id", "spoor"];
const log = { "a.log": "2026-03-01T10:00:00Z needle\n" };

setUp(
  () => {
    for (const source of ["aws-trail", "payroll"]) addSource(source, log);
    spoor("group", "add", "Security Leads", "--role", "admin");
    provider.redirects.push(`${node.server}/`);
  },
  ...OPTIONS,
);
beforeEach(() => {
  Object.assign(provider, { isDown: false, spoiling: undefined, fillsTokens: false, secretIn: undefined });
  spoor("group", "add", "cloud", "--source", "aws-*");
});

/** @param {string} subject */
async function logInAtProvider(subject) {
  await page.getByPlaceholder("Enter any login").fill(subject);
  await page.getByPlaceholder("and password").fill("any");
  await press("Sign-in");
  await press("Continue");
}

/** Each time, the provider has a new key. @param {string} subject */
async function tryToSignOn(subject, server = node.server) {
  provider.restart();
  await page.goto(`${server}/healthz`);
  await page.evaluate(() => [localStorage, sessionStorage].forEach((it) => it.clear()));
  await page.goto(`${server}/#/search?q=needle`);
  await press("Single sign-on");
  await logInAtProvider(subject);
}

/** Gives the session. @param {string} subject @returns {Promise<string>} */
async function signOn(subject, server = node.server) {
  await tryToSignOn(subject, server);
  await page.locator("#user").waitFor();
  return page.evaluate(() => localStorage.getItem("session"));
}

/** @param {RegExp} reason */
async function isRefused(reason) {
  await page.getByRole("alert").filter({ hasText: reason }).waitFor();
  assert.equal(await page.evaluate(() => localStorage.getItem("session")), null);
}

/** @param {string} token @param {string} path @param {object} [body] */
const ask = (token, path, body, server = node.server) =>
  fetch(`${server}/api/v1/${path}`, {
    method: body ? "POST" : "GET",
    headers: { authorization: `Bearer ${token}`, connection: "close" },
    body: JSON.stringify(body),
  });

/** @param {string} token @param {string} [server] */
const whoIs = async (token, server) => (await ask(token, "whoami", undefined, server)).json();

/** A second node that signs people on. @param {string[]} options */
async function startOther(...options) {
  const other = await startNode(undefined, ...options);
  provider.redirects.push(`${other.server}/`);
  return other;
}

/** @param {import("./rig.js").Node} other */
async function stopOther(other) {
  await page.goto("about:blank");
  await stopNode(other, "SIGTERM");
}

/** The sources in which a hunt finds a line, or its refusal's status. @param {string} token */
async function hunted(token, server = node.server) {
  let response = await ask(token, "search", { query: "needle" }, server);
  // A node that learns of a changed group in the middle of a request has it asked again.
  if (response.status === 503) response = await ask(token, "search", { query: "needle" }, server);
  const text = await response.text();
  return response.ok ? [...text.matchAll(/"source":"(.*?)"/g)].map((it) => it[1]).sort() : response.status;
}

test("a member signs on, comes back to the link, sees the group's sources, and is named in the audit log", async () => {
  await signOn("cleo");
  await page.getByRole("button", { name: "cleo@example.com (reader, only aws-*)" }).waitFor();
  await outcome(/Complete.*\b1 line/);
  assert.equal(new URL(page.url()).search, "");
  assert.equal(
    await page.evaluate(async () => (await fetch("api/v1/whoami")).status),
    401,
    "no cookie lets a request in",
  );
  spoor("status", "--wait");
  const record = JSON.parse(
    spoor("search", "--source", "_audit", "action=search subject=cleo", "--limit=1", "-oraw"),
  );
  assert.deepEqual([record.user, record.issuer], ["cleo@example.com", provider.issuer]);
});

test("two people with one address are two callers", async () => {
  const nameOf = async (/** @type {string} */ subject) =>
    (await (await ask(await signOn(subject), "whoami")).json()).name;
  assert.notEqual(await nameOf("cleo"), await nameOf("namesake"));
});

test("someone in no group is refused, and that is recorded", async () => {
  await tryToSignOn("sam");
  await isRefused(/sam@example.com is in no group.*staff/);
  spoor("status", "--wait");
  assert.match(String(spoor("search", "--source", "_audit", "action=failed subject=sam")), /no group/);
});

test("an ID token with a wrong issuer, audience, signature, expiry or nonce is refused", async () => {
  for (const [spoiling, reason] of [
    [{ claims: { iss: `${provider.issuer}/other` } }, /refused.*issuer/i],
    [{ claims: { aud: "another-client" } }, /refused.*audience/i],
    [{ claims: { aud: ["spoor", "another-client"], azp: "another-client" } }, /refused.*audience/i],
    [{ claims: { exp: Math.floor(Date.now() / 1000) - 60 } }, /refused.*expired/i],
    [{ claims: { nbf: Math.floor(Date.now() / 1000) + 3600 } }, /refused.*not valid yet/i],
    [{ claims: { iss: [provider.issuer, "another"] } }, /refused.*issuer/i],
    [{ claims: { iss: new URL(provider.issuer).host } }, /refused.*issuer/i],
    [{ claims: { iat: null } }, /refused.*no `?iat/i],
    [{ claims: { sub: "" } }, /refused.*no `?sub/i],
    [{ claims: { nonce: "another" } }, /refused.*another sign-on/],
    [{ key: newKey() }, /refused.*signature/i],
    [{ unsigned: true }, /refused.*signature/i],
  ]) {
    provider.spoiling = spoiling;
    await tryToSignOn("ada");
    await isRefused(reason);
  }
  // Signing again is not what spoils them. A clock may be ahead.
  provider.spoiling = { claims: { nbf: Math.floor(Date.now() / 1000) + 30 } };
  await signOn("ada");
});

test("a code is taken only in the tab that asked for it", async () => {
  await page.goto(`${node.server}/healthz`);
  await page.evaluate(() => localStorage.clear());
  provider.restart();
  const { url } = await (await ask("", "sign-on", { redirect_uri: `${node.server}/` })).json();
  await page.goto(url);
  await logInAtProvider("ada");
  await isRefused(/not begun in this tab/);
});

test("a session outlives the provider and its node, and costs the provider no request", async () => {
  const session = await signOn("cleo");
  const requests = provider.requests;
  provider.isDown = true;
  await page.goto("about:blank");
  await stopNode(node, "SIGKILL");
  await startNode(node.address, ...OPTIONS);
  assert.deepEqual(await hunted(session), ["aws-trail"]);
  assert.deepEqual(await hunted(TOKEN), ["aws-trail", "payroll"]);
  assert.equal(provider.requests, requests);
  await open("search");
  await page.locator("#user").click();
  await press("Single sign-on");
  await isRefused(/identity provider cannot be used/);
  assert.equal(await hunted(session), 401, "signing out has ended it");
});

test("a new source, a changed group and a revocation hold on another node at once", async () => {
  let session = await signOn("cleo");
  const other = await startNode();
  addSource("aws-elb", log);
  const explained = await ask(session, "explain", { query: "needle", sources: ["aws-elb"] }, other.server);
  assert.equal(explained.status, 200);
  spoor("status", "--wait");
  assert.deepEqual(await hunted(session, other.server), ["aws-elb", "aws-trail"]);
  spoor("group", "add", "cloud", "--source", "*");
  assert.equal((await ask(session, "search", { query: "*", sources: ["_audit"] })).status, 404);
  spoor("group", "add", "cloud", "--source", "payroll");
  assert.deepEqual(await hunted(session), ["payroll"]);
  spoor("group", "remove", "cloud");
  assert.equal(await hunted(session, other.server), 401);
  spoor("group", "add", "cloud", "--source", "payroll");
  assert.equal(await hunted(session, other.server), 401);
  session = await signOn("cleo");
  assert.deepEqual(await hunted(session, other.server), ["payroll"]);
  await page.goto("about:blank");
  spoor("session", "revoke", "cleo@example.com");
  await stopNode(node, "SIGKILL");
  await startNode(node.address, ...OPTIONS);
  assert.deepEqual([await hunted(session, other.server), await hunted(session)], [401, 401]);
  await stopNode(other, "SIGTERM");
});

test("a client's secret is sent as the provider takes it", async () => {
  process.env.SPOOR_OIDC_CLIENT_SECRET = CLIENT_SECRET;
  const other = await startOther(...OPTIONS.with(3, "confidential"));
  delete process.env.SPOOR_OIDC_CLIENT_SECRET;
  for (provider.secretIn of ["body", "header"]) await signOn("cleo", other.server);
  await stopOther(other);
});

test("a session expires, which breaks off its feed", async () => {
  // The feed's own answer shows whether the session was still there, so a slow machine only gets a longer one.
  for (let seconds = 3; ; seconds *= 3) {
    const other = await startOther(...OPTIONS, `--session-length=${seconds}s`);
    provider.fillsTokens = true;
    const finished = page.waitForResponse(/sign-on\/finish/, { timeout: 0 });
    await tryToSignOn("mixed", other.server);
    const { token } = await (await finished).json();
    const headers = { authorization: `Bearer ${token}` };
    const feed = await fetch(`${node.server}/api/v1/alerts?follow=true`, { headers });
    if (feed.ok) {
      await assert.rejects(feed.text());
      assert.equal(await hunted(token), 401);
      await page.getByText("Your session has ended.").waitFor();
      assert.doesNotMatch(String(spoor("session", "list")), /mixed/);
    } else assert.equal(feed.status, 401);
    await stopOther(other);
    if (feed.ok) break;
  }
});

test("with Google's claims, a domain and a verified address give rights, and an unverified address gives none", async () => {
  spoor("group", "add", "example.org");
  spoor("group", "add", "gail@example.org", "--role", "admin");
  const other = await startOther(...OPTIONS, "--oidc-groups-claim=hd,email");
  for (provider.fillsTokens of [true, false]) {
    assert.equal((await whoIs(await signOn("gail", other.server))).role, "admin");
    await tryToSignOn("impostor", other.server);
    await isRefused(/gail@example.org#\w+ is in no group.*none/);
  }
  assert.equal((await whoIs(await signOn("gus", other.server))).role, "reader");
  await stopOther(other);
});

test("a leaver is revoked by any of Entra's names", async () => {
  provider.fillsTokens = true;
  for (const name of ["eve.leaver@example.com", "EL@corp.example.com", "0b1d-42"]) {
    const session = await signOn("entra");
    spoor("session", "revoke", name);
    assert.equal(await hunted(session), 401, name);
  }
});

test("an author of some sources has only a reader's rights on the others", async () => {
  spoor("group", "add", "cloud", "--role", "author", "--source", "aws-*");
  spoor("group", "add", "auditors", "--source", "payroll");
  const session = await signOn("mixed");
  const text = "id: needle\nquery: needle\n";
  const saved = (/** @type {string} */ text) => ask(session, "rules", { files: [{ name: "a.yml", text }] });
  const tried = async (/** @type {string} */ source) =>
    (await ask(session, "rule-tests", { text, sample: "needle", source })).status;
  assert.equal((await whoIs(session)).role, "reader");
  assert.ok((await hunted(session)).includes("payroll"));
  assert.deepEqual([await tried("aws-trail"), await tried("payroll")], [200, 404]);
  spoor("group", "add", "auditors");
  assert.deepEqual([await tried("aws-trail"), await tried("payroll")], [200, 404]);
  assert.equal((await saved(text)).status, 403);
  // Nor does a right to read the audit log let an author of all else make rules on it.
  spoor("group", "add", "cloud", "--role", "author");
  spoor("group", "add", "auditors", "--source", "_audit");
  spoor("status", "--wait");
  assert.equal((await ask(session, "search", { query: "needle", sources: ["_audit"] })).status, 200);
  assert.equal((await saved(`${text}sources: [_audit]\n`)).status, 403);
});

test("an analyst of some sources cannot change the alerts of those that they only read", async () => {
  spoor("group", "add", "cloud", "--role", "analyst", "--source", "aws-*");
  spoor("group", "add", "auditors", "--source", "payroll");
  addRules("id: wire\nquery: wire");
  for (const source of ["aws-trail", "payroll"]) land(source, { "wire.log": "2026-03-01T10:00:00Z wire\n" });
  const session = await signOn("mixed");
  const listed = async () =>
    (await (await ask(session, "alerts?rule=wire")).text())
      .trim()
      .split("\n")
      .map((it) => JSON.parse(it));
  const change = { status: "closed", reason: "benign" };
  const [own, other] = await listed();
  for (const ids of [[other.id], [own.id, other.id]])
    assert.equal((await ask(session, "triage", { ids, change })).status, 404);
  assert.deepEqual(await (await ask(session, "triage", { filter: { rule: "wire" }, change })).json(), {
    changed: 1,
  });
  assert.deepEqual(
    (await listed()).map((it) => `${it.source} ${it.status}`),
    ["aws-trail closed", "payroll open"],
  );
  await open("alerts", { id: own.id });
  await press("Reopen");
  await page.getByText("mia@example.com reopened it").waitFor();
  spoor("rule", "remove", "wire");
});

test("a token's pattern covers its sources in searches, alerts and the status, and no others", async () => {
  const token = String(spoor("token", "create", "trails", "--source", "aws-t*")).trim();
  addRules("id: pin\nquery: pin\n");
  for (const source of ["aws-trail", "payroll"]) land(source, { "pin.log": "2026-03-01T10:00:00Z pin\n" });
  for (const [path, body] of [
    ["search", { query: "pin", sources: ["aws-trail"] }],
    ["search", { query: "pin" }],
    ["alerts"],
    ["status"],
  ]) {
    const text = await (await ask(token, path, body)).text();
    assert.ok(text.includes('"aws-trail"') && !text.includes("payroll"), text);
  }
  assert.equal((await ask(token, "search", { query: "pin", sources: ["payroll"] })).status, 404);
});

test("a group loses the name of a removed source when that is given to another", async () => {
  addSource("old", log);
  spoor("group", "add", "cloud", "--source", "old", "--source", "payroll");
  spoor("group", "add", "auditors", "--source", "old");
  const session = await signOn("mixed");
  spoor("source", "remove", "old", "--yes");
  rmSync(join(folder, "old"), { recursive: true });
  addSource("old", { "b.log": "2026-03-01T10:00:00Z needle of another team\n" });
  spoor("status", "--wait");
  assert.deepEqual(await hunted(session), ["payroll"]);
  assert.match(String(spoor("group", "list", "-ojsonl")), /"auditors".*"revoked_at":"20/);
});

test("after a sign-out, someone else can sign on, and Back shows nothing of the first", async () => {
  await signOn("ada");
  await page.evaluate(() => (location.hash = "#/search?q=of-the-admin"));
  await outcome(/\b0 lines/);
  await page.getByRole("link", { name: "Rules", exact: true }).click();
  await page.locator("#user").click();
  await page.getByRole("button", { name: "Single sign-on" }).waitFor();
  await screenshot("sign-on form");
  const browser = await page.context().newCDPSession(page);
  const { entries } = await browser.send("Page.getNavigationHistory");
  await press("Sign on as someone else");
  await logInAtProvider("cleo");
  await page.getByRole("button", { name: "cleo@example.com" }).waitFor();
  const arrived = page.waitForEvent("load");
  await browser.send("Page.navigateToHistoryEntry", {
    entryId: entries.findLast((it) => it.url.includes("of-the-admin")).id,
  });
  await arrived;
  assert.equal(await page.getByLabel("Query").inputValue(), "");
});

test("spoor login needs only the page's registration, and keeps a session that spoor logout ends", async () => {
  provider.restart();
  const env = { XDG_STATE_HOME: join(folder, "state"), SPOOR_SERVER: node.server, SPOOR_TOKEN: "" };
  const run = (/** @type {string[]} */ ...args) =>
    String(execFileSync(PROGRAM, args, { env, stdio: "pipe" }));
  const login = spawn(PROGRAM, ["login"], { env });
  const exited = once(login, "exit");
  try {
    await page.goto((await once(createInterface(login.stderr), "line"))[0].match(/http\S+/)[0]);
    await logInAtProvider("ada");
    const code = await page.getByLabel("Code").inputValue();
    const elsewhere = { code, verifier: "0".repeat(64), redirect_uri: `${node.server}/` };
    assert.equal((await ask("", "sign-on/finish", elsewhere)).status, 403, "the code alone is of no use");
    login.stdin.write(`${code}\n`);
  } finally {
    login.stdin.end();
  }
  assert.equal((await exited)[0], 0);
  assert.match(run("whoami"), /ada@example.com.*admin/);
  const sessions = join(folder, "state/spoor/sessions");
  assert.equal(statSync(join(sessions, readdirSync(sessions)[0])).mode & 0o777, 0o600);
  const count = () => String(spoor("session", "list", "-ojsonl")).split("\n").length;
  const before = count();
  run("logout");
  assert.equal(count(), before - 1);
  assert.throws(() => run("whoami"), /spoor login/);
});

test("a restore ends every session, and revokes the groups that are not chosen", async () => {
  const session = await signOn("ada");
  spoor("backup", join(folder, "backup"));
  await page.goto("about:blank");
  await stopNode(node, "SIGKILL");
  rmSync(join(folder, "index"), { recursive: true });
  assert.match(
    String(
      spoor(
        "restore",
        join(folder, "backup"),
        "--index",
        join(folder, "index"),
        "--keep-group=Security Leads",
      ),
    ),
    /will be revoked.*cloud[^]*will give rights[^]*Security Leads/,
  );
  await startNode(node.address, ...OPTIONS);
  assert.equal(await hunted(session), 401);
  await signOn("ada");
  await tryToSignOn("cleo");
  await isRefused(/no group/);
  assert.match(String(spoor("group", "list", "-ojsonl")), /"cloud".*"aws-\*".*"revoked_at":"20/);
  spoor("group", "add", "cloud");
  await signOn("cleo");
});
