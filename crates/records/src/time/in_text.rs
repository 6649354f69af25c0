//! Finds a time in free text.

use std::ops::Range;

use spoor_model::Timestamp;

use super::civil::value;
use super::epoch::epoch;
use super::names::{Name, is_name_of_time};
use super::written::{scan_clock, scan_month_and_day};
use super::{Civil, DAY, TimeRules, Written, scan, small_letters};
use crate::edition::{Change, Edition};

/// How far into a line of text its time may start.
const TEXT_REACH: usize = 100;

/// Also gives where it starts.
pub(crate) fn in_text(line: &[u8], rules: &TimeRules) -> Option<(usize, Written)> {
    let (edition, marked) = (rules.edition, || marked_number(line).map(|found| (0, found)));
    if rules.settings.format.is_none() && !may_hold_time(line) {
        return marked();
    }
    // A mark may stand anywhere, and so in what a client sent.
    let marked_first = || {
        marked_number(line)
            .filter(|_| edition.lacks(Change::ClientTextIsDistrusted) || line.starts_with(b"[1"))
    };
    let at_start = leading_number(line)
        .or_else(marked_first)
        .or_else(|| scan_month_and_day(line, edition).map(Written::Civil))
        .or_else(|| edition.has(Change::RegionalTimes).then(|| short_date(line, rules))?);
    if let Some(found) = at_start {
        return Some((0, found));
    }
    // The number may be an ID, so any date that the line states comes first.
    further_in(line, rules, marked).or_else(|| Some((0, Written::Instant(first_cell(line, rules)?))))
}

/// A whole number since 1970 that a line starts with. One that gives no recent time is more likely an ID.
fn first_cell(line: &[u8], rules: &TimeRules) -> Option<Timestamp> {
    rules.edition.has(Change::EpochInFirstCell).then_some(())?;
    let start = usize::from(line.starts_with(b"\""));
    let end = start + line[start..].iter().take_while(|byte| byte.is_ascii_digit()).count();
    let is_cell = matches!(end - start, 10 | 13 | 16 | 19) && b"\",;| \t".contains(line.get(end)?);
    let Written::Instant(time) = is_cell.then(|| epoch(&line[start..end]))?? else { return None };
    (rules.file_time.minus(1000 * DAY)..=rules.latest()).contains(&time).then_some(time)
}

