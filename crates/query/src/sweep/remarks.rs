//! Tells the indicators of a line from what people write around them: bullets, numbers, headings and remarks.

use std::borrow::Cow;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::sync::LazyLock;

use regex::{Captures, Regex};

use super::Indicator;
use super::entry::{has_shape, is_verbatim, kind_named, labelled, refang};
use super::hosts::{has_usual_ending, host, is_among, is_file_name, regex};
use super::ranges::DASHED;
use super::spot::{SINKS, holds_any};
use super::titles::Role;

/// A line of nothing but these words introduces a part of the list.
const HEADING_WORDS: &str = "indicators iocs of compromise ip ips ipv4 ipv6 addresses network networks domain \
    domains host hosts hostnames names url urls file files hash hashes md5 sha1 sha256 sha-1 sha-256 email emails \
    c2 servers malicious and";
const MOST_WORDS_OF_A_PHRASE: usize = 4;
pub(super) const SEPARATORS: [char; 3] = ['\t', ';', ','];
pub(super) const QUOTES: [char; 8] = ['"', '\'', '`', '“', '”', '‘', '’', '\u{200b}'];

static REMARK: LazyLock<Regex> = LazyLock::new(|| {
    regex(r"\t|\s+(?:[-–—|#;]|--|//|<-|->|=>)\s|\s+#|[,;:]\s|\s+[(\[][^()\[\]]*[)\]][.,;]?$")
});
static AGENT_OR_PATH: LazyLock<Regex> =
    LazyLock::new(|| regex(r"^(?:[A-Za-z-]+/[0-9]|[^\s,;]*\\[^.]|~?/[\w.])"));

/// Closes the spaces of `evil [.] com` and `10.1.2.0 255.255.255.0`, and gives the rows of a Markdown table tabs for bars.
/// Snort's `|04|evil|03|com|00|` is no row.
pub fn tidy(text: &str) -> Cow<'_, str> {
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
            (_, Some(mask)) => format!("{}/{mask}", &found["end"]),
            _ if found.name("verbatim").is_some() || bits.is_some() => found[0].to_owned(),
            _ => found[0].replace(' ', ""),
        }
    })
}

/// Moves a mask up to the line of its address, where [`tidy`] finds it. The later lines keep their numbers.
pub(super) fn with_masks_joined(text: &str) -> Cow<'_, str> {
    static MASKED: LazyLock<Regex> = LazyLock::new(|| {
        regex(
            r"(?i)[.\]][0-9]{1,3}\s+(?:subnet[ _]?|net)?mask[:=]?\s+(?:255(?:\.[0-9]+){3}|(?:0x)?[0-9a-f]{8}(?-u:\b))",
        )
    });
    MASKED.replace_all(text, |found: &Captures<'_>| {
        found[0].replace('\n', " ") + &String::from_iter(found[0].matches('\n'))
    })
}

/// Whether its word has a slash after it, or one before that which it follows.
fn is_in_path(text: &str, part: Range<usize>) -> bool {
    let is_in_word = |c: &char| !c.is_whitespace() && !SEPARATORS.contains(c) && !QUOTES.contains(c);
    let mut before = text[..part.start].chars().rev().take_while(is_in_word);
    before.any(|c| c == '/') && (before.any(|c| c == '/') || text[part.end..].starts_with('/'))
}

/// The separator that several lines have, and at least half of them, since a table may have a title.
pub(super) fn common_separator<'a>(lines: impl Iterator<Item = &'a str> + Clone) -> Option<char> {
    let enough = lines.clone().count().div_ceil(2).max(2);
    let lines_with = |separator| lines.clone().filter(|line| cells(line, separator).nth(1).is_some()).count();
    SEPARATORS.into_iter().find(|&separator| lines_with(separator) >= enough)
}

/// Whether there are several rows with the separator, and all have as many.
pub(super) fn has_even_rows<'a>(rows: impl Iterator<Item = &'a str>, separator: char) -> bool {
    let mut widths = rows.map(|row| cells(row, separator).count()).filter(|&it| it > 1);
    let first = widths.next();
    widths.try_fold(1, |rows, width| (Some(width) == first).then_some(rows + 1)).is_some_and(|rows| rows >= 3)
}

