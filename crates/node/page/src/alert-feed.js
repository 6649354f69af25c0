// The first alerts of an order and a filter, out of all that were recorded, kept up to date.
// The node lists alerts only in the order recorded, so every one is read, and the first few thousand are kept.

import { lines } from "./api.js";

const ALERTS_PER_READ = 5000;
/** Reading past so many alerts is cheaper than another request. */
const SKIPPED_MAX = 200;
const PATIENCE_MS = 7000;

/**
 * @typedef {{wants: (alert: any) => boolean, compare: (a: any, b: any) => number}} Choice
 * @typedef {{alert: any, place: number, previous?: string}} Entry `place` counts in the order recorded, and
 *   `previous` is the cursor of the alert recorded before
 */

export class AlertFeed {
  /** Whether every alert has been read. */
  isWhole = false;
  /** How many of those read are wanted. */
  total = 0;
  /** @type {Entry[]} */
  #kept = [];
  #hasDropped = false;
  /** @type {Entry | undefined} */
  #newest;
  /** @type {Entry | undefined} */
  #oldest;
  #list;
  #choice;
  #room;

  /** @param {import("./recent-alerts.js").Lister} list @param {Choice} choice @param {number} shownMax */
  constructor(list, choice, shownMax) {
    this.#list = list;
    this.#choice = choice;
    this.#room = shownMax + ALERTS_PER_READ;
  }

  /** Fails if it needs alerts that were not kept, which takes a new feed. @param {Choice} choice @param {number} shownMax */
  choose(choice, shownMax) {
    if (this.#hasDropped) return choice === this.#choice && shownMax <= this.#room;
    this.#choice = choice;
    this.#room = Math.max(this.#room, shownMax);
    this.total = this.#kept.filter(({ alert }) => choice.wants(alert)).length;
    return true;
  }

  /** @param {number} most */
  first(most) {
    return this.#first(most).map(({ alert }) => alert);
  }

  /** Reads what was recorded since, and some more of what was recorded before. It can go on after a failure. */
  async read() {
    if (this.#newest || this.isWhole) {
      for await (const alert of this.#list({ cursor: this.#newest?.alert.cursor })) {
        this.#newest = { alert, place: (this.#newest?.place ?? 0) + 1, previous: this.#newest?.alert.cursor };
        this.#add(this.#newest);
      }
    }
    if (this.isWhole) return;
    let read = 0;
    const cursor = this.#oldest?.alert.cursor;
    for await (const alert of this.#list({ cursor, newest_first: true, limit: ALERTS_PER_READ })) {
      if (this.#oldest) this.#oldest.previous = alert.cursor;
      this.#oldest = { alert, place: (this.#oldest?.place ?? 0) - 1 };
      this.#newest ??= this.#oldest;
      this.#add(this.#oldest);
      read += 1;
    }
    this.isWhole = read < ALERTS_PER_READ;
  }

  /** Of the first alerts, once the feed is whole. @param {number} most */
  async readDeliveries(most) {
    const entries = this.#first(most).sort((a, b) => a.place - b.place);
    const alerts = new Map(entries.map(({ alert }) => [alert.id, alert]));
    let [first] = entries;
    for (const [index, { place }] of entries.entries()) {
      const next = entries[index + 1];
      if (next && next.place - place <= SKIPPED_MAX) continue;
      for await (const now of this.#list({ cursor: first.previous, limit: place - first.place + 1 })) {
        const { delivery, former_delivery, unrouted, status, reason, assignee } = now;
        Object.assign(alerts.get(now.id) ?? {}, {
          delivery,
          former_delivery,
          unrouted,
          status,
          reason,
          assignee,
        });
      }
      first = next;
    }
  }

  /** @param {number} most */
  #first(most) {
    const { wants, compare } = this.#choice;
    // Once any was dropped, only wanted ones are kept.
    const wanted = this.#hasDropped ? this.#kept : this.#kept.filter(({ alert }) => wants(alert));
    return wanted.sort((a, b) => compare(a.alert, b.alert) || b.place - a.place).slice(0, most);
  }

  /** @param {Entry} entry */
  #add(entry) {
    const isWanted = this.#choice.wants(entry.alert);
    this.total += Number(isWanted);
    if (isWanted || !this.#hasDropped) this.#kept.push(entry);
    if (this.#kept.length <= this.#room + ALERTS_PER_READ / 5) return;
    this.#kept = this.#first(this.#room);
    this.#hasDropped = true;
  }
}

/** @param {Record<string, string>} filter for the node @param {AbortSignal} signal @returns {import("./recent-alerts.js").Lister} */
export function lister(filter, signal) {
  let patience = PATIENCE_MS;
  return async function* (part) {
    const given = Object.entries({ ...filter, ...part, no_wait: true }).filter(
      ([, value]) => value !== undefined,
    );
    const path = `alerts?${new URLSearchParams(given.map(([name, value]) => [name, String(value)]))}`;
    try {
      yield* lines(path, { signal, patience });
    } catch (error) {
      // A narrow filter may rightly keep the node looking for long.
      if (/** @type {Error} */ (error).name === "TimeoutError") patience *= 2;
      throw error;
    }
  };
}
