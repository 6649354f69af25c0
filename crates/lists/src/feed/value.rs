//! The indicators that one cell or line is made of.

use spoor_query::shapes::{has_shape, is_labelled, is_verbatim};
use spoor_query::text::{fold, parse_address};
use spoor_query::{Indicator, MAX_INDICATORS, Target};

/// An indicator, or the text that is none and the reason.
pub(super) type Read = Result<Indicator, (String, String)>;

pub(super) const DELIMITERS: [char; 4] = [',', ';', '|', '\t'];

pub(super) fn parse(text: &str) -> Read {
    Indicator::parse(text).map_err(|reason| (text.to_owned(), reason))
}

/// An address, a name, a URL, a hash or the like, or a failed attempt at one. None for plain text.
pub(super) fn shaped(word: &str) -> Option<Read> {
    if word.len() < 12 && word.bytes().all(|byte| byte.is_ascii_alphanumeric()) {
        return None;
    }
    Some(parse(word))
        .filter(|read| read.as_ref().map_or_else(|_| has_shape(word), |it| it.target.kind() != "text"))
}

/// A key that stands for just this text, unless that spells an address, a name or the like.
pub(super) fn key(cell: &str) -> Indicator {
    let meant = Indicator::parse(cell).ok().filter(|it| it.text == cell && !is_labelled(cell));
    meant.unwrap_or_else(|| Indicator {
        text: cell.to_owned(),
        target: Target::Word(fold(cell)),
        doubt: None,
    })
}

/// The first words of a text that have a [shape](shaped) and follow each other.
pub(super) struct Run<'a> {
    pub before: &'a str,
    pub indicators: Vec<Read>,
    pub after: &'a str,
}

impl<'a> Run<'a> {
    pub fn first_in(text: &'a str) -> Option<Self> {
        let whole = |read| Self { before: "", indicators: vec![read], after: "" };
        if is_verbatim(text) {
            return Some(whole(parse(text)));
        }
        // A URL may hold delimiters, and a label may have a space after it.
        let value = if is_labelled(text) { text.split_once([':', '='])?.1.trim() } else { text };
        if !value.contains(char::is_whitespace)
            && let Some(Ok(read)) = shaped(text).or_else(|| shaped(value).map(|_| parse(text)))
            && bare(text) == text
        {
            return Some(whole(Ok(read)));
        }
        let start_of = |word: &str| word.as_ptr().addr() - text.as_ptr().addr();
        let words = text.split_whitespace().map(bare).flat_map(parts).filter(|(word, _)| !word.is_empty());
        let mut run =
            words.skip_while(|(_, read)| read.is_none()).map_while(|(word, read)| Some((word, read?)));
        let (mut last, first) = run.next()?;
        let (before, mut indicators) = (&text[..start_of(last)], vec![first]);
        for (word, read) in run {
            if indicators.len() == MAX_INDICATORS {
                indicators.push(Err((
                    word.to_owned(),
                    format!("a line or a cell may list {MAX_INDICATORS} indicators"),
                )));
                break;
            }
            indicators.push(read);
            last = word;
        }
        Some(Self { before, indicators, after: &text[start_of(last) + last.len()..] })
    }

    pub fn comes_first(&self) -> bool {
        !self.before.contains(char::is_alphanumeric)
    }

    pub fn is_all(&self) -> bool {
        self.comes_first() && !self.after.contains(char::is_alphanumeric)
    }
}

/// The word if it is one indicator, and otherwise what its delimiters part.
fn parts(word: &str) -> Vec<(&str, Option<Read>)> {
    // Some feeds of addresses part their cells with `#`.
    let address = word.split_once('#').filter(|(first, _)| parse_address(first.as_bytes()).is_some());
    let word = address.map_or(word, |(first, _)| first);
    match shaped(word) {
        Some(Err(_)) | None if word.contains(DELIMITERS) => {
            word.split(DELIMITERS).map(bare).map(|part| (part, shaped(part))).collect()
        }
        read => vec![(word, read)],
    }
}

fn bare(word: &str) -> &str {
    let word = word.trim_end_matches([',', ';']).trim_matches(['"', '\'', '`', '“', '”', '<', '>']);
    word.strip_prefix('(').and_then(|it| it.strip_suffix(')')).unwrap_or(word)
}