fn further_in(
    line: &[u8],
    rules: &TimeRules,
    marked: impl Fn() -> Option<(usize, Written)>,
) -> Option<(usize, Written)> {
    let edition = rules.edition;
    let Some((index, found)) = word_starts(line)
        .filter_map(|index| Some((index, time_at(&line[index..], rules, edition)?)))
        .filter(|&(index, _)| {
            let is_laid_out = || rules.by_layout(&line[index..]).is_some();
            !(edition.has(Change::DatesInProse) && is_inside_other_text(&line[..index])) || is_laid_out()
        })
        .find(|&(index, _)| {
            let label = line[..index].rsplit(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
            let mut label = label.skip_while(|word| matches!(*word, b"at" | b"on" | b"is"));
            !Name::new(label.next().into_iter()).is_not_the_event()
        })
    else {
        return marked();
    };
    if edition.has(Change::ClientTextIsDistrusted)
        && line.starts_with(b"[")
        && is_value(&line[..index])
        && let Some(marked) = marked()
    {
        return Some(marked);
    }
    (!is_in_trace(&line[..index])).then_some((index, found))
}

/// Whether a time after this start of its line is a part of an ID, of a quoted sentence or of an expression.
fn is_inside_other_text(before: &[u8]) -> bool {
    let has_words = |text: &[u8]| {
        let is_word =
            |word: &&[u8]| word.len() > 1 && word.iter().all(u8::is_ascii_alphabetic) && !is_level(word);
        text.split(u8::is_ascii_whitespace).filter(is_word).nth(1).is_some()
    };
    let mut open = None;
    for (at, &byte) in before.iter().enumerate().filter(|(_, byte)| matches!(byte, b'"' | b'\'')) {
        let last = before[..at].last();
        match open {
            None if last.is_some_and(|it| b" \t,;|=(:".contains(it)) => open = Some(at),
            Some(start) if before[start] == byte && last != Some(&b'\\') && at + 2 < before.len() => {
                open = None
            }
            _ => {}
        }
    }
    let is_in_id = matches!(before, [.., last, b'_'] if last.is_ascii_alphanumeric())
        || matches!(before, [.., b'0'..=b'9', b'-' | b'.' | b'#' | b'@']);
    let is_literal = matches!(before, [.., b'\'']) && !before.contains(&b'{') && has_words(before);
    is_in_id || is_literal || open.is_some_and(|start| has_words(&before[start + 1..]))
}

/// The first date with a clock near the start of a text, whatever it is the time of, and where it stands.
pub(crate) fn find_with_clock(text: &[u8]) -> Option<Range<usize>> {
    if !may_hold_time(text) {
        return None;
    }
    word_starts(text).find_map(|start| {
        let (_, length) = scan(&text[start..], Edition::OF_STRUCTURE).filter(|(civil, _)| civil.has_clock)?;
        Some(start..start + length)
    })
}

/// MySQL's `260301 10:07:00`. A number that gives no recent date is more likely a process's.
fn short_date(line: &[u8], rules: &TimeRules) -> Option<Written> {
    let (digits, rest) = line.split_at_checked(6).filter(|(it, _)| it.iter().all(u8::is_ascii_digit))?;
    let (clock, _) = scan_clock(rest.strip_prefix(b" ")?.trim_ascii_start())?;
    let [year, month, day] = [0, 2, 4].map(|at| value(&digits[at..at + 2]) as u8);
    let civil = Civil { year: Some(2000 + i16::from(year)), month, day, ..clock };
    let recent = rules.file_time.minus(1000 * DAY)..=rules.latest();
    rules.resolve(civil).filter(|time| recent.contains(time)).map(|_| Written::Civil(civil))
}

/// The time of day of a line that starts with one, perhaps after its level or a date that is not understood.
pub(crate) fn leading_clock(line: &[u8]) -> Option<Civil> {
    const REACH: usize = 32;
    let colon = memchr::memchr(b':', &line[..line.len().min(REACH)])?;
    let start = colon - line[..colon].iter().rev().take_while(|byte| byte.is_ascii_digit()).count();
    let (clock, length) = scan_clock(&line[start..]).filter(|_| line.get(colon + 3) == Some(&b':'))?;
    let next = line[start + length..].split(|byte| b" ],".contains(byte)).find(|word| !word.is_empty());
    if matches!(next, Some(b"elapsed" | b"remaining")) {
        return None;
    }
    let mut words = line[..start].split(|byte| b" []".contains(byte)).filter(|word| !word.is_empty());
    let is_date = words.clone().count() <= 4 && words.clone().any(|word| word[0].is_ascii_digit());
    let is_apart = !line[0].is_ascii_whitespace() && matches!(line[..start], [] | [.., b' ' | b'[']);
    (is_apart && (is_date || words.all(is_level))).then_some(clock)
}

pub(crate) fn is_level(word: &[u8]) -> bool {
    const LEVELS: [&str; 11] = [
        "trace", "debug", "info", "notice", "warn", "warning", "error", "fatal", "severe", "crit", "critical",
    ];
    LEVELS.iter().any(|level| level.as_bytes().eq_ignore_ascii_case(word))
}

/// Whether a time that follows this start of its line is a header's or a key's value, or lies within a longer one.
pub(crate) fn is_labelled(before: &[u8]) -> bool {
    let label = before.split(|&byte| byte == b' ').next().and_then(|word| word.strip_suffix(b":"));
    before.first().is_some_and(u8::is_ascii_whitespace)
        || label.is_some_and(|label| !is_level(label) && !label.contains(&b':'))
        || is_value(before)
        || is_in_sentence(before)
}

/// As `Time: ...` and `timestamp=...` do, and `Last-Modified: ...` does not.
pub(crate) fn starts_with_name_of_time(line: &[u8]) -> bool {
    memchr::memchr2(b':', b'=', line).is_some_and(|end| {
        let name = Name::new([&line[..end]].into_iter());
        line[0].is_ascii_alphabetic()
            && !line[..end].iter().any(u8::is_ascii_digit)
            && name.says_time()
            && !name.is_earlier_moment()
    })
}

/// Whether the time at `start` is part of a logger's header, as in ` INFO [main] <time>` or `db: <time> INFO`.
pub(crate) fn is_beside_level(line: &[u8], start: usize) -> bool {
    let words = |text| <[u8]>::split(text, |byte| b" \t[]".contains(byte)).filter(|word| !word.is_empty());
    let is_loggers = |word: &[u8]| word.iter().all(u8::is_ascii_uppercase) && is_level(word);
    let (before, rest) = line.split_at(start);
    let follows_level = words(before).next().is_some_and(is_loggers)
        && (words(before).count() == 1 || before.trim_ascii_end().ends_with(b"]"));
    let precedes_level = || {
        scan(rest, Edition::OF_STRUCTURE)
            .and_then(|(_, length)| words(&rest[length..]).next())
            .is_some_and(is_loggers)
    };
    !is_value(before) && (follows_level || precedes_level())
}

/// Whether only an indent, a priority, `[tags]`, a quote or a host's label stands before the time at `start`, and a
/// message after it.
pub(crate) fn opens_message(line: &[u8], start: usize) -> bool {
    let (before, rest) = line.split_at(start);
    let before = before.strip_suffix(b"\"").or_else(|| before.strip_suffix(b"[")).unwrap_or(before);
    let starts_line = matches!(
        before.trim_ascii(),
        [] | [b'[', .., b']'] | [b'<', b'0'..=b'9', b'>'] | [b'<', b'0'..=b'9', .., b'0'..=b'9', b'>']
    );
    // Headers start with a capital, and a key such as `created` names the time itself.
    let is_host = |name: &[u8]| {
        matches!(name, [b'a'..=b'z', ..])
            && !name.contains(&b' ')
            && !is_in_sentence(name)
            && !is_name_of_time(name)
    };
    let starts_line = starts_line || before.strip_suffix(b": ").is_some_and(is_host);
    let is_before_message = |(_, length): (Civil, usize)| match &rest[length..] {
        [b'"' | b']', b' ' | b'\t', message @ ..] | [b' ' | b'\t', message @ ..] => {
            // Not a key or an element of indented JSON, nor a value with a remark.
            !matches!(message.trim_ascii(), [] | [b':' | b',' | b']' | b'(' | b'#', ..])
        }
        _ => false,
    };
    starts_line && scan(rest, Edition::OF_STRUCTURE).is_some_and(is_before_message)
}

/// As in `Exported <time>`, `Export date: <time>` or `was changed at <time>`, which does not start an entry.
fn is_in_sentence(before: &[u8]) -> bool {
    let last = before.trim_ascii_end().rsplit(|&byte| byte == b' ').next().unwrap_or(before);
    let word = last.strip_suffix(b":").unwrap_or(last);
    let words = || before.split(|byte| b" #:".contains(byte)).filter(|word| !word.is_empty());
    let is_plain = |word: &[u8]| word.iter().all(u8::is_ascii_alphabetic);
    is_plain(word) && matches!(word, b"at" | b"on" | b"of" | [_, _, _, .., b'e', b'd'])
        || words().count() > 1 && words().all(|word| is_plain(word) && !is_level(word))
}

/// The time of ModSecurity's `[time] id client port server port`.
pub(crate) fn of_audit_entry(line: &[u8], edition: Edition) -> Option<Written> {
    let rest = &line.strip_prefix(b"[")?[memchr::memchr(b']', line)?..];
    let words = Vec::from_iter(rest.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty()).take(6));
    let is_port = |word: &[u8]| word.iter().all(u8::is_ascii_digit);
    matches!(words[..], [_, _, from, _, to] if is_port(from) && is_port(to))
        .then(|| leading(line, edition))?
}

