//! What some records hold, so that a prefilter is built to look for what they do not.
//!
//! It decides only which of a rule's needs are watched and by which bytes, so it can change speed, and never a match.

use foldhash::HashMap;
use spoor_records::{FieldPath, Kind, Parser, Record};

use super::grams::GramCounts;

const RECORDS_MAX: usize = 256;
const RECORD_BYTES_MAX: usize = 256 << 10;
const FIELD_BYTES_MAX: usize = 32 << 10;

/// The values of each field, end to end. No field stands for the whole text.
pub struct Sample<'a>(HashMap<Option<&'a FieldPath>, (Vec<u8>, GramCounts<4>)>);

impl<'a> Sample<'a> {
    /// From records all over this one's block.
    pub fn around(record: &Record<'_>, fields: impl Iterator<Item = Option<&'a FieldPath>>) -> Self {
        let mut texts = HashMap::from_iter(fields.map(|field| (field, Vec::new())));
        if let Some(block) = record.block() {
            let (mut parser, mut bytes) = (Parser::default(), 0);
            for raw in block.records().step_by(block.record_count() / RECORDS_MAX + 1) {
                bytes += raw.bytes.len();
                if bytes > RECORD_BYTES_MAX {
                    break;
                }
                let record = parser.parse(block, raw);
                for (field, text) in &mut texts {
                    let mut add = |value: &[u8]| {
                        text.extend(value.iter().chain(b"\n").take(FIELD_BYTES_MAX - text.len()));
                    };
                    match field {
                        Some(path) => {
                            record.get(path).filter(|it| it.kind != Kind::Object).for_each(|it| add(it.bytes))
                        }
                        None => add(record.text()),
                    }
                }
            }
        }
        let counted = |(field, text): (_, Vec<u8>)| {
            let grams = GramCounts::of([&text[..]].into_iter());
            (field, (text, grams))
        };
        Self(texts.into_iter().map(counted).collect())
    }

    pub fn text_of(&self, field: Option<&'a FieldPath>) -> &[u8] {
        &self.0[&field].0
    }

    /// True also if the field has only each piece of the literal.
    pub fn may_hold(&self, field: Option<&'a FieldPath>, literal: &[u8]) -> bool {
        self.0[&field].1.each_in(literal).all(|count| count > 0)
    }
}
