//! Knows a line again after its file has been cut into records another way.

use std::sync::{Arc, OnceLock};

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;

use super::MatchedText;

/// Those of JSON, XML and syslog with a priority.
const OPENERS: [char; 2] = ['{', '<'];
const LINE_ENDS: [char; 2] = ['\n', '\r'];
/// Sorting by no more than this keeps a page of equal elements from taking quadratic time.
const SORTED_BYTES: usize = 1 << 10;

/// Places in texts, sorted by what follows.
type Starts = Arc<[(Arc<str>, usize)]>;

/// The matched text out of which a record may have been cut.
pub(super) enum Holder {
    OfLine(MatchedText),
    OfPart(MatchedText),
}

/// The records that one rule has matched.
#[derive(Debug, Default)]
pub(crate) struct MatchedTexts {
    whole: HashMap<Arc<str>, MatchedText>,
    /// What no change of encoding changes of them.
    in_ascii: HashSet<Arc<str>>,
    /// Of those that have several.
    lines: HashMap<Arc<str>, MatchedText>,
    /// Those that a larger record could hold, sorted.
    elements: OnceLock<Vec<Arc<str>>>,
    /// Where each sign that has begun a record stands in them.
    starts: Mutex<HashMap<char, Starts>>,
}

/// Holds each text once, however many rules and indicators it has matched.
#[derive(Debug, Default)]
pub(super) struct SharedTexts(HashSet<Arc<str>>);

impl SharedTexts {
    fn share(&mut self, text: &str) -> Arc<str> {
        self.0.get(text).cloned().unwrap_or_else(|| {
            let new = Arc::<str>::from(text);
            self.0.insert(new.clone());
            new
        })
    }
}

fn lines_of(text: &str) -> impl Iterator<Item = &str> {
    text.split(LINE_ENDS).map(str::trim).filter(|line| !line.is_empty())
}

fn sort_key(text: &str) -> &[u8] {
    &text.as_bytes()[..text.len().min(SORTED_BYTES)]
}

/// `None` if that is all of it.
fn ascii_part(text: &str) -> Option<String> {
    (!text.is_ascii()).then(|| text.chars().filter(char::is_ascii).collect())
}

impl MatchedTexts {
    pub fn add(&mut self, text: &str) {
        self.add_as(MatchedText::of("", text), text, &mut SharedTexts::default());
    }

    pub(super) fn add_as(&mut self, hash: MatchedText, text: &str, shared: &mut SharedTexts) {
        let text = text.trim();
        self.whole.insert(shared.share(text), hash);
        self.in_ascii.extend(ascii_part(text).map(|it| shared.share(&it)));
        if text.contains(LINE_ENDS) {
            self.lines.extend(lines_of(text).map(|line| (shared.share(line), hash)));
        }
    }

    /// Whether the record is one of them, was joined from lines or elements of which one is, or was cut out of one.
    pub fn covers(&self, record: &str) -> bool {
        self.has_some_of(record)
            || self.lines.contains_key(record.trim())
            || (record.trim().starts_with(OPENERS) && self.holder_of_part(record.trim()).is_some())
    }

    /// Only a guess, until it is known that the holder is no longer a record.
    pub(super) fn holder_of(&self, record: &str) -> Option<Holder> {
        let of_line = self.lines.get(record.trim()).copied().map(Holder::OfLine);
        of_line.or_else(|| self.holder_of_part(record.trim()).map(Holder::OfPart))
    }

    /// Whether the record is one of them, or was joined from lines or elements of which one is.
    pub(super) fn has_some_of(&self, record: &str) -> bool {
        let record = record.trim();
        [record].into_iter().chain(lines_of(record)).any(|line| self.whole.contains_key(line))
            || ascii_part(record).is_some_and(|it| self.in_ascii.contains(&*it))
            || self.has_element_of(record)
    }

