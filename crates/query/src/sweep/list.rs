//! Reads a list of indicators as feeds publish it and people save it.

use foldhash::HashSet;
use serde::{Deserialize, Serialize};

use super::{Indicator, Target};

pub const MAX_INDICATORS: usize = 100_000;
const MAX_LIST_BYTES: usize = 64 << 20;
/// Titles of columns that hold indicators, with all but letters and digits removed.
const INDICATOR_COLUMNS: &str = "indicator indicators ioc iocs iocvalue indicatorvalue observable value ip ips ipaddress \
    address dstip srcip cidr network domain domains host hostname fqdn url hash filehash md5 sha1 sha256 md5hash \
    sha1hash sha256hash email";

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
        let mut columns: Option<Vec<usize>> = None;
        let (mut builder, mut past_header) = (Builder::default(), false);
        for (number, line) in lines.filter(|(_, line)| !line.is_empty()) {
            let is_comment = line.starts_with(['#', ';']) || line.starts_with("//");
            if !past_header && let Some(found) = header(line.trim_start_matches('#')) {
                // What came before a header was the title of the sheet.
                (builder, columns) = (Builder::default(), Some(found));
                past_header = !is_comment;
            } else if !is_comment {
                entries(line, columns.as_deref()).iter().try_for_each(|entry| builder.add(number, entry))?;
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

/// Splits at commas, semicolons and tabs outside double quotes.
fn cells(line: &str) -> impl Iterator<Item = &str> {
    let mut in_quotes = false;
    let ends_cell = move |c: char| {
        in_quotes ^= c == '"';
        !in_quotes && matches!(c, ',' | ';' | '\t')
    };
    line.split(ends_cell).map(|cell| cell.trim().trim_matches(['"', '\'', '`', '\u{200b}']).trim())
}

/// The columns that hold indicators, if the line is a header.
fn header(line: &str) -> Option<Vec<usize>> {
    let is_title = |cell: &str| {
        let title = cell.to_ascii_lowercase().replace([' ', '_', '-'], "");
        INDICATOR_COLUMNS.split_whitespace().any(|known| known == title)
    };
    let columns: Vec<usize> =
        cells(line).enumerate().filter(|(_, it)| is_title(it)).map(|(at, _)| at).collect();
    (!columns.is_empty() && !cells(line).any(is_unmistakable)).then_some(columns)
}

fn is_unmistakable(text: &str) -> bool {
    text.contains("://") || Indicator::parse(text).is_ok_and(|indicator| indicator.kind() != "text")
}

fn entries<'a>(line: &'a str, columns: Option<&[usize]>) -> Vec<&'a str> {
    if let Some(columns) = columns {
        let wanted = cells(line).enumerate().filter(|(at, cell)| columns.contains(at) && !cell.is_empty());
        return wanted.map(|(_, cell)| cell).collect();
    }
    let line =
        [" #", "\t#", " ;"].iter().fold(line, |line, mark| line.split(mark).next().unwrap_or(line)).trim();
    let line = ["- ", "* ", "• "].iter().find_map(|bullet| line.strip_prefix(bullet)).unwrap_or(line);
    let whole = line.trim_end_matches(',').trim_matches(['"', '\'', '`', '\u{200b}']);
    if !line.contains([' ', '\t', ',', ';']) {
        return vec![whole];
    }
    // With no header, what has the shape of an indicator is one and the rest is remarks.
    let mut found: Vec<&str> =
        cells(line).flat_map(str::split_whitespace).filter(|it| is_unmistakable(it)).collect();
    if matches!(found[..], ["0.0.0.0" | "127.0.0.1" | "::1" | "::", _, ..]) {
        found.remove(0);
    }
    if found.is_empty() { vec![whole] } else { found }
}
