//! Knows a line again after its file has been cut into records another way.

use std::sync::{Arc, OnceLock};

use foldhash::HashSet;

/// Records that were cut out of a larger one are JSON, XML or syslog with a priority.
const OPENERS: [char; 2] = ['{', '<'];
/// Sorting by no more than this keeps a page of equal elements from taking quadratic time.
const SORTED_BYTES: usize = 1 << 10;

/// The records that one rule has matched.
#[derive(Debug, Default)]
pub(crate) struct MatchedTexts {
    whole: HashSet<Arc<str>>,
    /// What no change of encoding changes of them.
    in_ascii: HashSet<String>,
    /// Of those that have several.
    lines: HashSet<Box<str>>,
    /// Those that a larger record could hold, sorted.
    elements: OnceLock<Vec<Arc<str>>>,
    /// Each place in them where a smaller record could start, sorted by the text from there on.
    starts: OnceLock<Vec<(Arc<str>, usize)>>,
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
        let text = text.trim();
        self.whole.insert(text.into());
        self.in_ascii.extend(ascii_part(text));
        if text.contains('\n') {
            self.lines.extend(text.lines().map(|line| line.trim().into()));
        }
    }

    /// Whether the record is one of them, was joined from lines or elements of which one is, or was cut out of one.
    pub fn covers(&self, record: &str) -> bool {
        let record = record.trim();
        [record].into_iter().chain(record.lines()).any(|line| self.whole.contains(line.trim()))
            || (record.starts_with(OPENERS) && self.has_part(record))
            || self.lines.contains(record)
            || ascii_part(record).is_some_and(|it| self.in_ascii.contains(&it))
            || self.has_element_of(record)
    }

    fn has_element_of(&self, record: &str) -> bool {
        let elements = self.elements.get_or_init(|| {
            let is_closed = |text: &&Arc<str>| text.starts_with(OPENERS) && text.ends_with(['}', '>']);
            let mut elements = Vec::from_iter(self.whole.iter().filter(is_closed).cloned());
            elements.sort_unstable();
            elements
        });
        // No closed element begins another, so only the last that sorts before a text can begin it.
        record.match_indices(OPENERS).map(|(at, _)| &record[at..]).any(|rest| {
            let before = &elements[..elements.partition_point(|element| **element <= *rest)];
            before.last().is_some_and(|element| rest.starts_with(&**element))
        })
    }

    fn has_part(&self, part: &str) -> bool {
        let starts = self.starts.get_or_init(|| {
            let places = |text: &Arc<str>| {
                Vec::from_iter(text.match_indices(OPENERS).map(|(at, _)| (text.clone(), at)))
            };
            let mut starts: Vec<_> = self.whole.iter().flat_map(places).collect();
            starts.sort_unstable_by(|(a, at), (b, bt)| sort_key(&a[*at..]).cmp(sort_key(&b[*bt..])));
            starts
        });
        let first = starts.partition_point(|(text, at)| sort_key(&text[*at..]) < sort_key(part));
        let rests = starts[first..].iter().map(|(text, at)| &text[*at..]);
        rests
            .take_while(|rest| rest.as_bytes().starts_with(sort_key(part)))
            .any(|rest| rest.starts_with(part))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
