//! Tests on one piece of text.

use std::sync::Arc;

use foldhash::HashSet;
use indexmap::IndexMap;
use memchr::memmem::Finder;
use regex::bytes::{Regex, RegexBuilder};
use spoor_model::Timestamp;
use spoor_records::{Record, WallClock, port_length};

use super::InvalidRegex;
use super::glob::Glob;
use super::sets::{LiteralSet, NetworkSet, SharedLists};
use crate::text::{
    Mac, Number, WideTime, any_address, dotted_end_of_mapped, find_macs, find_parted_hashes, fold_into,
    host_of_endpoint, may_end_word, may_start_word, parse_address, time_of_milliseconds, word_at,
};
use crate::{Comparison, Edge, Origin, Pattern, Spellings, Test, TimeUnit, Variation};

/// Below this many literals, trying each beats a set, and costs nothing to build.
const MIN_SET_SIZE: usize = 12;

/// What one evaluation of a matcher hands to its checks.
pub(super) struct Context<'a> {
    pub buffer: &'a mut Vec<u8>,
    pub spellings: &'a Spellings,
    pub origin: Origin<'a>,
}

impl<'a> Context<'a> {
    /// For tests that cannot read `@source` or `@file`.
    pub fn without_origin(buffer: &'a mut Vec<u8>, spellings: &'a Spellings) -> Self {
        Self { buffer, spellings, origin: Origin::default() }
    }
}

/// Some text, and its folded form once a check has asked for it.
pub(super) struct Subject<'a> {
    text: &'a [u8],
    buffer: &'a mut Vec<u8>,
    is_folded: bool,
    spellings: &'a Spellings,
}

impl<'a> Subject<'a> {
    pub fn new(text: &'a [u8], Context { buffer, spellings, .. }: &'a mut Context<'_>) -> Self {
        Self { text, buffer, is_folded: false, spellings }
    }

    fn passes_any(&mut self, checks: &[Check], record: &Record<'_>) -> bool {
        checks.iter().any(|check| check.passes(self, record))
    }

    /// For a text that was made from this one.
    fn other_passes_any(&self, text: &[u8], checks: &[Check], record: &Record<'_>) -> bool {
        Subject::new(text, &mut Context::without_origin(&mut Vec::new(), self.spellings))
            .passes_any(checks, record)
    }

    #[inline]
    fn folded(&mut self) -> &[u8] {
        if !self.is_folded {
            self.buffer.clear();
            fold_into(self.text, self.buffer);
            self.is_folded = true;
        }
        self.buffer
    }
}

#[derive(Debug)]
pub(super) enum Check {
    /// ASCII text at a fixed place needs no folding. Most of what rules test is of these three kinds.
    Equals(Box<[u8]>),
    StartsWith(Box<[u8]>),
    EndsWith(Box<[u8]>),
    Glob(Glob),
    CasedGlob(Glob),
    Literals(Arc<LiteralSet>),
    Regex(Regex),
    Networks {
        networks: NetworkSet,
        whole: bool,
    },
    Mac(Mac),
    WholeMacs(HashSet<Mac>),
    Domain(Box<Finder<'static>>),
    Compare(Comparison, Number),
    Time(Comparison, Timestamp),
    TimePart(TimeUnit, Comparison, i64),
    AsTime(Vec<Check>),
    /// Of the tests as they are respelt.
    Respelt(Vec<Check>),
    /// One passes on the text, or on the text without this variation.
    Varying(Variation, Vec<Check>),
}

/// Checks of which one passes exactly when one of the tests holds.
pub(super) fn compile(tests: &[&Test]) -> Result<Vec<Check>, InvalidRegex> {
    let respelt = Vec::from_iter(tests.iter().flat_map(|test| test.respelt()));
    let mut checks = compile_varying(tests.iter().copied())?;
    if !respelt.is_empty() {
        checks.push(Check::Respelt(compile_varying(respelt.iter())?));
    }
    checks.sort_by_key(Check::cost);
    Ok(checks)
}

fn compile_varying<'a>(tests: impl Iterator<Item = &'a Test>) -> Result<Vec<Check>, InvalidRegex> {
    let (mut checks, mut alike) = (Vec::new(), IndexMap::<_, Vec<_>>::new());
    tests.for_each(|test| alike.entry(test.variation()).or_default().push(test));
    for (variation, tests) in alike {
        match variation {
            Some(variation) => checks.push(Check::Varying(variation, compile_as_typed(&tests)?)),
            None => checks.extend(compile_as_typed(&tests)?),
        }
    }
    Ok(checks)
}

