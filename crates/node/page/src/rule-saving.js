// Saves an edited rule, without losing another's edit, doubling the rule or silencing others unasked.

import { call, list, Refusal } from "./api.js";

/** @typedef {{ids: string[], silenced: string[], unsilenced: string[], doubled: string[][], unmapped?: string[]}} Plan */
/** @typedef {{id: string, version: number, text: string, origin?: string}} Saved */

/** @param {string[]} texts @param {string[]} [remove] @returns {Promise<Plan>} */
export const planOf = (texts, remove) => call("rule-plans", { body: { texts, remove } });

/** @param {unknown} error */
function ifRefused(error) {
  if (error instanceof Refusal && error.status < 500) return null;
  throw error;
}

/** @param {string} id @param {AbortSignal} [signal] @returns {Promise<Saved>} */
export const readRule = (id, signal) => call(`rules/${encodeURIComponent(id)}`, { signal });

/** @param {any} outcome */
export const isSaved = ({ reason, status }) => !reason && status !== "removed";

/** @param {string[]} ids */
export const silencing = (ids) =>
  `As the input of a correlation, ${ids.join(", ")} raises no alerts of its own. To keep them, add \`generate: true\` to the correlation.`;

/** @param {string[]} ids */
export const unsilencing = (ids) =>
  `${ids.join(", ")} only feeds a correlation now, and would then raise an alert for every match.`;

/** No request here can be cancelled, since the user has asked for the change. */
export class RuleSaving {
  /** The saved rules that the text was made from, by ID. @type {Map<string, Saved>} */
  edited = new Map();

  /**
   * Gives the text as it was saved, what became of each rule, and the rules that someone else has changed or removed.
   * @param {string} typed
   */
  async save(typed) {
    const { text, plan: ofText } = await this.#keepingId(typed);
    const left = [...this.edited.keys()].filter((id) => !ofText.ids.includes(id));
    const others = ofText.ids.filter((id) => !this.edited.has(id));
    // With none of its rules kept the text is another, and says nothing of them.
    const remove = left.length < this.edited.size ? left : [];
    const plan = remove.length ? await planOf([text], remove) : ofText;
    const questions = [
      remove.length > 0 &&
        `${remove.join(", ")} is no longer in the text, and would be removed. Its alerts stay.`,
      left.length > remove.length &&
        others.length > 0 &&
        `${others.join(", ")} would be a second rule beside ${left.join(", ")}, which goes on alerting until it is removed.`,
      plan.silenced.length > 0 && silencing(plan.silenced),
      plan.unsilenced.length > 0 && unsilencing(plan.unsilenced),
      plan.unmapped?.length &&
        `With its new query, ${plan.unmapped.join(", ")} no longer reads a source's field map. Write the log's own field names in it.`,
    ].filter(Boolean);
    if (questions.length && !confirm(`${questions.join("\n\n")}\n\nSave?`))
      throw new Refusal({ error: "you cancelled it" });

    const versions = Object.fromEntries([...this.edited].map(([id, { version }]) => [id, version]));
    const send = (/** @type {string[]} */ agreed) =>
      list("rules", {
        body: { files: [{ text }], replace: [...this.edited.keys(), ...agreed], versions, remove },
      });
    let outcomes = await send([]);
    const taken = outcomes.filter((rule) => rule.exists);
    const clashes = taken.map((rule) => `${rule.id}: ${rule.reason}`).join("\n");
    if (taken.length && confirm(`${clashes}\n\nOverwrite it?`))
      outcomes = await send(taken.map(({ id }) => id));

    const saved = outcomes.filter(isSaved);
    if (saved.length && !remove.length) left.forEach((id) => this.edited.delete(id));
    outcomes.forEach(({ id, status }) => status === "removed" && this.edited.delete(id));
    saved.forEach(({ id, version }) => this.edited.set(id, { id, version, text }));
    const refused = outcomes.filter((rule) => rule.reason && this.edited.has(rule.id));
    const now = await Promise.all(refused.map(({ id }) => readRule(id).catch(ifRefused)));
    const overtaken = refused
      .map(({ id }, index) => ({ id, now: now[index] }))
      .filter(({ id, now }) => now?.version !== versions[id]);
    return { text, outcomes, silenced: saved.length ? plan.silenced : [], overtaken };
  }

  /** The user has seen what became of the rule. @param {{id: string, now: Saved | null}} overtaken */
  accept({ id, now }) {
    if (now) this.edited.set(id, now);
    else this.edited.delete(id);
  }

  /** A rule that states no ID has one made from its title, and must state that one to keep it. @param {string} text */
  async #keepingId(text) {
    const plan = await planOf([text]);
    const [old, ...more] = this.edited.values();
    if (!old || more.length || plan.ids.length > 1 || plan.ids[0] === old.id) return { text, plan };
    const stating = (/** @type {string} */ text) =>
      `${text.replace(/\n$/, "")}\nid: ${JSON.stringify(old.id)}\n`;
    // The node refuses a text that states an ID twice.
    const [before, after] = await Promise.all(
      [old.text, text].map((it) => planOf([stating(it)]).catch(ifRefused)),
    );
    if (!before || after?.ids[0] !== old.id) return { text, plan };
    const isRetitled = plan.doubled.some(([, twin]) => twin === old.id);
    const question = `This text states no ID, and differs from ${old.id} in more than its title.\n\nReplace ${old.id} with it? If not, it can be saved as a new rule.`;
    return isRetitled || confirm(question) ? { text: stating(text), plan: after } : { text, plan };
  }
}
