// What a line says once its commonest escapes are undone, for highlighting and for filtering alerts.

const LAYERS_MAX = 3;
/** A backslash's escape, a run of percent escapes, a numbered entity, rsyslog's white space or a colour code. */
const ESCAPE =
  // eslint-disable-next-line no-control-regex
  /\\(?:u[\da-fA-F]{4}|x[\da-fA-F]{2}|[nrtbf\\"'/])|%[0-7][\da-fA-F]|(?:%[89a-fA-F][\da-fA-F]){1,4}?(?!%[89abAB])|&#x?[\da-fA-F]{1,5};|&amp;|#01[125]|\x1b\[[\d;]*m/g;
/** @type {Record<string, string>} */
const CONTROLS = { n: "\n", r: "\r", t: "\t", b: "\b", f: "\f" };

/** @param {string} escape */
function meaning(escape) {
  const character = (/** @type {string} */ digits, /** @type {number} */ base) =>
    String.fromCodePoint(parseInt(digits, base) || 0);
  switch (escape[0]) {
    case "\\":
      return escape.length > 2 ? character(escape.slice(2), 16) : (CONTROLS[escape[1]] ?? escape[1]);
    case "%":
      return new URLSearchParams(`=${escape}`).get("") ?? escape;
    case "&":
      if (escape === "&amp;") return "&";
      return escape[2] === "x" ? character(escape.slice(3), 16) : character(escape.slice(2), 10);
    case "#":
      return character(escape.slice(1), 8);
    default:
      return "";
  }
}

/** @typedef {{text: string, written: (at: number) => number}} Reading `written` gives a place in the line itself */

/** @param {Reading} reading @returns {Reading} */
function decoded({ text, written }) {
  /** Where each escape ends in the new text, and by how much the old one is longer up to there. */
  const ends = [[0, 0]];
  let saved = 0;
  const next = text.replace(ESCAPE, (escape, at) => {
    const meant = meaning(escape);
    saved += escape.length - meant.length;
    ends.push([at + escape.length - saved, saved]);
    return meant;
  });
  /** @param {number} at */
  function savedBefore(at) {
    let [low, high] = [0, ends.length];
    while (high - low > 1) {
      const middle = (low + high) >> 1;
      [low, high] = ends[middle][0] <= at ? [middle, high] : [low, middle];
    }
    return ends[low][1];
  }
  return { text: next, written: (at) => written(at + savedBefore(at)) };
}

/** The text as written, then one reading for each layer of escapes. @param {string} text @returns {Generator<Reading>} */
export function* readings(text) {
  /** @type {Reading} */
  let reading = { text, written: (at) => at };
  yield reading;
  for (let layer = 0; layer < LAYERS_MAX && reading.text.search(ESCAPE) >= 0; layer++) {
    yield (reading = decoded(reading));
  }
}