fn compile_as_typed(tests: &[&Test]) -> Result<Vec<Check>, InvalidRegex> {
    let (mut checks, mut literals, mut networks) = (Vec::new(), Vec::new(), [Vec::new(), Vec::new()]);
    let mut whole_macs = HashSet::default();
    for test in tests {
        match test {
            Test::Pattern(pattern) if LiteralSet::takes(pattern) => literals.push(pattern),
            Test::Pattern(pattern) => checks.push(of_pattern(pattern)),
            Test::Regex(regex) => checks.push(Check::Regex(compile_regex(regex)?)),
            Test::Network { network, whole } => networks[usize::from(*whole)].push(*network),
            Test::Mac { mac, whole: true, .. } => _ = whole_macs.insert(*mac),
            Test::Mac { mac, .. } => {
                checks.extend([Check::Mac(*mac), of_pattern(&Pattern::word(mac.digits()))])
            }
            Test::Domain(name) => checks.push(Check::Domain(Box::new(Finder::new(name).into_owned()))),
            Test::Compare(comparison, number) => checks.push(Check::Compare(*comparison, *number)),
            Test::Time(comparison, time) => checks.push(Check::Time(*comparison, *time)),
            Test::TimePart { unit, comparison, value } => {
                checks.push(Check::TimePart(*unit, *comparison, *value))
            }
            Test::AsTime(test) => checks.push(Check::AsTime(compile(&[test])?)),
            Test::Exists
            | Test::Null
            | Test::FieldRef { .. }
            | Test::Joined { .. }
            | Test::InUrl(..)
            | Test::Steps(_)
            | Test::Format(_)
            | Test::Since(_)
            | Test::Subsearch(_)
            | Test::List(_)
            | Test::Indicators(_)
            | Test::AsWritten(_) => {
                unreachable!("these read the record, not one text")
            }
        }
    }
    if literals.len() < MIN_SET_SIZE {
        checks.extend(literals.into_iter().map(of_pattern));
    } else {
        checks.push(Check::Literals(Arc::new(LiteralSet::new(&literals))));
    }
    for (networks, whole) in networks.into_iter().zip([false, true]).filter(|(all, _)| !all.is_empty()) {
        checks.push(Check::Networks { networks: NetworkSet::new(networks), whole });
    }
    if !whole_macs.is_empty() {
        checks.push(Check::WholeMacs(whole_macs));
    }
    Ok(checks)
}

pub(crate) fn compile_regex(regex: &str) -> Result<Regex, InvalidRegex> {
    if !crate::regex_size::is_affordable(regex) {
        return Err(InvalidRegex {
            regex: regex.to_owned(),
            reason: "it has too many large classes".to_owned(),
        });
    }
    RegexBuilder::new(regex).build().map_err(|error| {
        // A syntax error is a drawing of the pattern, with the reason on its last line.
        let error = error.to_string();
        let reason = error.lines().last().unwrap_or_default().trim_start_matches("error: ");
        InvalidRegex { regex: regex.to_owned(), reason: reason.to_owned() }
    })
}

