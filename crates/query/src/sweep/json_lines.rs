//! The lines of JSON in a list that is not JSON as a whole.

use serde::de::IgnoredAny;

use super::builder::{Added, Builder};
use super::feeds;

/// Adds the entries of a line that is a document or a string. None if it is neither.
pub(super) fn read(line: &str, builder: &mut Builder) -> Option<Added> {
    let line = line.trim_end_matches([',', ' ']);
    if line.starts_with('"') && line.contains('\\') {
        // The backslashes of `"C:\temp"` are no escapes.
        let text = serde_json::from_str::<String>(line).ok().filter(|it| !it.contains(char::is_control))?;
        return Some(builder.add_item(text.trim()).and_then(|()| builder.add_implied(&text)));
    }
    (line.starts_with(['[', '{']) && line.contains(['"', '\''])).then_some(())?;
    let document = mended(line);
    serde_json::from_str::<IgnoredAny>(&document).ok()?;
    // Nor are those of `['%TEMP%\b.dat']`.
    let strings =
        serde_json::from_str::<Vec<String>>(&feeds::with_typed_paths(&document)).unwrap_or_default();
    (!strings.iter().any(|it| it.contains(char::is_control))).then_some(())?;
    let added = feeds::json_line(&document, builder)?;
    builder.add_mentioned_files(line);
    Some(added)
}

/// Whether it starts as a document does, and goes on, or has keys or escapes, which free text would lose.
pub(super) fn is_begun(line: &str) -> bool {
    line.starts_with(['[', '{'])
        && line.trim_start_matches(['[', '{', ' ']).starts_with(['"', '\''])
        && (line.contains('{') || !line.contains(']') || line.contains("\\\\") || line.contains("\\u"))
}

/// Without a last comma, and with JSON's quotes and words for Python's.
fn mended(line: &str) -> String {
    let body = line.strip_suffix([']', '}']).unwrap_or(line);
    let line = [body.trim_end_matches([',', ' ']), &line[body.len()..]].concat();
    if line.contains('"') {
        return line;
    }
    let line =
        ["': True", "': False", "': None"].iter().fold(line, |line, word| line.replace(word, "': null"));
    line.replace('\'', "\"")
}
