//! Where in a line of a list its indicators stand.

use std::borrow::Cow;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::sync::LazyLock;

use regex::{Captures, Regex};

use super::entry::{bare_title, has_shape};
use super::hosts::{is_among, is_file_name, regex};
use super::ranges::End;

/// Titles of columns that hold indicators, with all but letters and digits removed.
const INDICATOR_COLUMNS: &str = "indicator ioc iocvalue indicatorvalue observable value ip ipaddress address dstip \
    srcip cidr network domain host hostname fqdn url hash filehash md5 sha1 sha256 md5hash sha1hash sha256hash email \
    pattern mutex useragent regkey registrykey namedpipe";
/// Titles of columns that name the file of a hash.
const FILE_COLUMNS: &str = "file filename filepath";
/// Titles under which a feed cites its sources.
const REFERENCE_COLUMNS: &str =
    "reference ref externalreference permalink urlhauslink phishdetailurl terms avatarurl";
/// Titles under which a feed talks about its indicators.
const COMMENTARY_COLUMNS: &str = "galaxy tag org orgc relatedevent comment datetime";
/// Titles that stand beside those of indicators, and are hardly ever a value.
const USUAL_COLUMNS: &str = "type note description firstseen lastseen date";
const MAX_LINES_OF_A_ROW: usize = 200;
const MAX_HEADER_BYTES: usize = 16 << 10;
pub(super) const SEPARATORS: [char; 3] = ['\t', ';', ','];
pub(super) const QUOTES: [char; 8] = ['"', '\'', '`', '“', '”', '‘', '’', '\u{200b}'];

/// What a title says of the values under it. The later it comes here, the less is taken from them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Role {
    /// Each is an entry, whatever it looks like.
    Listed,
    File,
    /// Only what looks like an indicator is one.
    Other,
    /// The same, and no title below it says otherwise.
    Commentary,
    /// Only addresses and hashes. The rest are citations.
    Reference,
}

impl Role {
    pub fn of(title: &str) -> Self {
        let title = bare_title(title.rsplit('.').next().unwrap_or(title));
        let forms = [Some(&*title), title.strip_suffix('s'), title.strip_suffix("es")];
        let known = [
            (INDICATOR_COLUMNS, Self::Listed),
            (FILE_COLUMNS, Self::File),
            (COMMENTARY_COLUMNS, Self::Commentary),
            (REFERENCE_COLUMNS, Self::Reference),
        ];
        let is_its = |titles| forms.iter().flatten().any(|form| is_among(titles, form));
        known.into_iter().find(|(titles, _)| is_its(titles)).map_or(Self::Other, |(_, role)| role)
    }
}

pub(super) struct Table {
    pub separator: char,
    pub roles: Vec<Role>,
}

/// Closes the spaces of `evil [.] com` and `10.1.2.0 255.255.255.0`, and gives the rows of a Markdown table tabs for bars.
/// Snort's `|04|evil|03|com|00|` is no row.
pub(super) fn tidy(text: &str) -> Cow<'_, str> {
    static UNTIDY: LazyLock<Regex> = LazyLock::new(|| {
        regex(concat!(
            r"(?imR)(?<verbatim>^[^A-Za-z\n]{0,8}text:.*|^ *\|[0-9a-f]{2}\|\S*\|00\| *$)| ?[\[({] ?(?:\.|dot|at|@) ?[\])}] ?|^ *\|(?<row>.*[^|\n].*)\| *$",
            r"|(?<end>[.\]][0-9]{1,3})(?:(?:\s+(?:subnet[ _]?|net)?mask[:=]?\s+)(?:0x)?(?<bits>[0-9a-f]{8})(?-u:\b)",
            r"|(?: +| */ ?)0x(?<bare_bits>ff+[ec8]?0*)(?-u:\b)",
            r"|(?:\s+(?:subnet[ _]?|net)?mask[:=]?\s+| +)(?<mask>255(?:\.[0-9]+){3})| +/ ?(?<length>3[0-2]|[12][0-9]|[89])(?-u:\b))",
        ))
    });
    UNTIDY.replace_all(text, |found: &Captures<'_>| {
        let part = |names: [&str; 2]| names.into_iter().find_map(|it| found.name(it)).map(|it| it.as_str());
        let bits = part(["bits", "bare_bits"]);
        let dotted = bits.filter(|it| it.len() == 8).and_then(|it| u32::from_str_radix(it, 16).ok());
        let mask = dotted.map(|it| Ipv4Addr::from_bits(it).to_string());
        let mask = mask.filter(|_| !found.name("bare_bits").is_some_and(|it| is_in_path(text, it.range())));
        match (found.name("row"), mask.as_deref().or(part(["mask", "length"]))) {
            (Some(row), _) => tidy(&row.as_str().replace('|', "\t")).into_owned(),
            (_, Some(mask)) => {
                // The later lines keep their numbers.
                let line_ends = String::from_iter(found[0].matches('\n'));
                format!("{}/{mask}{line_ends}", &found["end"])
            }
            _ if found.name("verbatim").is_some() || bits.is_some() => found[0].to_owned(),
            _ => found[0].replace(' ', ""),
        }
    })
}

/// Whether its word has a slash after it, or one before that which it follows.
fn is_in_path(text: &str, part: Range<usize>) -> bool {
    let is_in_word = |c: &char| !c.is_whitespace() && !SEPARATORS.contains(c) && !QUOTES.contains(c);
    let mut before = text[..part.start].chars().rev().take_while(is_in_word);
    before.any(|c| c == '/') && (before.any(|c| c == '/') || text[part.end..].starts_with('/'))
}