/// Splits at the separator outside double quotes. Entries are slices of their line, which CSV's readers cannot give.
fn cells(line: &str, separator: char) -> impl Iterator<Item = &str> {
    let mut is_quoted = false;
    let ends_cell = move |c: char| {
        is_quoted ^= c == '"';
        c == separator && !is_quoted
    };
    line.split(ends_cell).map(|cell| cell.trim().trim_matches(QUOTES).trim())
}

/// The folder is often the one in which the list's author kept the sample.
pub fn without_folder(path: &str) -> &str {
    path.rsplit(['/', '\\']).next().unwrap_or(path)
}

/// What the line says, without its bullet, its number and its comment. Nothing if it is a rule, or a heading
/// that ends in a colon.
pub(super) fn content(line: &str) -> &str {
    static BULLET: LazyLock<Regex> = LazyLock::new(|| {
        regex(
            r"^(?:[•◦▪●■‣·→\u{f0b7}]\s*|(?:[-*+>–—o]|\[[ xX]\]|[(\[]?(?:[0-9]{1,5}|[a-z])[.)\]:])\s+|[0-9]{1,5}\))+",
        )
    });
    let line = &line[BULLET.find(line).map_or(0, |bullet| bullet.end())..];
    if is_verbatim(line) {
        return line;
    }
    let line = [" #", "\t#"].iter().fold(line, |line, mark| line.split(mark).next().unwrap_or(line));
    let whole = unwrapped(line.trim());
    if is_heading(whole) && whole.ends_with(':') || whole.chars().all(|c| "-=_*|:+`~\t ".contains(c)) {
        ""
    } else {
        line
    }
}

/// Whether a line's [`content`] is nothing, or a heading such as `Domains`.
pub fn is_only_layout(content: &str) -> bool {
    let whole = unwrapped(content.trim());
    whole.is_empty() || is_heading(whole)
}

/// Such as `C2:` or `(domain)`, but not a cell of a row.
pub(super) fn names_a_kind(text: &str) -> bool {
    let words = text.trim_matches(|c: char| !c.is_alphanumeric() && !SEPARATORS.contains(&c));
    !words.is_empty() && (is_heading(words) || kind_named(words).is_some())
}

/// The value of `Tool: mimikatz` or `Username - mallory`, and nothing of a label that stands alone. Any other line
/// stays whole, and so does one with a label of a [known kind](labelled), which says how to read its value.
pub(super) fn after_label(line: &str) -> &str {
    static LABEL: LazyLock<Regex> = LazyLock::new(|| {
        regex(
            r"^[ *_`]*(?<label>\pL[\w ()/'-]*?)[*_`]*(?:(?<colon>:[*_`]*(?:\s|$)|：)|\t|\s(?:[-–—=|]|->|=>)\s)\s*",
        )
    });
    let is_phrase = |text: &str| text.split_whitespace().count() <= MOST_WORDS_OF_A_PHRASE;
    let Some(found) = LABEL.captures(line) else { return line };
    let (label, value) = (&found["label"], &line[found.get_match().end()..]);
    let is_label = if found.name("colon").is_some() { is_phrase(label) } else { kind_named(label).is_some() };
    // A sentence is a remark on what stands before it.
    let is_value = AGENT_OR_PATH.is_match(value) || REMARK.split(value).next().is_some_and(is_phrase);
    if is_label && is_value && (value.is_empty() || labelled(line).is_none()) { value } else { line }
}

