//! STIX patterns.

use std::sync::LazyLock;

use regex::Regex;

use super::Indicator;
use super::entry::bare_title;
use super::hosts::{is_among, regex};

/// The last parts of STIX paths that only narrow another comparison.
const QUALIFIERS: &str = "type protocols dstport srcport size mimetype requestmethod datatype ishidden";

/// Each value that a STIX pattern compares with, or the comparison and why it cannot be searched for. None if
/// the text is no pattern. Values joined by AND are searched for one by one, which can only find more.
pub fn stix(text: &str) -> Option<Vec<Result<Indicator, (&str, String)>>> {
    static START: LazyLock<Regex> =
        LazyLock::new(|| regex(r"^[( ]*\[[( ]*[a-z][a-z0-9-]+:[a-z_]+\S* ?[=!<>A-Z]"));
    static COMPARISON: LazyLock<Regex> = LazyLock::new(|| {
        let string = r"'(?:[^'\\]|\\.)*'";
        regex(&format!(
            r"([a-z0-9-]+):((?:[\w.*\[\]-]|{string})+)\s*(NOT\s+\S+|[!<>]?=|[<>]|[A-Z]+)\s*(\((?:{string}|[^')])*\)|[a-z]?{string}|[\w.-]+)"
        ))
    });
    static STRING: LazyLock<Regex> = LazyLock::new(|| regex(r"'((?:[^'\\]|\\.)*)'"));
    static ESCAPE: LazyLock<Regex> = LazyLock::new(|| regex(r"\\([\\'])"));
    if !text.starts_with(['[', '(']) || !START.is_match(text) {
        return None;
    }
    let mut found = Vec::new();
    for comparison in COMPARISON.captures_iter(text) {
        let (whole, [object, path, operator, values]) = comparison.extract();
        let last = bare_title(path.rsplit('.').next().unwrap_or(path).trim_end_matches("[*]"));
        if is_among(QUALIFIERS, &last) {
            continue;
        }
        if !matches!(operator, "=" | "IN" | "ISSUBSET") || !values.starts_with(['\'', '(']) {
            found.push(Err((whole, "a sweep takes only `=`, `IN` and `ISSUBSET` with text".to_owned())));
            continue;
        }
        let label = match object {
            "ipv4-addr" | "ipv6-addr" => "ip",
            _ if last == "value" || path.contains("hashes") => "indicator",
            _ => "text",
        };
        for value in STRING.captures_iter(values) {
            let text = ESCAPE.replace_all(&value[1], "$1").into_owned();
            let read = Indicator::parse(&format!("{label}:{text}"));
            found.push(read.map(|it| Indicator { text, ..it }).map_err(|reason| (whole, reason)));
        }
    }
    if found.is_empty() {
        found.push(Err((text, "the pattern names no indicator".to_owned())));
    }
    Some(found)
}

/// Whether some of a pattern's comparisons must hold together.
pub fn is_conjunction(pattern: &str) -> bool {
    static TOKEN: LazyLock<Regex> = LazyLock::new(|| regex(r"'(?:[^'\\]|\\.)*'|[A-Z]+"));
    TOKEN.find_iter(pattern).any(|it| matches!(it.as_str(), "AND" | "FOLLOWEDBY"))
}

/// A bullet or a label may stand before a pattern, and a remark after it.
pub(super) fn stix_within(line: &str) -> Option<&str> {
    let from_start = &line[line.find('[')?..];
    Some(from_start.rfind(']').map_or(from_start, |end| &from_start[..=end])).filter(|it| stix(it).is_some())
}
