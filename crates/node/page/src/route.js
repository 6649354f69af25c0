// A view's whole state is in the address, so that every view can be linked to.

/** @typedef {(main: HTMLElement, params: URLSearchParams, signal: AbortSignal) => void} View */

/** @param {string} view @param {Record<string, string | undefined>} [state] */
export function link(view, state = {}) {
  const given = /** @type {string[][]} */ (Object.entries(state).filter(([, value]) => value));
  return `#/${view}${given.length ? "?" : ""}${new URLSearchParams(given)}`;
}

/** Shows the view, afresh if it is the current one. @param {string} view @param {Record<string, string | undefined>} [state] */
export function go(view, state) {
  const address = link(view, state);
  if (address !== location.hash) history.pushState(null, "", address);
  dispatchEvent(new Event("hashchange"));
}