pub(crate) fn is_value(before: &[u8]) -> bool {
    matches!(before, [_, .., b'=' | b'"' | b'\'' | b'/' | b'>'])
}

/// Every spelling has a colon between digits, or a long run of them.
fn may_hold_time(line: &[u8]) -> bool {
    const DATE_BYTES_MAX: usize = 48;
    let head = &line[..line.len().min(TEXT_REACH + DATE_BYTES_MAX)];
    let is_digit = |at: usize| head.get(at).is_some_and(u8::is_ascii_digit);
    let in_long_run =
        |at: usize| is_digit(at) && (at.saturating_sub(7)..=at).any(|start| (start..start + 8).all(is_digit));
    memchr::memchr_iter(b':', head).any(|at| is_digit(at.wrapping_sub(1)) && is_digit(at + 1))
        || (7..head.len()).step_by(8).any(in_long_run)
}

pub(crate) fn word_starts(line: &[u8]) -> impl Iterator<Item = usize> {
    let starts_word = move |&index: &usize| {
        line[index].is_ascii_alphanumeric() && (index == 0 || !line[index - 1].is_ascii_alphanumeric())
    };
    (0..line.len().min(TEXT_REACH)).filter(starts_word)
}

/// Nagios's `[1772359200]` at the start, and Check Point's `time:"1772359200"`.
fn marked_number(line: &[u8]) -> Option<Written> {
    let after_label = || Some(&line[memchr::memmem::find(line, b"; time:\"")? + 8..]);
    let rest = line.strip_prefix(b"[").filter(|rest| rest.get(10) == Some(&b']')).or_else(after_label)?;
    epoch(rest.split(|byte| b"]\"".contains(byte)).next()?).filter(|_| rest.first() == Some(&b'1'))
}

pub(crate) fn leading_number(line: &[u8]) -> Option<Written> {
    epoch(line.split(u8::is_ascii_whitespace).next().filter(|word| word.contains(&b'.'))?)
}

#[inline]
pub(crate) fn time_at(text: &[u8], rules: &TimeRules, edition: Edition) -> Option<Written> {
    rules.by_layout(text).or_else(|| with_clock(text, edition))
}

#[inline]
pub(crate) fn leading(line: &[u8], edition: Edition) -> Option<Written> {
    with_clock(line.strip_prefix(b"[").unwrap_or(line), edition)
}

fn with_clock(text: &[u8], edition: Edition) -> Option<Written> {
    let (civil, length) = scan(text, edition).filter(|(civil, _)| civil.has_clock)?;
    Some(Written::Civil(small_letters::with_zone_after(civil, &text[length..], false, edition)))
}

/// Whether a line is a later one of a stack trace, in which a time is only something that a message mentions.
/// `before` is what stands before that time.
pub(crate) fn is_in_trace(before: &[u8]) -> bool {
    let mut words = before.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
    let names_exception = |word: &[u8]| {
        [&b"Exception:"[..], b"Error:"].iter().any(|end| word.len() > end.len() && word.ends_with(end))
    };
    before.starts_with(b"Caused by:")
        || words.clone().next().is_some_and(names_exception)
        || before.first().is_some_and(u8::is_ascii_whitespace)
            && (words.next() == Some(b"at") || words.nth(1).is_some())
}