fn of_pattern(pattern: &Pattern) -> Check {
    if pattern.case_sensitive {
        return Check::CasedGlob(Glob::new(pattern));
    }
    let ascii = pattern.as_literal().filter(|text| text.is_ascii()).map(|text| text.as_bytes().into());
    match (pattern.start, ascii, pattern.end) {
        (Edge::Value, Some(text), Edge::Value) => Check::Equals(text),
        (Edge::Value, Some(text), Edge::Open) => Check::StartsWith(text),
        (Edge::Open, Some(text), Edge::Value) => Check::EndsWith(text),
        _ => Check::Glob(Glob::new(pattern)),
    }
}

impl Check {
    pub fn share(&mut self, lists: &SharedLists) {
        match self {
            Self::Literals(set) => *set = lists.0.intern(set.clone(), set.count()),
            Self::Respelt(checks) | Self::Varying(_, checks) => {
                checks.iter_mut().for_each(|it| it.share(lists))
            }
            _ => {}
        }
    }

    pub fn cost(&self) -> usize {
        match self {
            Self::Equals(_) | Self::StartsWith(_) | Self::EndsWith(_) => 1,
            Self::Compare(..) | Self::Networks { .. } | Self::Mac(_) | Self::WholeMacs(_) => 2,
            Self::Glob(_) | Self::CasedGlob(_) | Self::Domain(_) => 3,
            Self::Literals(_) | Self::Time(..) | Self::TimePart(..) => 10,
            Self::Regex(_) | Self::AsTime(_) => 20,
            Self::Respelt(checks) | Self::Varying(_, checks) => checks.iter().map(Self::cost).sum(),
        }
    }

    #[inline]
    pub fn passes(&self, subject: &mut Subject<'_>, record: &Record<'_>) -> bool {
        let text = subject.text;
        match self {
            Self::Equals(wanted) => text.eq_ignore_ascii_case(wanted),
            Self::StartsWith(wanted) => {
                text.get(..wanted.len()).is_some_and(|it| it.eq_ignore_ascii_case(wanted))
            }
            Self::EndsWith(wanted) => {
                text.len().checked_sub(wanted.len()).is_some_and(|at| text[at..].eq_ignore_ascii_case(wanted))
            }
            Self::Glob(glob) => glob.matches(subject.folded()),
            Self::CasedGlob(glob) => glob.matches(text),
            Self::Literals(literals) => literals.matches(subject.folded()),
            Self::Regex(regex) => {
                regex.is_match(text)
                    || with_stray_bytes_as_characters(text).is_some_and(|it| regex.is_match(it.as_bytes()))
            }
            Self::Networks { networks, whole: true } => {
                parse_address(text).is_some_and(|it| networks.holds(it, text))
            }
            Self::Networks { networks, whole: false } => any_address(text, |found| {
                networks.holds(found.address, &text[found.span.clone()]) && found.counts_in(record)
            }),
            Self::WholeMacs(macs) => Mac::parse(text).is_some_and(|mac| macs.contains(&mac)),
            Self::Mac(mac) => {
                let mut is_there = false;
                find_macs(text, |found, _| is_there |= found == *mac);
                is_there
            }
            Self::Domain(name) => has_domain(subject.folded(), name, record),
            Self::Compare(comparison, number) => {
                Number::parse(text.trim_ascii()).is_some_and(|value| comparison.holds(value.cmp(number)))
            }
            Self::Time(comparison, wanted) => {
                WideTime::parse(text).is_some_and(|it| comparison.holds(it.saturated().cmp(wanted)))
            }
            Self::AsTime(checks) => passes_as_time(checks, subject, record),
            Self::Respelt(checks) => passes_respelt(checks, subject, record),
            Self::Varying(variation, checks) => passes_varying(*variation, checks, subject, record),
            Self::TimePart(unit, comparison, wanted) => {
                time_part(text, *unit, record).is_some_and(|part| comparison.holds(part.cmp(wanted)))
            }
        }
    }
}

#[cold]
fn passes_as_time(checks: &[Check], digits: &Subject<'_>, record: &Record<'_>) -> bool {
    time_of_milliseconds(digits.text).is_some_and(|it| digits.other_passes_any(it.as_bytes(), checks, record))
}

