// The frame around the views: routing, signing in, lag, theme and keys.

import { alertsView } from "./alerts.js";
import { call, credential, owner } from "./api.js";
import { destinationsView } from "./destinations.js";
import { fill, h, update } from "./dom.js";
import { LAG_SECONDS_WORRYING } from "./faults.js";
import { lag, time } from "./format.js";
import { healthView } from "./health.js";
import { listsView } from "./lists.js";
import { drafts } from "./rule-drafts.js";
import { rulesView } from "./rules.js";
import { searchView } from "./search.js";
import { askToSignIn, finishSignOn, signOut } from "./sign-in.js";
import { keepAsking, persistently, watchStatus } from "./status.js";

const OTHER_NODES_MAX = 3;
/** @type {Map<string, import("./route.js").View>} */
const VIEWS = new Map(
  Object.entries({
    search: searchView,
    alerts: alertsView,
    rules: rulesView,
    lists: listsView,
    destinations: destinationsView,
    health: healthView,
  }),
);

/** @param {string} selector */
const find = (selector) => /** @type {HTMLElement} */ (document.querySelector(selector));
let leaving = new AbortController();
let shownHash = "";

function show() {
  // A tab's history outlasts a sign-out, so each entry says under which sign-in it was shown.
  const signedIn = owner();
  if (history.state?.signedIn && history.state.signedIn !== signedIn)
    history.replaceState(null, "", location.pathname);
  history.replaceState({ ...history.state, signedIn }, "");
  shownHash = location.hash;
  leaving.abort();
  leaving = new AbortController();
  const [, name = "search", query = ""] = location.hash.match(/^#\/(\w+)\??(.*)$/) ?? [];
  for (const tab of document.querySelectorAll("nav a")) {
    tab.ariaCurrent = tab.getAttribute("href") === `#/${name}` ? "page" : null;
  }
  (VIEWS.get(name) ?? searchView)(find("main"), new URLSearchParams(query), leaving.signal);
}

/** @param {string} [failure] of a sign-on */
function signIn(failure) {
  if (document.querySelector(".sign-in")) return;
  leaving.abort();
  askToSignIn(find("main"), failure);
}

/** @param {import("./status.js").Report} report */
function showLag({ status, silence, refusal }) {
  const isKnown = status && !silence && !refusal && status.lag_seconds !== null;
  const cut = (status?.sources ?? []).reduce(
    (/** @type {number} */ sum, /** @type {any} */ it) => sum + it.files_cut_short,
    0,
  );
  const failed =
    (status?.files_failed ? `, failed files: ${status.files_failed}` : "") +
    (cut ? `, files cut short: ${cut}` : "");
  const late = (status?.destinations ?? []).filter(
    (/** @type {any} */ it) => it.backlog_seconds >= LAG_SECONDS_WORRYING,
  );
  const waiting = late.length
    ? `, alerts wait for ${late.map((/** @type {any} */ it) => it.name).join(", ")}`
    : "";
  fill(find("#lag"), `lag ${lag(isKnown ? status.lag_seconds : null)}${failed}${waiting}`);
  const isWell =
    isKnown && status.current && !failed && !waiting && status.lag_seconds < LAG_SECONDS_WORRYING;
  find("#lag").className = isWell ? "quiet" : "bad";
}

/** @param {import("./status.js").Report} report */
function showSilence({ status, heard, silence }) {
  find("#silence").hidden = !silence;
  if (!silence) return;
  const others = (status?.nodes ?? [])
    .filter((/** @type {any} */ node) => node.address !== location.host)
    .slice(0, OTHER_NODES_MAX)
    .map((/** @type {any} */ { address }) =>
      h("a", { href: `${location.protocol}//${address}/${location.hash}` }, address),
    );
  update(
    find("#silence"),
    h(
      "b",
      {},
      silence === "hung" ? "This page's node is hung or out of reach." : "This page's node is gone.",
    ),
    `It last answered at ${time(heard).slice(11, 19)} UTC, so what is shown may be out of date. The page keeps trying.`,
    others.length > 0 && h("span", "values", "Other nodes:", ...others),
  );
}

async function showUser() {
  const {
    name,
    person,
    role,
    sources,
    groups = [],
  } = await persistently(() => call("whoami"), new AbortController().signal);
  document.body.dataset.role = role;
  // The role is the one on all their sources, and a group may give more on some.
  document.body.dataset.triages = String([{ role }, ...groups].some((it) => it.role !== "reader"));
  const limit = sources ? `, only ${sources.join(", ")}` : "";
  Object.assign(find("#user"), {
    textContent: `${person?.name ?? name} (${role}${limit})`,
    title: "Sign out",
    hidden: false,
  });
  find("#user").onclick = () => {
    if (drafts().size && !confirm("Sign out, and lose the rule text that is not saved?")) return;
    signOut();
  };
}

function toggleTheme() {
  const chosen = localStorage.getItem("theme");
  const dark = chosen ? chosen === "dark" : matchMedia("(prefers-color-scheme: dark)").matches;
  localStorage.setItem("theme", dark ? "light" : "dark");
  applyTheme();
}

function applyTheme() {
  document.documentElement.style.colorScheme = localStorage.getItem("theme") ?? "";
}

/** @param {KeyboardEvent} event */
function onKey(event) {
  const target = /** @type {HTMLElement} */ (event.target);
  if (target.matches("input, textarea, select") || event.ctrlKey || event.metaKey || event.altKey) return;
  const rows = /** @type {HTMLElement[]} */ ([...document.querySelectorAll(".row > summary")]);
  const at = rows.findIndex((summary) => summary.parentElement?.contains(target));
  /** @type {Record<string, HTMLElement | undefined>} */
  const next = { "/": find("main textarea, main input"), j: rows[at + 1], k: rows[at - 1] };
  if (!next[event.key]) return;
  event.preventDefault();
  next[event.key]?.focus();
}

addEventListener("hashchange", show);
// Two long texts have one address, so going from one to the other changes no hash.
addEventListener("popstate", () => location.hash === shownHash && show());
addEventListener("unauthorized", () => signIn());
// Another tab has signed out, or signed on as someone else.
addEventListener(
  "storage",
  ({ key }) => key === "person" && !sessionStorage.getItem("token") && location.reload(),
);
addEventListener("keydown", onKey);
find("#theme").onclick = toggleTheme;
applyTheme();
finishSignOn(find("main"))
  .then(
    (isViewWanted) => isViewWanted && show(),
    (error) => signIn(error.message),
  )
  .finally(() => {
    watchStatus(showLag);
    watchStatus(showSilence);
    keepAsking();
    if (credential()) showUser().catch(() => {});
  });
