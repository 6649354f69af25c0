//! Sysmon's `MD5=...,SHA1=...`, of which Winlogbeat's module makes a field for each kind.

use spoor_query::{Edge, Part, Pattern};

/// Each field, and the kind that it holds. Winlogbeat 8 has them under the process or the file.
pub fn places() -> impl Iterator<Item = (String, &'static str)> {
    ["md5", "sha1", "sha256", "imphash"].into_iter().flat_map(|kind| {
        let group = if kind == "imphash" { "pe" } else { "hash" };
        [format!("hash.{kind}"), format!("process.{group}.{kind}"), format!("file.{group}.{kind}")]
            .map(|path| (path, kind))
    })
}

/// What the digits of one kind must pass. None if the pattern asks for another kind.
pub fn of_kind(pattern: &Pattern, kind: &str) -> Option<Pattern> {
    let (mut start, mut parts, mut end) = (pattern.start, pattern.parts.clone(), pattern.end);
    if let Some(Part::Literal(text)) = parts.first_mut()
        && let Some((label, digits)) = text.split_once('=')
    {
        let label = label.trim_start_matches(',');
        (label.is_empty() || label.eq_ignore_ascii_case(kind)).then_some(())?;
        (start, *text) = (Edge::Value, digits.to_owned());
    }
    if let Some(Part::Literal(text)) = parts.last_mut()
        && let Some(digits) = text.strip_suffix(',')
    {
        (end, *text) = (Edge::Value, digits.to_owned());
    }
    // It ignores case, since the module writes small letters.
    Some(Pattern::new(start, parts, end))
}
