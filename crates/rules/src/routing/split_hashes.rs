//! Sysmon's `MD5=...,SHA1=...`, of which Winlogbeat's module makes a field for each kind.

use spoor_query::{Edge, Part, Pattern};

use super::mapping::{Guard, Mapping, Reach};

const EVENT: &str = "winlog.event_id";
const NEW_PROCESS: &[&str] = &["1"];
/// Of the clipboard, of tampering and of deleted files. Versions of the module differ on where their hashes go.
const EITHER: &[&str] = &["23", "24", "25", "26"];

/// Winlogbeat 8 has them under the process or the file. An event that is about a file may have its process's too.
pub fn mappings() -> impl Iterator<Item = Mapping> {
    ["md5", "sha1", "sha256", "imphash"].into_iter().flat_map(|kind| {
        let group = if kind == "imphash" { "pe" } else { "hash" };
        let [process, file] = ["process", "file"].map(|owner| format!("{owner}.{group}.{kind}"));
        [
            (format!("hash.{kind}"), vec![]),
            (process.clone(), vec![Guard::one_of(EVENT, NEW_PROCESS)]),
            (file.clone(), vec![Guard::one_of(EVENT, NEW_PROCESS).negated()]),
            (process, vec![Guard::one_of(EVENT, EITHER), Guard::one_of(file, &[""])]),
        ]
        .map(|(path, guards)| Mapping { guards, ..Mapping::new(path, Reach::Hash(kind)) })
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