#[inline(never)]
fn passes_respelt(checks: &[Check], subject: &mut Subject<'_>, record: &Record<'_>) -> bool {
    let spellings = subject.spellings;
    spellings.one_passes(|| subject.passes_any(checks, record))
}

#[inline(never)]
fn passes_varying(
    variation: Variation,
    checks: &[Check],
    subject: &mut Subject<'_>,
    record: &Record<'_>,
) -> bool {
    let text = subject.text;
    subject.passes_any(checks, record)
        || subject.spellings.one_passes(|| match variation {
            Variation::Port => {
                let host = host_of_endpoint(text, |found| found.counts_in(record));
                let mut bare = host.into_iter().chain(dotted_end_of_mapped(host.unwrap_or(text)));
                bare.any(|it| subject.other_passes_any(it, checks, record))
            }
            Variation::Marks(length) => {
                let mut passes = false;
                find_parted_hashes(text, record, &[length], |digits, span| {
                    // The checks ask only whether the value ends there.
                    let [before, after] =
                        [span.start > 0, span.end < text.len()].map(|goes_on| &b" "[..goes_on.into()]);
                    passes =
                        passes || subject.other_passes_any(&[before, digits, after].concat(), checks, record);
                });
                passes
            }
        })
}

/// None for valid UTF-8. `.` and `[^;]` match only characters, so one Latin-1 letter would hide a line from them.
fn with_stray_bytes_as_characters(text: &[u8]) -> Option<String> {
    /// Not U+FFFD, which an expression may spell out, and the index would then look for.
    const NONCHARACTER: char = '\u{10fffe}';
    if text.is_ascii() || str::from_utf8(text).is_ok() {
        return None;
    }
    let mut mended = String::new();
    for chunk in text.utf8_chunks() {
        mended.push_str(chunk.valid());
        mended.extend(chunk.invalid().iter().map(|_| NONCHARACTER));
    }
    Some(mended)
}

fn has_domain(text: &[u8], name: &Finder<'_>, record: &Record<'_>) -> bool {
    let mut from = 0;
    while let Some(start) = text.get(from..).and_then(|rest| name.find(rest)).map(|at| from + at) {
        if is_domain_at(text, start, start + name.needle().len(), record) {
            return true;
        }
        from = start + 1;
    }
    false
}

/// Whether the text from `start` to `end` is whole labels, and the last ones of their name.
pub(crate) fn is_domain_at(text: &[u8], start: usize, end: usize, record: &Record<'_>) -> bool {
    let label_began_earlier = !may_start_word(text, start) || matches!(text[..start], [.., b'-' | b'_']);
    let end = end + port_length(text, end).filter(|_| record.knows_ports_after_dots()).unwrap_or(0);
    let name_goes_on = !may_end_word(text, end)
        || (matches!(text[end..], [b'.' | b'-' | b'_', ..]) && word_at(text, end + 1));
    !label_began_earlier && !name_goes_on
}

fn time_part(text: &[u8], unit: TimeUnit, record: &Record<'_>) -> Option<i64> {
    // Events are not dated by every form of ISO 8601, nor by every year.
    let iso = jiff::fmt::temporal::Pieces::parse(text).ok().map(|written| {
        let (date, time) = (written.date(), written.time().unwrap_or_default());
        WallClock { year: Some(date.year()), month_and_day: Some((date.month(), date.day())), time }
    });
    let WallClock { year, month_and_day, time } = iso.or_else(|| WallClock::of(text, record))?;
    Some(match unit {
        TimeUnit::Minute => time.minute().into(),
        TimeUnit::Hour => time.hour().into(),
        TimeUnit::Day => month_and_day?.1.into(),
        TimeUnit::Week => jiff::civil::Date::new(year?, month_and_day?.0, month_and_day?.1)
            .ok()?
            .iso_week_date()
            .week()
            .into(),
        TimeUnit::Month => month_and_day?.0.into(),
        TimeUnit::Year => year?.into(),
    })
}
