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
  addSource,
  folder,
  node,
  open,
  otherServers,
  outcome,
  page,
  press,
  PROGRAM,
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
  Object.assign(provider, { isDown: false, spoiling: undefined, fillsTokens: false });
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
  await page.goto(`${server}/#/search?q=needle`);
  await page.evaluate(() => [localStorage, sessionStorage].forEach((it) => it.clear()));
  await page.reload();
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
    [{ claims: { exp: Math.floor(Date.now() / 1000) - 1 } }, /refused.*expired/i],
    [{ claims: { nonce: "another" } }, /refused.*another sign-on/],
    [{ key: newKey() }, /refused.*signature/i],
    [{ unsigned: true }, /refused.*signature/i],
  ]) {
    provider.spoiling = spoiling;
    await tryToSignOn("ada");
    await isRefused(reason);
  }
  // Signing again is not what spoils them.
  provider.spoiling = {};
  await signOn("ada");
});

test("a code is taken only in the tab that asked for it", async () => {
  await open("search");
  await page.evaluate(() => localStorage.clear());
  provider.restart();
  const { url } = await (await ask("", "sign-on", { flow: "code", redirect_uri: `${node.server}/` })).json();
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
  const [session, other] = [await signOn("cleo"), await startNode()];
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
  assert.deepEqual(await hunted(session, other.server), ["payroll"]);
  spoor("session", "revoke", "cleo@example.com");
  assert.equal(await hunted(session, other.server), 401);
  await stopNode(other, "SIGTERM");
});

test("a client with a secret gets a session that expires, which breaks off its feed", async () => {
  process.env.SPOOR_OIDC_CLIENT_SECRET = CLIENT_SECRET;
  const other = await startNode(undefined, ...OPTIONS.with(3, "confidential"), "--session-length=10s");
  delete process.env.SPOOR_OIDC_CLIENT_SECRET;
  provider.redirects.push(`${other.server}/`);
  provider.fillsTokens = true;
  const session = await signOn("namesake", other.server);
  const feed = await fetch(`${node.server}/api/v1/alerts?follow=true`, {
    headers: { authorization: `Bearer ${session}` },
  });
  assert.equal(feed.status, 200);
  await assert.rejects(feed.text());
  assert.equal(await hunted(session), 401);
  await page.getByText("Your session has ended.").waitFor();
  assert.doesNotMatch(String(spoor("session", "list")), /namesake/);
  await stopNode(other, "SIGTERM");
});

test("spoor login waits for the browser, and keeps a session that spoor logout ends", async () => {
  provider.restart();
  const env = { XDG_STATE_HOME: join(folder, "state"), SPOOR_SERVER: node.server };
  const run = (/** @type {string[]} */ ...args) =>
    String(execFileSync(PROGRAM, args, { env, stdio: "pipe" }));
  const { device_code } = await (await ask("", "sign-on", { flow: "device" })).json();
  const waiting = await ask("", "sign-on/finish", { flow: "device", device_code, interval: 5 });
  assert.deepEqual(await waiting.json(), { interval: 5 });

  const login = spawn(PROGRAM, ["login"], { env });
  const exited = once(login, "exit");
  await page.goto((await once(createInterface(login.stderr), "line"))[0].match(/http\S+/)[0]);
  await press("Continue");
  await logInAtProvider("ada");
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

test("a restore ends every session, and keeps the groups that are not revoked", async () => {
  const session = await signOn("ada");
  spoor("backup", join(folder, "backup"));
  await page.goto("about:blank");
  await stopNode(node, "SIGKILL");
  rmSync(join(folder, "index"), { recursive: true });
  assert.match(
    String(spoor("restore", join(folder, "backup"), "--index", join(folder, "index"), "--revoke=cloud")),
    /Security Leads/,
  );
  await startNode(node.address, ...OPTIONS);
  assert.equal(await hunted(session), 401);
  await signOn("ada");
  await tryToSignOn("cleo");
  await isRefused(/no group/);
  spoor("group", "add", "cloud");
  await signOn("cleo");
});
