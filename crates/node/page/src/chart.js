// The histogram of a search, and the count of all matches that fills it.

import { missing, needsScan, Refusal } from "./api.js";
import { button, fill, h } from "./dom.js";
import { histogram } from "./histogram.js";
import { isLoneAddress } from "./query-text.js";
import { watched } from "./tasks.js";
import { countRoughly, refineCount, timelineOfLines } from "./timeline.js";

export class Chart {
  /** @type {import("./timeline.js").Timeline | undefined} */
  #counted;
  #isCounting = false;
  /** @type {{counted: Promise<import("./timeline.js").Timeline | undefined>, cancel: AbortController} | undefined} */
  #early;
  #histogram;
  #results;
  #request;

  /**
   * @param {import("./results.js").Results} results @param {{sources?: string[]}} request
   * @param {(from: string, to: string) => void} zoom
   */
  constructor(results, request, zoom) {
    this.#results = results;
    this.#request = request;
    this.#histogram = histogram(zoom);
    this.element = this.#histogram.element;
    this.element.hidden = true;
  }

  /**
   * Before the first page of lines. The index counts an address without reading a line, which is cheap enough to do
   * before it is known whether there is a second page. See journal/page-total.md.
   * @param {import("./query-text.js").Outline} outline
   */
  begin(outline) {
    if (!isLoneAddress(outline)) return;
    this.#early?.cancel.abort();
    const cancel = new AbortController();
    const options = { signal: AbortSignal.any([this.#results.signal, cancel.signal]) };
    const counted = countRoughly(this.#request, outline, timelineOfLines(outline, [], []), options);
    // Whatever kept it from being whole is met again, and reported, by the count that takes its place.
    this.#early = {
      cancel,
      counted: counted.then(
        (it) => (it.uncovered.length ? undefined : it),
        () => undefined,
      ),
    };
  }

  /** After each page of lines. @param {import("./query-text.js").Outline} outline @param {boolean} hasMore */
  update(outline, hasMore) {
    const results = this.#results;
    if (!hasMore) this.#early?.cancel.abort();
    if (this.#counted) return this.#drawCounted(this.#counted);
    if (!results.lines.length && !results.uncovered.length) return this.element.remove();
    this.#histogram.draw(timelineOfLines(outline, results.lines, results.uncovered));
    if (this.#isCounting) return;
    if (!hasMore) results.remark();
    // Counting a scan reads everything, so that is the user's decision.
    else if (results.scans) this.#offer(outline, "The histogram has only the lines shown.");
    else this.#count(outline, results.allowance);
  }

  /** @param {import("./query-text.js").Outline} outline @param {string} why */
  #offer(outline, why) {
    const count = () => this.#count(outline, this.#results.allowance);
    this.#results.remark(`${why} `, button("Count all", count));
  }

  /** @param {import("./query-text.js").Outline} outline @param {object} allowance */
  async #count(outline, allowance) {
    const [results, line] = [this.#results, h("span")];
    const ofLines = timelineOfLines(outline, results.lines, results.uncovered);
    const early = this.#early;
    this.#early = undefined;
    let isOverLimit = false;
    this.#isCounting = true;
    // A count that nobody asked for is quick, and its line would only make the view jump.
    if (results.scans || allowance !== results.allowance) results.remark(line);
    const failure = await watched(line, "Counting", async (cancel, onProgress) => {
      const options = { signal: AbortSignal.any([results.signal, cancel]), onProgress };
      try {
        const request = { ...this.#request, ...allowance };
        const rough = (await early?.counted) ?? (await countRoughly(request, outline, ofLines, options));
        const counted = await refineCount(request, outline, rough, results, options, (it) =>
          this.#drawCounted(it),
        );
        isOverLimit = counted.uncovered.some(needsScan);
        if (!isOverLimit) this.#counted = counted;
      } catch (error) {
        isOverLimit = error instanceof Refusal && Boolean(error.details.cost);
        if (!isOverLimit) throw error;
      }
    });
    this.#isCounting = false;
    if (this.#counted) return this.#showCounted(this.#counted);
    this.#histogram.draw(timelineOfLines(outline, results.lines, results.uncovered));
    if (isOverLimit) this.#offerScan(outline);
    else this.#offer(outline, failure || "The histogram has only the lines shown.");
  }

  /** @param {import("./timeline.js").Timeline} counted */
  #drawCounted(counted) {
    const certain = missing(this.#results).filter((gap) => !counted.lost?.includes(gap));
    this.#histogram.draw(counted, certain);
  }

  /** @param {import("./timeline.js").Timeline} counted */
  #showCounted(counted) {
    // The count has met gaps that the pages of lines have not reached yet.
    this.#results.addGaps([...counted.uncovered, ...(counted.lostMatches ?? [])]);
    this.#drawCounted(counted);
    const mayLack = counted.mayHoldLost || Boolean(counted.lost?.length);
    const lack = "Log files of this range were deleted, so some older matches may not be readable.";
    this.#results.remark(...(mayLack ? [h("span", "warn", lack)] : []));
  }

  /** @param {import("./query-text.js").Outline} outline */
  #offerScan(outline) {
    const why = "The histogram has only the lines shown, since counting all would pass the limit on scans. ";
    const offer = h("span", "warn", why);
    this.#results.remark(offer);
    this.#results
      .scanOffer("Count anyway", (allowance) => this.#count(outline, allowance))
      .then((it) => fill(offer, why, it));
  }
}
