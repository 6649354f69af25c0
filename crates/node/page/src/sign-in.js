// Signing in, with a token or through the identity provider, and out again.

import { call, credential } from "./api.js";
import { button, fill, h } from "./dom.js";

const ownAddress = () => location.origin + location.pathname;

/** @param {HTMLElement} main @param {string} [failure] of a sign-on */
export function askToSignIn(main, failure) {
  const lapse = sessionStorage.getItem("token")
    ? "That token is unknown or revoked, or has expired."
    : "Your session has ended.";
  const problem = h("span", { className: "bad", role: "alert" }, failure ?? (credential() && lapse));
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
    location.reload();
  };
  fill(main, form);
  token.focus();
  const begin = () => goToProvider().catch((error) => fill(problem, error.message));
  call("sign-on").then(
    ({ offered }) => {
      if (!offered) return;
      invitation.before(button("Single sign-on", begin, "primary"));
      fill(invitation, "Or use a token.");
      submit.className = "";
    },
    () => {},
  );
}

async function goToProvider() {
  const { url, state, verifier } = await call("sign-on", {
    body: { flow: "code", redirect_uri: ownAddress() },
  });
  sessionStorage.setItem("sign-on", JSON.stringify({ state, verifier, view: location.hash }));
  location.assign(url);
}

/** If the provider has just sent the browser back, trades its code for a session and returns to the view that was asked for. */
export async function finishSignOn() {
  const answer = new URLSearchParams(location.search);
  if (!answer.has("state")) return;
  const begun = JSON.parse(sessionStorage.getItem("sign-on") ?? "{}");
  sessionStorage.removeItem("sign-on");
  history.replaceState(null, "", ownAddress() + (begun.view ?? ""));
  // Otherwise a link from another site could sign this browser on as someone else.
  if (answer.get("state") !== begun.state) throw new Error("That sign-on was not begun in this tab.");
  const code = answer.get("code");
  if (!code)
    throw new Error(`The provider refused: ${answer.get("error_description") ?? answer.get("error")}`);
  const body = { flow: "code", code, verifier: begun.verifier, redirect_uri: ownAddress() };
  localStorage.setItem("session", (await call("sign-on/finish", { body })).token);
  sessionStorage.removeItem("token");
}

export async function signOut() {
  sessionStorage.removeItem("token");
  // If the node is out of reach, the browser still forgets the session.
  if (credential()) await call("session", { method: "DELETE" }).catch(() => {});
  localStorage.removeItem("session");
  location.reload();
}
