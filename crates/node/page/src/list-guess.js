// Guesses whether a text is a list of indicators or a query. The node reads either, and the user can overrule the guess.
// A list that runs as a query finds nothing, while a query that is swept finds too much, so doubt favours the list.

const STAGE = /^\|\s*(count|top|histogram|stats|where|sort|limit|fields)\b[^|]*[^|\s]?(\|.*[^|])?$/i;
const OPERATOR_AT_AN_END = /^(AND|OR|NOT)\b|^(and|or|not) \S+$|^[()]$|\s(AND|OR|and|or|\()$/;
/** A test of a field, whose name it captures. */
const COMPARISON = /^\(*("[^"]+"|[a-z_@][\w.@-]*)(?: ?(?:!?=(?!>)|[<>])| (?:not )?in \()/i;
const LABEL = /^\(*[a-z_@][\w@-]+(\.[\w.@-]+:(?=\D)|:(?![\da-f]*:|\/\/|\s|$))/i;
const WILDCARD_OR_PHRASE = /^\(*("[^"]* [^"]*"$|\*[^\s.*]|\w+\*$)/;
const DOMAIN_OR_REGEX = /^\(*(domain\(|\/.+\/i?$)/i;
/** A defanged dot, an address, a name with a dot, or a hash. */
const INDICATOR = /[[({](\.|dot)[\])}]|\w\.\w|[\da-f]{32}|[\da-f]*:[\da-f]*:/i;
/** It has a dot too, but after a colon it is what queries look for. */
const PROGRAM = /^[^/]*\.(exe|dll|ps1|bat)$/i;
/** What a query seldom needs three of at once. */
const ADDRESS_OR_HASH = /\d+(\.\d+){3}|[\da-f]{32}/i;
/** Only a query leaves something out. */
const EXCLUSION = /!=|^not \S+$/i;
const KIND_OF_INDICATOR = /^(ip(v[46])?|domain|url|hash|md5|sha-?(1|256)|ioc|indicator)$/i;

/** The cells of a spreadsheet's row count as lines. The values of one `in (...)` are on one line. @param {string} text */
const linesOf = (text) =>
  text
    .replace(/^[^\s,]+ (not )?in ?\([^()]*\)/gim, (test) => test.replace(/\s+/g, " "))
    .split(/[\r\n\t]+/)
    .map((line) => line.trim())
    .filter(Boolean);

/** @param {string} line */
const hasOperator = (line) => OPERATOR_AT_AN_END.test(line) || EXCLUSION.test(line);

/** The lines of one quoted value are no list. @param {string} text */
export const withValuesOnOneLine = (text) => text.replace(/"[^"]*"/g, (it) => it.replace(/[\r\n\t]/g, " "));

/** The same for only those that a field is tested for, which no stray quote in a list makes. @param {string} text */
export const withFieldValuesOnOneLine = (text) =>
  text.replace(/=(text\()?("[^"]*"\*?)+/g, withValuesOnOneLine);

/** Whether it may have been meant as a list, however it was run. @param {string} text */
export function mayBeList(text) {
  return linesOf(text).filter((line) => INDICATOR.test(line) && !hasOperator(line)).length > 1;
}

/** Words with an indicator among them and no query syntax, as in a report's sentence. @param {string} text */
export function mayBeProse(text) {
  const words = text.trim().split(/[\s,;]+/);
  const isOfQuery = (/** @type {string} */ word) =>
    /^(AND|OR|NOT)$/.test(word) || COMPARISON.test(word) || LABEL.test(word);
  return words.length > 1 && words.some((word) => INDICATOR.test(word)) && !words.some(isOfQuery);
}

/** @param {string} text @param {boolean} ifPlainWords the answer if it holds neither query syntax nor an indicator */
export function isList(text, ifPlainWords) {
  const lines = linesOf(text);
  if (lines.length < 2 || lines.some((line) => STAGE.test(line))) return false;
  const withAddresses = lines.filter((line) => ADDRESS_OR_HASH.test(line));
  if (withAddresses.length > 2 && !lines.some(hasOperator)) return true;
  // No line has two values in one field, so a name that repeats is a label, as is a kind of indicator.
  const named = lines.filter((line) => !/!=|[<>]/.test(line)).map((line) => line.match(COMPARISON)?.[1]);
  const hasLabels =
    named.length === lines.length &&
    named.every(Boolean) &&
    (new Set(named).size < named.length || named.every((name) => KIND_OF_INDICATOR.test(String(name))));
  /** @param {string} line */
  function isOfQuery(line) {
    if (OPERATOR_AT_AN_END.test(line) || DOMAIN_OR_REGEX.test(line)) return true;
    if (COMPARISON.test(line)) return !(hasLabels && INDICATOR.test(line.replace(COMPARISON, "")));
    const value = line.replace(LABEL, "");
    return value === line
      ? WILDCARD_OR_PHRASE.test(line) && !INDICATOR.test(line)
      : !INDICATOR.test(value) || (PROGRAM.test(value) && !/^(file|url)/i.test(line));
  }
  const ofQuery = lines.filter(isOfQuery).length;
  const ofList = lines.filter((line) => INDICATOR.test(line) && !isOfQuery(line)).length;
  return ofQuery || ofList ? ofList > ofQuery : ifPlainWords;
}
