// The alerts that were recorded last. That is the node's own order, so only those that are shown are read.

/** @typedef {(part: Record<string, unknown>) => AsyncGenerator<any>} Lister */

export class RecentAlerts {
  /** Whether all that is to be shown has been read. */
  isWhole = false;
  /** One more than is shown, if there are more. */
  total = 0;
  /** @type {any[]} */
  #alerts = [];
  #shownMax;
  #list;

  /** @param {Lister} list @param {number} shownMax */
  constructor(list, shownMax) {
    this.#list = list;
    this.#shownMax = shownMax;
  }

  /** @param {number} most */
  first(most) {
    return this.#alerts.slice(0, most);
  }

  /** Reading them afresh also tells how far their delivery has come. */
  async read() {
    const alerts = [];
    for await (const alert of this.#list({ newest_first: true, limit: this.#shownMax + 1 }))
      alerts.push(alert);
    [this.#alerts, this.total, this.isWhole] = [alerts, alerts.length, true];
  }
}