    fn has_element_of(&self, record: &str) -> bool {
        let elements = self.elements.get_or_init(|| {
            let is_closed = |text: &&Arc<str>| text.starts_with(OPENERS) && text.ends_with(['}', '>']);
            let mut elements = Vec::from_iter(self.whole.keys().filter(is_closed).cloned());
            elements.sort_unstable();
            elements
        });
        // No closed element begins another, so only the last that sorts before a text can begin it.
        record.match_indices(OPENERS).map(|(at, _)| &record[at..]).any(|rest| {
            let before = &elements[..elements.partition_point(|element| **element <= *rest)];
            before.last().is_some_and(|element| rest.starts_with(&**element))
        })
    }

    /// A part starts with a sign, such as a bracket. Text that starts with a word may as well be some words of another.
    fn holder_of_part(&self, part: &str) -> Option<MatchedText> {
        let sign = part.chars().next().filter(char::is_ascii_punctuation)?;
        let starts = self.starts.lock().entry(sign).or_insert_with(|| self.starts_at(sign)).clone();
        let first = starts.partition_point(|(text, at)| sort_key(&text[*at..]) < sort_key(part));
        let mut alike = starts[first..]
            .iter()
            .take_while(|(text, at)| text.as_bytes()[*at..].starts_with(sort_key(part)));
        alike.find(|(text, at)| text[*at..].starts_with(part)).map(|(text, _)| self.whole[text])
    }

    fn starts_at(&self, sign: char) -> Starts {
        let places =
            |text: &Arc<str>| Vec::from_iter(text.match_indices(sign).map(|(at, _)| (text.clone(), at)));
        let mut starts: Vec<_> = self.whole.keys().flat_map(places).collect();
        starts.sort_unstable_by(|(a, at), (b, bt)| sort_key(&a[*at..]).cmp(sort_key(&b[*bt..])));
        starts.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_text_that_many_rules_matched_is_held_once() {
        let (mut shared, mut rules) = (SharedTexts::default(), [(); 9].map(|()| MatchedTexts::default()));
        rules.iter_mut().for_each(|it| it.add_as(MatchedText::of("", "x"), "é one\ntwo", &mut shared));
        let held = rules.iter().flat_map(|it| it.whole.keys().chain(&it.in_ascii).chain(it.lines.keys()));
        assert_eq!(HashSet::from_iter(held.map(|it| it.as_ptr())).len(), 4);
    }

    #[test]
    fn a_page_read_as_text_is_known_by_an_element_that_matched() {
        let mut texts = MatchedTexts::default();
        for text in [r#"{"u":"a"}"#, r#"{"u":"c"}"#, "{\n  \"u\": \"d\",\n  \"n\": 1\n}", "{"] {
            texts.add(text);
        }
        for known in [r#"{"value":[{"u":"b"},{"u":"c"}]}"#, r#"  {"u":"a"},"#, r#"    "u": "d","#] {
            assert!(texts.covers(known), "{known}");
        }
        for new in [r#"{"value":[{"u":"b"},{"u":"a","n":2}]}"#, r#"    "u": "e","#] {
            assert!(!texts.covers(new), "{new}");
        }
    }

    #[test]
    fn a_record_is_known_when_it_was_split_off_or_joined_but_not_for_being_some_words_of_another() {
        let long = format!(r#"{{"pad":"{}","n":1}}"#, "é".repeat(SORTED_BYTES));
        let mut texts = MatchedTexts::default();
        for text in [
            &format!(r#"{{"value":[{{"u":"a"}},{long}]}}"#),
            "  <Data>evil</Data>\r",
            "11 <34>1 hello",
            "bad login by root",
        ] {
            texts.add(text);
        }
        for known in [
            r#"{"u":"a"}"#,
            &long,
            "<Event>\n  <Data>evil</Data>\n</Event>",
            "<34>1 hello",
            "bad login by root",
        ] {
            assert!(texts.covers(known), "{known}");
        }
        for new in
            [r#"{"u":"b"}"#, &long.replace('1', "2"), "<Event>\n<Data>vile</Data>\n</Event>", "bad login", ""]
        {
            assert!(!texts.covers(new), "{new}");
        }
    }
}
