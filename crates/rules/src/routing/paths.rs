//! A pattern for a program's path, in logs that write paths otherwise than Sysmon does.

use spoor_query::{Edge, Part, Pattern};

/// For a field that holds only the name of the file.
pub fn base_name(pattern: &Pattern) -> Pattern {
    let Some((folder, name)) = pattern.as_literal().and_then(|path| path.rsplit_once(['/', '\\'])) else {
        return pattern.clone();
    };
    // What ends a longer path that may go on, as in `\AppData\Local`, is a folder's name.
    if name.is_empty() || pattern.end != Edge::Value && !folder.is_empty() {
        return pattern.clone();
    }
    Pattern::literal(Edge::Value, name, pattern.end).with_case(pattern.case_sensitive)
}

/// With `\Device\HarddiskVolume3` in place of the drive, if the pattern starts with one. Which letter a volume has
/// is not logged, so any volume passes for any letter.
pub fn on_volumes(pattern: &Pattern) -> Vec<Pattern> {
    let parts = pattern.parts.strip_prefix(&[Part::AnyChar]).unwrap_or(&pattern.parts);
    let [Part::Literal(first), rest @ ..] = parts else { return Vec::new() };
    let after_letter = first.strip_prefix(|c: char| c.is_ascii_alphabetic()).unwrap_or(first);
    let Some(path) = after_letter.strip_prefix(':').filter(|path| path.starts_with('\\')) else {
        return Vec::new();
    };
    // A wildcard for the number would let `\Users\eve\Windows\` pass for `C:\Windows\`.
    let with_digits = |digits| {
        let number = std::iter::repeat_n(Part::OneOf(('0'..='9').collect()), digits);
        let volume = [Part::Literal(r"\Device\HarddiskVolume".into())].into_iter().chain(number);
        let parts = volume.chain([Part::Literal(path.into())]).chain(rest.iter().cloned());
        Pattern::new(Edge::Value, parts, pattern.end).with_case(pattern.case_sensitive)
    };
    (1..=3).map(with_digits).collect()
}
