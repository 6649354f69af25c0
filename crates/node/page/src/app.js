// The frame around the views: routing, signing in, lag, theme and keys.

import { alertsView } from "./alerts.js";
import { call } from "./api.js";
import { fill, h } from "./dom.js";
import { duration } from "./format.js";
import { healthView, LAG_SECONDS_WORRYING } from "./health.js";
import { rulesView } from "./rules.js";
import { searchView } from "./search.js";

const LAG_REFRESH_MS = 5000;
/** @type {Map<string, import("./route.js").View>} */
const VIEWS = new Map(
  Object.entries({ search: searchView, alerts: alertsView, rules: rulesView, health: healthView }),
);

/** @param {string} selector */
const find = (selector) => /** @type {HTMLElement} */ (document.querySelector(selector));
let leaving = new AbortController();

function show() {
  leaving.abort();
  leaving = new AbortController();
  const [, name = "search", query = ""] = location.hash.match(/^#\/(\w+)\??(.*)$/) ?? [];
  for (const tab of document.querySelectorAll("nav a")) {
    tab.ariaCurrent = tab.getAttribute("href") === `#/${name}` ? "page" : null;
  }
  (VIEWS.get(name) ?? searchView)(find("main"), new URLSearchParams(query), leaving.signal);
}

function signIn() {
  if (document.querySelector(".sign-in")) return;
  leaving.abort();
  const refused = sessionStorage.getItem("token") && h("span", "bad", "That token is unknown or revoked.");
  const token = h("input", {
    type: "password",
    required: true,
    pattern: "[ -~]+",
    ariaLabel: "Token",
    placeholder: "Token",
  });
  const form = h(
    "form",
    "sign-in",
    "This cluster needs a token.",
    refused,
    token,
    h("button", "primary", "Sign in"),
  );
  form.onsubmit = (event) => {
    event.preventDefault();
    sessionStorage.setItem("token", token.value.trim());
    location.reload();
  };
  fill(find("main"), form);
  token.focus();
}

async function showLag() {
  const status = document.hidden ? undefined : await call("status").catch(() => null);
  if (status !== undefined) {
    const failed = status?.files_failed ? `, failed files: ${status.files_failed}` : "";
    fill(find("#lag"), status ? `lag ${duration(status.lag_seconds)}${failed}` : "lag unknown");
    find("#lag").className =
      status?.current && !failed && status.lag_seconds < LAG_SECONDS_WORRYING ? "quiet" : "bad";
  }
  setTimeout(showLag, LAG_REFRESH_MS);
}

async function showUser() {
  const { name, role } = await call("whoami");
  Object.assign(find("#user"), { textContent: `${name} (${role})`, hidden: false });
  find("#user").onclick = () => {
    sessionStorage.removeItem("token");
    location.reload();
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
addEventListener("unauthorized", signIn);
addEventListener("keydown", onKey);
find("#theme").onclick = toggleTheme;
applyTheme();
show();
showLag();
if (sessionStorage.getItem("token")) showUser().catch(() => {});