/// The entries of a line's [`content`], or why it is not searched for.
pub(super) fn entries(line: &str, separator: Option<char>) -> Result<Vec<&str>, &'static str> {
    if is_verbatim(line) {
        return Ok(vec![line]);
    }
    let line = line.split(" ;").next().unwrap_or(line);
    let whole = unwrapped(line.trim());
    if is_only_layout(line) {
        return Ok(Vec::new());
    }
    let value = labelled(whole).map_or(whole, |(_, value)| after_label(value));
    let is_agent_or_path = AGENT_OR_PATH.is_match(value);
    if is_agent_or_path && value.starts_with("Mozilla/") {
        return Ok(whole.split('\t').take(1).collect());
    }
    let mut found = with_shape(line, separator);
    // `psexec, rclone` is a list, but `evil.com, phishing` an indicator with a remark.
    let words: Vec<_> = whole.split(", ").map(unwrapped).collect();
    let is_list = words.len() > if found.is_empty() { 1 } else { 2 };
    if is_list && separator.is_none() && !words.iter().any(|word| word.contains(ends_word)) {
        return Ok(words);
    }
    if is_agent_or_path {
        // `my report.zip` in a path is no name, but a hash may follow the path.
        found.retain(|word| {
            Indicator::parse(word).is_ok_and(|it| it.target.kind() != "domain" || has_usual_ending(word))
        });
    } else if !found.is_empty() {
        if found != [line] {
            found.extend(file_names(line, separator));
        }
        return Ok(found);
    }

    let remark = REMARK.find(value).map_or(value.len(), |remark| remark.start());
    let others =
        found.iter().take(1).filter_map(|it| value.find(it)).chain(separator.and_then(|it| value.find(it)));
    let head = unwrapped(value[..others.fold(remark, usize::min)].trim());
    let mut words = head.split_whitespace();
    let (first, count) = (words.next().unwrap_or(head), head.split_whitespace().count());
    let entry = match () {
        _ if head.is_empty() => whole,
        _ if whole.ends_with(':') => return Err("it reads as a heading"),
        _ if !is_agent_or_path && is_identifier(first) && words.all(is_plain_word) && count > 1 => first,
        _ if count > MOST_WORDS_OF_A_PHRASE
            && !is_agent_or_path
            && value == whole
            && !line.starts_with(QUOTES) =>
        {
            return Err("it reads as a sentence; write `text:` before it to search for it as it stands");
        }
        // The label stays if nothing was cut, so that it is checked.
        _ if head == value => whole,
        _ => head,
    };
    // `a.exe, b.exe` is not `a.exe` with a remark.
    let after = value[remark..].split([' ', '\t', ',', ';', ':']).map(unwrapped);
    let more = after.filter(|word| is_file_name(word) && !is_agent_or_path);
    Ok([entry].into_iter().chain(more).chain(found).collect())
}

/// The addresses, names, URLs and hashes of a line, and its failed attempts at them.
pub(super) fn with_shape(line: &str, separator: Option<char>) -> Vec<&str> {
    let words = DASHED.split(line).flat_map(|part| words(part, separator));
    let mut found: Vec<&str> = words.filter(|item| has_shape(item)).collect();
    found.extend(DASHED.find_iter(line).map(|range| range.as_str()));
    if matches!(found[..], [first, _, ..] if SINKS.contains(&first)) {
        found.remove(0);
    }
    found
}

/// The files that a line names beside its indicators. One with no known ending can be told only by a path.
pub(super) fn file_names(line: &str, separator: Option<char>) -> impl Iterator<Item = &str> {
    words(line, separator).filter_map(|word| {
        // `sha256sum` puts a star before the name.
        let name = without_folder(word).trim_start_matches('*');
        let name = if is_file_name(&refang(name)) {
            Some(unwrapped(name.rsplit([':', '=']).next()?)).filter(|name| !name.starts_with('.'))?
        } else {
            let is_path = word.strip_prefix('/').is_some_and(|rest| rest.trim_matches('/').contains('/'));
            word.strip_prefix("./").or(is_path.then_some(word))?
        };
        (!has_shape(word)).then_some(name)
    })
}

fn words(text: &str, separator: Option<char>) -> impl Iterator<Item = &str> {
    cells(text, separator.unwrap_or('\t'))
        .flat_map(|cell| cell.split(ends_word))
        .flat_map(|word| word.split("]("))
        .flat_map(items)
        .flat_map(hosts_between_slashes)
        .map(without_attachments)
}