/// The line under the header of a Markdown table.
pub(super) fn is_rule(line: &str) -> bool {
    line.contains("--") && line.contains('\t') && line.chars().all(|c| "-: \t".contains(c))
}

/// The fence of a Markdown block, a sheet's `sep=;`, or brackets of JSON that does not parse.
pub(super) fn is_wrapping(line: &str) -> bool {
    line.strip_prefix("```")
        .is_some_and(|language| language.len() < 12 && language.chars().all(char::is_alphabetic))
        || line.len() == 5 && line.starts_with("sep=")
        || line.chars().all(|c| "[]{}, ".contains(c))
}

/// The key and the text of a line of JSON that does not parse as a whole. A number or a bracket has no text.
pub(super) fn json_member(line: &str) -> Option<(&str, String)> {
    let (key, value) = line.strip_prefix('"')?.split_once("\":").filter(|(key, _)| !key.contains('"'))?;
    let value = value.trim().trim_end_matches(',');
    let has_no_text = is_among("[ { [] {} true false null", value) || value.parse::<f64>().is_ok();
    Some((key, if has_no_text { String::new() } else { serde_json::from_str(value).ok()? }))
}

/// The folder is often the one in which the list's author kept the sample.
pub(super) fn without_folder(path: &str) -> &str {
    path.rsplit(['/', '\\']).next().unwrap_or(path)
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

/// Whether there are several rows with the separator, and all have as many.
pub(super) fn has_even_rows<'a>(rows: impl Iterator<Item = &'a str>, separator: char) -> bool {
    let mut widths = rows.map(|row| cells(row, separator).count()).filter(|&it| it > 1);
    let first = widths.next();
    widths.try_fold(1, |rows, width| (Some(width) == first).then_some(rows + 1)).is_some_and(|rows| rows >= 3)
}

/// The titles of a header that names both ends of a range, whether or not it heads a [`Table`].
pub(super) struct RangeColumns {
    pub separator: char,
    pub ends: Vec<Option<(End, bool)>>,
}

impl RangeColumns {
    pub fn headed(line: &str) -> Option<Self> {
        (line.len() <= MAX_HEADER_BYTES && !line.contains(['.', ':'])).then_some(())?;
        let separator = SEPARATORS.into_iter().find(|&separator| line.contains(separator))?;
        let ends = Vec::from_iter(cells(line, separator).map(End::of));
        let has = |wanted| ends.iter().flatten().any(|&(end, _)| end == wanted);
        (has(End::First) && has(End::Last)).then_some(Self { separator, ends })
    }
}

impl Table {
    /// The table that the line heads. Where a header is not `expected`, two of its titles must be known.
    pub fn headed(line: &str, expected: bool, is_above_rule: bool) -> Option<Self> {
        // Most lines are rows, and show it at once.
        let may_be_titles =
            expected || is_above_rule || !line.contains(['.', ':']) && line.contains(SEPARATORS);
        (may_be_titles && line.len() <= MAX_HEADER_BYTES).then_some(())?;
        let separator = SEPARATORS.into_iter().max_by_key(|&separator| cells(line, separator).count())?;
        let titles: Vec<&str> = cells(line, separator).collect();
        let table = Self { separator, roles: titles.iter().map(|title| Role::of(title)).collect() };
        let is_known = |(title, role): &(&&str, &Role)| {
            **role != Role::Other || is_among(USUAL_COLUMNS, &bare_title(title))
        };
        let is_header = table.lists_any()
            && (expected || is_above_rule || titles.iter().zip(&table.roles).filter(is_known).count() > 1)
            || is_above_rule
                && titles.iter().all(|title| title.chars().all(|c| c.is_alphabetic() || " _".contains(c)));
        (is_header && !titles.iter().any(|title| has_shape(title) || is_file_name(title))).then_some(table)
    }

    pub fn width(&self) -> usize {
        self.roles.len()
    }

    pub fn lists_any(&self) -> bool {
        self.roles.contains(&Role::Listed)
    }

    /// A row may lack its last cells, but a line of one cell, or one of another width after a gap, is something else.
    pub fn has_row(&self, line: &str, follows_gap: bool) -> bool {
        let width = cells(line, self.separator).count();
        width == self.width() || width > 1 && !follows_gap || self.end_of(Place::Start, line) == Place::Quoted
    }

    fn end_of(&self, start: Place, line: &str) -> Place {
        line.chars().fold(start, |place, c| place.after(c, self.separator))
    }

    /// The row that starts with this line. It takes more lines while a quoted cell is open, if that ever closes.
    pub fn row<'a>(
        &self,
        line: &'a str,
        rest: &mut (impl Iterator<Item = (usize, &'a str)> + Clone),
    ) -> Cow<'a, str> {
        let (mut place, mut row, mut ahead) =
            (self.end_of(Place::Start, line), Cow::from(line), rest.clone());
        for _ in 0..MAX_LINES_OF_A_ROW {
            if place != Place::Quoted {
                *rest = ahead;
                return row;
            }
            let Some((_, next)) = ahead.next() else { break };
            place = self.end_of(place, next);
            row.to_mut().extend([" ", next]);
        }
        line.into()
    }
}

/// Splits at the separator outside double quotes.
pub(super) fn cells(line: &str, separator: char) -> impl Iterator<Item = &str> {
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
