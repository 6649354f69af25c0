//! Names as people paste them.

use std::sync::LazyLock;

use regex::Regex;

use super::{fold, is_word_char};

/// The folded name, without a leading `*.` or a dot at either end.
pub(crate) fn domain_name(text: &str) -> Option<String> {
    let name = text.strip_prefix("*.").unwrap_or(text).trim_matches('.');
    let is_label = |label: &str| {
        label.contains(is_name_char) && label.chars().all(|c| is_name_char(c) || "-_".contains(c))
    };
    name.split('.').all(is_label).then(|| fold(name))
}

/// Names also hold the marks and joiners that many scripts spell with, and emoji.
fn is_name_char(c: char) -> bool {
    static SIGN: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"[\p{M}\p{So}\u200c\u200d·--\ufffd]").expect("the pattern is valid"));
    is_word_char(c) || !c.is_ascii() && SIGN.is_match(c.encode_utf8(&mut [0; 4]))
}

/// Marks that come along unseen with text copied from a document. Joiners are left out, since some scripts spell
/// with them, and so are the overrides of direction, which are hunted for.
pub(crate) fn is_invisible(c: char) -> bool {
    matches!(c, '\u{ad}' | '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{202a}'..='\u{202c}' | '\u{2060}'..='\u{2069}' | '\u{feff}')
}
