// Writing queries for the user. The node alone parses them.

/** Quoted text, in which `""` is one quote, or a regular expression. */
const LITERAL = /"(?:[^"]|"")*"|(?<=^|[\s(:=])\/(?:\\.|[^/\\])+\/(?=$|[\s)|])/g;

/** @param {string} value */
export function quote(value) {
  const plain = /^[\w.@-]+$/.test(value) && !/^(and|or|not|in)$|^-/i.test(value);
  return plain ? value : `"${value.replaceAll('"', '""')}"`;
}

/** An address is left bare, so that it is found in any spelling. @param {string} value */
export function hunt(value) {
  return /^[\da-f]*(:[\da-f.]*){7}$|^[\da-f:]*::[\da-f:.]*$/i.test(value) ? value : quote(value);
}

/** The filter, and the pipeline with its leading bar. @param {string} query */
export function split(query) {
  const bar = query.replace(LITERAL, (literal) => " ".repeat(literal.length)).indexOf("|");
  return bar < 0 ? [query.trim(), ""] : [query.slice(0, bar).trim(), query.slice(bar)];
}

/** @param {string} query @param {string} condition */
export function narrow(query, condition) {
  const [filter, pipeline] = split(query);
  const hasOr = /(^|[\s)])or[\s(]/i.test(filter.replace(LITERAL, "x"));
  return [filter === "*" ? "" : hasOr ? `(${filter})` : filter, condition, pipeline]
    .filter(Boolean)
    .join(" ");
}

/** What to highlight: a guess, which never decides what is shown. @param {string} query */
export function highlights(query) {
  const filter = split(query)[0].replace(/\bnot\s+(\([^)]*\)|\S+)|\bdomain\(|[\w.@-]+!=\S+/gi, " ");
  const values = filter.replace(/(^|[\s(])[a-z_@][\w.@-]*(=|:(?![\da-f]*:)|\s+in\b)/gi, "$1");
  const words = [...values.matchAll(/"((?:[^"]|"")+)"|[^\s()*",]+/g)].map(
    ([all, quoted]) => quoted?.replaceAll('""', '"') ?? all,
  );
  const wanted = words.filter((word) => word.length > 1 && !/^(and|or)$/i.test(word));
  const spellings = wanted.flatMap((word) => [JSON.stringify(word).slice(1, -1), word]);
  const escaped = spellings.map((word) => word.replace(/[\\^$.*+?()[\]{}|/]/g, "\\$&"));
  return wanted.length ? new RegExp(`(${escaped.join("|")})`, "i") : null;
}

/** The items, if the text is a list of indicators rather than a query. @param {string} pasted */
export function indicators(pasted) {
  const items = pasted
    .split(/[\r\n]+/)
    .map((item) => item.trim())
    .filter((item) => item && !item.startsWith("#"));
  const isQuery = items.some((item) => /^\||^(and|or|not)\b|\s(and|or|\|)(\s|$)|^[\w.]+[=<>]/i.test(item));
  return items.length > 1 && !isQuery ? items : null;
}
