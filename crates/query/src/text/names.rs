//! Names as people paste them.

use std::ops::Range;
use std::sync::LazyLock;

use indexmap::IndexSet;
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

/// Which of a text's words are labels of names.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Names {
    /// The text is one name.
    Whole,
    /// Those beside a dot.
    Dotted,
}

const PREFIX: &str = "xn--";
/// Each label that is spelt by itself doubles the lookups. Any before the last so many are spelt alike.
const LABELS_APART_MAX: usize = 3;

/// A label in another script is logged as it reads, or as DNS has it: `xn--...`. Browsers choose label by label.
/// Gives the text, folded, in each other way.
pub(crate) fn other_spellings(text: &str, names: Names) -> Vec<String> {
    other_spellings_of_all(&[text], names).into_iter().flatten().collect()
}

/// For texts that are parts of one. Each spelling has as many.
pub(crate) fn other_spellings_of_all(texts: &[&str], names: Names) -> Vec<Vec<String>> {
    if texts.iter().all(|text| text.is_ascii() && !text.contains("n--") && !text.contains("N--")) {
        return Vec::new();
    }
    let typed = Vec::from_iter(texts.iter().map(|text| fold(text)));
    let mut labels = Vec::new();
    for (part, text) in typed.iter().enumerate() {
        let label = |span: Range<usize>| Label { ways: ways_of(&text[span.clone()], names), part, span };
        labels.extend(labels_of(text, names).map(label).filter(|it| it.ways.iter().any(Option::is_some)));
    }
    // From the end, so that a label's place does not move before its turn.
    let (alike, apart) = labels.split_at(labels.len().saturating_sub(LABELS_APART_MAX));
    let mut all = IndexSet::from([typed]);
    for group in apart.chunks(1).rev().chain([alike]) {
        let respelt = |(texts, way): (&Vec<String>, usize)| {
            let mut texts = texts.clone();
            for Label { part, span, ways } in group.iter().rev() {
                ways[way].iter().for_each(|it| texts[*part].replace_range(span.clone(), it));
            }
            texts
        };
        let others =
            Vec::from_iter(all.iter().flat_map(|it| (0..WAYS).map(move |way| (it, way))).map(respelt));
        all.extend(others);
    }
    all.into_iter().skip(1).collect()
}

const WAYS: usize = 3;

struct Label {
    part: usize,
    span: Range<usize>,
    ways: [Option<String>; WAYS],
}

fn ways_of(label: &str, names: Names) -> [Option<String>; WAYS] {
    let in_ascii = |label: &str| {
        let ascii = idna::domain_to_ascii(label).ok().filter(|it| !it.is_empty());
        // A resolver takes `ｅvil` for `evil`, while text in ASCII equals only ASCII.
        ascii.filter(|it| !label.is_ascii() && (names == Names::Whole || it.starts_with(PREFIX)))
    };
    // Folding has made one of the two small sigmas, and punycode tells them apart.
    let with_final_sigma = label.strip_suffix('σ').map_or(label.to_owned(), |rest| format!("{rest}ς"));
    let (own, outcome) = idna::domain_to_unicode(label);
    let in_own_script = (label.starts_with(PREFIX) && outcome.is_ok()).then(|| fold(&own));
    [in_ascii(label), in_ascii(&with_final_sigma), in_own_script]
}

fn labels_of(text: &str, names: Names) -> impl Iterator<Item = Range<usize>> {
    const LABEL_CHARS_MAX: usize = 63;
    let ends_label = |c: char| !is_name_char(c) && c != '-';
    let mut next = 0;
    text.split_inclusive(ends_label).filter_map(move |piece| {
        let (start, label) = (next, piece.trim_end_matches(ends_label));
        next += piece.len();
        let is_dotted = piece.ends_with('.') || text[..start].ends_with('.');
        ((names == Names::Whole || is_dotted) && label.chars().count() <= LABEL_CHARS_MAX)
            .then_some(start..start + label.len())
    })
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
