//! Reads a list of indicators as feeds publish it and people save it.

use foldhash::HashSet;
use serde::{Deserialize, Serialize};

use super::layout::{Layout, common_separator, header, is_comment};
use super::{Indicator, Target};

pub const MAX_INDICATORS: usize = 100_000;
const MAX_LIST_BYTES: usize = 64 << 20;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndicatorList {
    /// In the order listed, each once.
    pub indicators: Vec<Indicator>,
    /// To be shown: these were not searched for.
    pub rejected: Vec<Rejected>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejected {
    /// From 1.
    pub line: usize,
    pub text: String,
    pub reason: String,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ListError {
    #[error("the list holds no indicators; give one a line")]
    Empty,
    #[error("the list is not text; save it as CSV, or with one indicator a line")]
    Binary,
    #[error("a sweep takes {MAX_INDICATORS} indicators, in a list of up to {} MiB; split this one", MAX_LIST_BYTES >> 20)]
    TooLong,
}

impl IndicatorList {
    /// Reads one indicator a line, a CSV export, a hosts file or a JSON array, in UTF-8 or UTF-16.
    pub fn read(file: &[u8]) -> Result<Self, ListError> {
        if file.len() > MAX_LIST_BYTES {
            return Err(ListError::TooLong);
        }
        let text = decode(file).replace(" [.] ", "[.]");
        if text.contains('\0') {
            return Err(ListError::Binary);
        }
        if let Ok(items) = serde_json::from_str::<Vec<String>>(&text) {
            return Self::from_items(items);
        }
        let lines = text
            .split('\n')
            .zip(1..)
            .flat_map(|(line, number)| line.split('\r').map(move |it| (number, it.trim())));
        let mut lines = lines.filter(|(_, line)| !line.is_empty());
        let mut layout = Layout::Loose { separator: common_separator(lines.clone().map(|(_, line)| line)) };
        let (mut builder, mut past_header) = (Builder::default(), false);
        while let Some((number, line)) = lines.next() {
            if !past_header && let Some(found) = header(line.trim_start_matches('#')) {
                // What came before a header was the title of the sheet.
                (builder, layout) = (Builder::default(), found);
                past_header = !is_comment(line);
            } else if !is_comment(line) {
                let row = layout.row(line, &mut lines);
                layout.entries(&row).iter().try_for_each(|entry| builder.add(number, entry))?;
                past_header |= builder.has_unmistakable || builder.list.indicators.len() > 3;
            }
        }
        builder.finish()
    }

    /// Takes each item as one indicator.
    pub fn from_items(items: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Self, ListError> {
        let mut builder = Builder::default();
        items.into_iter().zip(1..).try_for_each(|(item, number)| builder.add(number, item.as_ref()))?;
        builder.finish()
    }
}

#[derive(Default)]
struct Builder {
    list: IndicatorList,
    seen: HashSet<Target>,
    has_unmistakable: bool,
}

impl Builder {
    fn add(&mut self, line: usize, text: &str) -> Result<(), ListError> {
        match Indicator::parse(text) {
            Ok(indicator) if self.seen.insert(indicator.target.clone()) => {
                self.has_unmistakable |= indicator.kind() != "text";
                self.list.indicators.push(indicator);
            }
            Ok(_) => {}
            Err(reason) => {
                self.list.rejected.push(Rejected { line, text: text.chars().take(200).collect(), reason })
            }
        }
        let longest = self.list.indicators.len().max(self.list.rejected.len());
        if longest > MAX_INDICATORS { Err(ListError::TooLong) } else { Ok(()) }
    }

    fn finish(self) -> Result<IndicatorList, ListError> {
        if self.list.indicators.is_empty() { Err(ListError::Empty) } else { Ok(self.list) }
    }
}

fn decode(file: &[u8]) -> String {
    let utf16 = |bytes: &[u8], unit: fn([u8; 2]) -> u16| {
        String::from_utf16_lossy(&bytes.as_chunks().0.iter().copied().map(unit).collect::<Vec<_>>())
    };
    match file {
        [0xff, 0xfe, rest @ ..] => utf16(rest, u16::from_le_bytes),
        [0xfe, 0xff, rest @ ..] => utf16(rest, u16::from_be_bytes),
        [0xef, 0xbb, 0xbf, rest @ ..] | rest => String::from_utf8_lossy(rest).into_owned(),
    }
}