/// `a.com/b.com` is no URL.
fn hosts_between_slashes(word: &str) -> impl Iterator<Item = &str> {
    let is_host = |part: &str| {
        let part = refang(part);
        host(&part).is_some_and(|it| it.kind() == "address" || has_usual_ending(&part))
    };
    let is_list = word.contains('/') && word.split('/').all(is_host) && host(&refang(word)).is_none();
    word.split(move |c| is_list && c == '/')
}

/// Without a bullet or a remark in brackets that touches an indicator. Before a name, a star is a wildcard.
fn without_attachments(word: &str) -> &str {
    let after_star =
        word.strip_prefix('*').filter(|rest| host(&refang(rest)).is_some_and(|it| it.kind() != "domain"));
    let mut bare = after_star.unwrap_or_else(|| word.trim_start_matches(['-', '+', '–']));
    if bare.ends_with([')', ']'])
        && let Some(open) = bare.rfind(['(', '['])
    {
        bare = unwrapped(&bare[..open]);
    }
    if bare.len() < word.len() && (has_shape(bare) || is_file_name(bare)) { bare } else { word }
}

/// Footnotes, dashes and arrows need no space beside them, and Chinese and Japanese put none beside any mark.
fn ends_word(c: char) -> bool {
    c.is_whitespace()
        || matches!(c, '"' | '<' | '>')
        || !c.is_ascii() && "，、；：（）【】「」—†‡•→⇒«»¹²³⁰⁴⁵⁶⁷⁸⁹".contains(c)
}

/// Splits at commas, semicolons, bars and `#`, but inside a URL's path only where another indicator follows.
fn items(word: &str) -> Vec<&str> {
    let (mut spans, mut start, mut in_path) = (Vec::new(), 0, false);
    for part in word.split([',', ';', '|', '#']) {
        let end = start + part.len();
        if in_path && !has_shape(unwrapped(part)) && !holds_any(part) {
            start = spans.pop().map_or(start, |(start, _)| start);
        } else {
            in_path = part.split_once("//").is_some_and(|(_, rest)| rest.contains('/'));
        }
        spans.push((start, end));
        start = end + 1;
    }
    spans.into_iter().map(|(start, end)| unwrapped(&word[start..end])).collect()
}

/// Without the quotes, emphasis, brackets and punctuation of the sentence around it.
fn unwrapped(mut text: &str) -> &str {
    const MOST_LAYERS: usize = 8;
    for _ in 0..MOST_LAYERS {
        let mut inner = text.trim_matches(SEPARATORS).trim_matches(QUOTES);
        inner = inner.strip_prefix("**").unwrap_or(inner);
        inner = inner.strip_suffix("**").unwrap_or(inner);
        if !inner.ends_with("..") {
            inner =
                inner.strip_suffix(['.', '!', '?', '。']).filter(|it| !it.ends_with('?')).unwrap_or(inner);
        }
        for (open, close) in [('(', ')'), ('[', ']'), ('<', '>')] {
            let (opens, closes) = (inner.matches(open).count(), inner.matches(close).count());
            let (after, before) = (inner.strip_prefix(open), inner.strip_suffix(close));
            inner = match (after, before) {
                (Some(after), _) if opens > closes => after,
                (_, Some(before)) if closes > opens => before,
                (Some(_), Some(before)) => &before[1..],
                _ => inner,
            };
        }
        inner = inner.strip_suffix(':').filter(|it| it.contains('.') && !it.contains(' ')).unwrap_or(inner);
        if inner.len() == text.len() {
            break;
        }
        text = inner;
    }
    text
}

fn is_heading(line: &str) -> bool {
    let title = line.trim_end_matches([':', '*']).to_ascii_lowercase();
    Role::of(&title) == Role::Listed && !title.contains('.')
        || title.split([' ', '/']).all(|word| is_among(HEADING_WORDS, word))
}

fn is_identifier(word: &str) -> bool {
    is_file_name(word) || word.len() >= 6 && word.contains(|c: char| c.is_ascii_digit() || c == '_')
}

fn is_plain_word(word: &str) -> bool {
    unwrapped(word).chars().all(char::is_alphanumeric)
}
