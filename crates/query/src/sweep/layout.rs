//! Where in a line of a list its indicators stand.

use std::borrow::Cow;

use super::Indicator;

/// Titles of columns that hold indicators, with all but letters and digits removed.
const INDICATOR_COLUMNS: &str = "indicator indicators ioc iocs iocvalue indicatorvalue observable value ip ips ipaddress \
    address dstip srcip cidr network domain domains host hostname fqdn url hash filehash md5 sha1 sha256 md5hash \
    sha1hash sha256hash email";
const MAX_LINES_OF_A_ROW: usize = 200;
const SEPARATORS: [char; 3] = ['\t', ';', ','];
const QUOTES: [char; 4] = ['"', '\'', '`', '\u{200b}'];

pub(super) enum Layout {
    /// A header names the columns that hold indicators.
    Columns { separator: char, wanted: Vec<usize> },
    /// What has the shape of an indicator is one and the rest is remarks. URLs may hold commas and semicolons, so
    /// only the `separator` of a table ends one.
    Loose { separator: Option<char> },
}

pub(super) fn is_comment(line: &str) -> bool {
    line.starts_with(['#', ';']) || line.starts_with("//")
}

/// The separator that several lines have, and at least half of them, since a table may have a title.
pub(super) fn common_separator<'a>(lines: impl Iterator<Item = &'a str> + Clone) -> Option<char> {
    let rows = lines.filter(|line| !is_comment(line));
    let enough = rows.clone().count().div_ceil(2).max(2);
    let rows_with = |separator| rows.clone().filter(|row| cells(row, separator).nth(1).is_some()).count();
    SEPARATORS.into_iter().find(|&separator| rows_with(separator) >= enough)
}

/// The layout that the line announces, if it is a header.
pub(super) fn header(line: &str) -> Option<Layout> {
    let is_title = |cell: &str| {
        let title = cell.to_ascii_lowercase().replace([' ', '_', '-'], "");
        INDICATOR_COLUMNS.split_whitespace().any(|known| known == title)
    };
    let separator = SEPARATORS.into_iter().max_by_key(|&separator| cells(line, separator).count())?;
    let titles: Vec<&str> = cells(line, separator).collect();
    let wanted: Vec<usize> = (0..titles.len()).filter(|&at| is_title(titles[at])).collect();
    match titles[..] {
        _ if wanted.is_empty() || titles.iter().any(|title| is_unmistakable(title)) => None,
        [_] => Some(Layout::Loose { separator: None }),
        _ => Some(Layout::Columns { separator, wanted }),
    }
}

impl Layout {
    /// The row that starts with this line. It takes more lines while a quoted cell is open, if that ever closes.
    pub fn row<'a>(
        &self,
        line: &'a str,
        rest: &mut (impl Iterator<Item = (usize, &'a str)> + Clone),
    ) -> Cow<'a, str> {
        let Self::Columns { separator, .. } = *self else { return line.into() };
        let after = |place: Place, line: &str| line.chars().fold(place, |place, c| place.after(c, separator));
        let (mut place, mut row, mut ahead) = (after(Place::Start, line), Cow::from(line), rest.clone());
        for _ in 0..MAX_LINES_OF_A_ROW {
            if place != Place::Quoted {
                *rest = ahead;
                return row;
            }
            let Some((_, next)) = ahead.next() else { break };
            place = after(place, next);
            row.to_mut().extend([" ", next]);
        }
        line.into()
    }

    pub fn entries<'a>(&self, line: &'a str) -> Vec<&'a str> {
        match self {
            Self::Columns { separator, wanted } => cells(line, *separator)
                .enumerate()
                .filter(|(at, cell)| wanted.contains(at) && !cell.is_empty())
                .map(|(_, cell)| cell)
                .collect(),
            Self::Loose { separator } => loose_entries(line, *separator),
        }
    }
}

fn loose_entries(line: &str, separator: Option<char>) -> Vec<&str> {
    let line =
        [" #", "\t#", " ;"].iter().fold(line, |line, mark| line.split(mark).next().unwrap_or(line)).trim();
    let line = ["- ", "* ", "• "].iter().find_map(|bullet| line.strip_prefix(bullet)).unwrap_or(line);
    let whole = line.trim_matches(SEPARATORS).trim_matches(QUOTES);
    if !line.contains([' ', '\t', ',', ';']) {
        return vec![whole];
    }
    let words = cells(line, separator.unwrap_or('\t')).flat_map(|cell| cell.split([' ', '\t', '"']));
    let mut found: Vec<&str> = words.flat_map(items).filter(|item| is_unmistakable(item)).collect();
    if matches!(found[..], ["0.0.0.0" | "127.0.0.1" | "::1" | "::", _, ..]) {
        found.remove(0);
    }
    if found.is_empty() && !whole.is_empty() { vec![whole] } else { found }
}

/// Splits at commas and semicolons, but inside a URL's path only where another indicator follows.
fn items(word: &str) -> Vec<&str> {
    let (mut spans, mut start, mut in_path) = (Vec::new(), 0, false);
    for part in word.split([',', ';']) {
        let end = start + part.len();
        if in_path && !is_unmistakable(part.trim_matches(QUOTES)) {
            start = spans.pop().map_or(start, |(start, _)| start);
        } else {
            in_path = part.split_once("//").is_some_and(|(_, rest)| rest.contains('/'));
        }
        spans.push((start, end));
        start = end + 1;
    }
    spans
        .into_iter()
        .map(|(start, end)| word[start..end].trim_matches(SEPARATORS).trim_matches(QUOTES))
        .collect()
}

/// Splits at the separator outside double quotes.
fn cells(line: &str, separator: char) -> impl Iterator<Item = &str> {
    let mut place = Place::Start;
    let ends_cell = move |c: char| {
        place = place.after(c, separator);
        c == separator && place == Place::Start
    };
    line.split(ends_cell).map(|cell| cell.trim().trim_matches(QUOTES).trim())
}

/// Only a quote at the start of a cell opens one, so `5" disk` swallows nothing.
#[derive(Clone, Copy, PartialEq)]
enum Place {
    Start,
    Bare,
    Quoted,
    Closed,
}

impl Place {
    fn after(self, c: char, separator: char) -> Self {
        match (self, c) {
            (Self::Quoted, '"') => Self::Closed,
            (Self::Quoted, _) | (Self::Start | Self::Closed, '"') => Self::Quoted,
            _ if c == separator => Self::Start,
            (Self::Start, ' ') => Self::Start,
            _ => Self::Bare,
        }
    }
}

fn is_unmistakable(text: &str) -> bool {
    text.contains("://") || Indicator::parse(text).is_ok_and(|indicator| indicator.kind() != "text")
}
