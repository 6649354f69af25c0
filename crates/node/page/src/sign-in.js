// Signing in, with a token or through the identity provider, and out again.

import { call, credential } from "./api.js";
import { button, fill, h } from "./dom.js";
import { drafts } from "./rule-drafts.js";

const SIGN_OUT_PATIENCE_MS = 10_000;
const ownAddress = () => location.origin + location.pathname;

/** @param {HTMLElement} main @param {string} [failure] of a sign-on */
export function askToSignIn(main, failure) {
  const lapse = sessionStorage.getItem("token")
    ? "That token is unknown or revoked."
    : "Your session has ended.";
  const problem = h("span", { className: "bad", role: "alert" }, failure ?? (credential() && lapse));
  const lost =
    "The rule text that was not saved is kept for that token alone, since another may have other rights.";
  if (sessionStorage.getItem("token") && drafts().size) problem.append(` ${lost}`);
  const token = h("input", {
    type: "password",
    required: true,
    pattern: "[ -~]+",
    ariaLabel: "Token",
    placeholder: "Token",
  });
  const [invitation, submit] = [
    h("span", {}, "This cluster needs a token."),
    h("button", "primary", "Sign in"),
  ];
  const form = h("form", "sign-in", problem, invitation, token, submit);
  form.onsubmit = (event) => {
    event.preventDefault();
    sessionStorage.setItem("token", token.value.trim());
    // The address that asked for the token is still wanted.
    const signedIn = String(Date.now());
    sessionStorage.setItem("sign-in", signedIn);
    history.replaceState({ ...history.state, signedIn }, "");
    location.reload();
  };
  fill(main, form);
  token.focus();
  const begin = (/** @type {boolean} */ asSomeoneElse) => () =>
    goToProvider(asSomeoneElse).catch((error) => fill(problem, error.message));
  call("sign-on").then(
    ({ offered }) => {
      if (!offered) return;
      invitation.before(
        button("Single sign-on", begin(false), "primary"),
        button("Sign on as someone else", begin(true)),
      );
      fill(invitation, "Or use a token.");
      submit.className = "";
    },
    () => {},
  );
}

/** @param {boolean} asSomeoneElse */
async function goToProvider(asSomeoneElse) {
  const { url, state, verifier } = await call("sign-on", {
    body: { redirect_uri: ownAddress(), as_someone_else: asSomeoneElse },
  });
  sessionStorage.setItem("sign-on", JSON.stringify({ state, verifier, view: location.hash }));
  location.assign(url);
}

/** @param {HTMLElement} main @param {string} code */
function showToTerminal(main, code) {
  const box = h("input", { readOnly: true, value: code, ariaLabel: "Code" });
  const warning =
    "If you did not just run it yourself, close this tab. Whoever gets this code signs on as you.";
  fill(main, h("div", "sign-in", "Paste this code where spoor login asks for it.", box, h("b", {}, warning)));
  box.focus();
  box.select();
}

/**
 * If the provider has just sent the browser back, trades its code for a session and returns to the view that was asked for.
 * False if the code is a terminal's, and is shown in place of any view.
 * @param {HTMLElement} main
 */
export async function finishSignOn(main) {
  const answer = new URLSearchParams(location.search);
  const [state, code] = [answer.get("state"), answer.get("code")];
  if (state === null) return true;
  const begun = JSON.parse(sessionStorage.getItem("sign-on") ?? "{}");
  sessionStorage.removeItem("sign-on");
  history.replaceState(null, "", ownAddress() + (begun.view ?? ""));
  const isForTerminal = state.startsWith("terminal-");
  // Otherwise a link from another site could sign this browser on as someone else.
  if (state !== begun.state && !isForTerminal) throw new Error("That sign-on was not begun in this tab.");
  if (!code)
    throw new Error(`The provider refused: ${answer.get("error_description") ?? answer.get("error")}`);
  if (isForTerminal) {
    showToTerminal(main, code);
    return false;
  }
  const body = { code, verifier: begun.verifier, redirect_uri: ownAddress() };
  const { token, id } = await call("sign-on/finish", { body });
  localStorage.setItem("session", token);
  localStorage.setItem("person", id);
  for (const key of ["token", "sign-in"]) sessionStorage.removeItem(key);
  return true;
}

export async function signOut() {
  sessionStorage.clear();
  // If the node is out of reach, the browser still forgets the session.
  const signal = AbortSignal.timeout(SIGN_OUT_PATIENCE_MS);
  if (credential()) await call("session", { method: "DELETE", signal }).catch(() => {});
  for (const key of ["session", "person"]) localStorage.removeItem(key);
  history.replaceState(null, "", location.pathname);
  location.reload();
}
