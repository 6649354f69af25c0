//! Tallies as batches hold them. Batches are never rewritten, so those of releases up to 0.3.0 are converted here as
//! they are read, and nothing else knows of them.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use spoor_model::Source;
use spoor_records::Parser;

use crate::counting::{EMPTY_VALUE, Measure, Measured, value_in_key};
use crate::{Detector, RuleSet, Tally, Window};

/// The first version began with its rule's ID, which is never empty. Later ones begin with an empty text and a number.
#[derive(Clone, Debug, PartialEq)]
pub struct RecordedTally(Version);

#[derive(Clone, Debug, PartialEq)]
enum Version {
    First(String, First),
    Second(Tally),
}

const SECOND: u8 = 2;
/// The second, followed by its [`crate::Rereading`].
const REREAD: u8 = 3;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct First {
    /// Before 0.3.0, the rule's outline.
    shape: u64,
    /// Ten bits of input, five of the file's generation, and one for a guessed time.
    input: u16,
    /// The `group-by` values, then perhaps those of [`Measured::spelt`], then perhaps `old`.
    group: Vec<String>,
    value: u64,
}

impl RecordedTally {
    /// `generation` is how often other text has taken the key of the match's file.
    pub fn new(tally: Tally, generation: u32) -> Self {
        Self(Version::Second(Tally { generation, ..tally }))
    }

    /// The counting rule's ID.
    pub fn rule(&self) -> &str {
        match &self.0 {
            Version::First(rule, _) | Version::Second(Tally { rule, .. }) => rule,
        }
    }

    /// Which of that rule's lives it was counted in. Earlier releases' tallies do not tell.
    pub fn shape(&self) -> Option<u64> {
        match &self.0 {
            Version::First(..) => None,
            Version::Second(tally) => Some(tally.shape),
        }
    }

    /// See [`Tally::place`]. Earlier releases' tallies do not tell.
    pub fn place(&self) -> Option<u64> {
        if let Version::Second(tally) = &self.0 { Some(tally.place()) } else { None }
    }

    /// About what it takes in memory.
    pub fn bytes(&self) -> usize {
        let (group, spelt, readings) = match &self.0 {
            Version::First(_, first) => (&first.group, &None, &None),
            Version::Second(tally) => (&tally.group, &tally.measured.spelt, &tally.readings),
        };
        let texts = group.iter().chain(spelt).map(|text| size_of::<String>() + text.len());
        let readings = readings.iter().map(|it| size_of_val(&**it) + size_of_val(&it.own[..]));
        size_of::<Self>() + self.rule().len() + texts.chain(readings).sum::<usize>()
    }
}

impl Serialize for RecordedTally {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.0 {
            Version::First(rule, first) => (rule, first).serialize(serializer),
            Version::Second(tally @ Tally { rereading: Some(rereading), .. }) => {
                ("", REREAD, (tally, rereading)).serialize(serializer)
            }
            Version::Second(tally) => ("", SECOND, tally).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for RecordedTally {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, AnyVersion).map(Self)
    }
}

struct AnyVersion;

impl<'de> Visitor<'de> for AnyVersion {
    type Value = Version;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a tally")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Version, A::Error> {
        let version = match parts.next_element::<String>()? {
            Some(rule) if !rule.is_empty() => parts.next_element()?.map(|first| Version::First(rule, first)),
            _ => match parts.next_element()? {
                Some(SECOND) => parts.next_element()?.map(Version::Second),
                Some(REREAD) => (parts.next_element()?)
                    .map(|(tally, rereading)| Version::Second(Tally { rereading: Some(rereading), ..tally })),
                _ => None,
            },
        };
        version.ok_or_else(|| A::Error::custom("a tally of no known version"))
    }
}

/// Gives the tallies of one source's recorded matches as they would be made today.
pub struct TallyReader<'a> {
    rules: &'a RuleSet,
    source: &'a Source,
    detector: Option<(Detector, Parser)>,
}

impl<'a> TallyReader<'a> {
    pub fn new(rules: &'a RuleSet, source: &'a Source) -> Self {
        Self { rules, source, detector: None }
    }

    /// `line` is the match's text.
    pub fn read(&mut self, recorded: Vec<RecordedTally>, line: &str) -> Vec<Tally> {
        let current = |RecordedTally(version)| match version {
            Version::First(rule, first) => self.convert(rule, first, line),
            Version::Second(tally) => Some(tally),
        };
        recorded.into_iter().filter_map(current).collect()
    }

    /// A file that was being indexed while a rule began afresh has the former rule's tallies, in a batch that only the
    /// new one counts. Those count for it which it would have made itself.
    pub fn adopt(&mut self, tallies: &mut [Tally], line: &str, batch: u64) {
        for tally in tallies {
            let is_outdated = self.rules.counting(&tally.rule).is_some()
                && self.rules.counting_of(&tally.rule, tally.shape).is_none();
            if is_outdated
                && self.rules.life(&tally.rule).and_then(|it| it.began_after).is_some_and(|last| last < batch)
            {
                let is_alike = |it: &Tally| {
                    (&it.rule, it.input, &it.group, &it.measured)
                        == (&tally.rule, tally.input, &tally.group, &tally.measured)
                };
                tally.shape =
                    self.tallies_today(line).into_iter().find(is_alike).map_or(tally.shape, |it| it.shape);
            }
        }
    }

    fn convert(&mut self, rule: String, first: First, line: &str) -> Option<Tally> {
        let First { shape: stored_shape, input, mut group, value } = first;
        let (shape, counting) = self.rules.counting(&rule)?;
        let is_before_third_release = stored_shape == counting.outline();
        if stored_shape != shape && !is_before_third_release {
            return None;
        }
        let spelt = group.drain(counting.group_by.len().min(group.len())..).find(|it| it != "old");
        let tally = Tally {
            rule,
            shape,
            input: input & 0x3ff,
            group,
            readings: None,
            measured: Measured { first: value, spelt },
            is_time_guessed: input >> 15 == 1,
            generation: u32::from(input >> 10 & 0x1f),
            is_repeat: false,
            rereading: None,
        };
        let may_be_array = matches!(counting.measure, Measure::Distinct | Measure::Share);
        let may_be_empty = tally.group.iter().any(String::is_empty);
        Some(if is_before_third_release && (may_be_array || may_be_empty) {
            self.sharpen(tally, line)
        } else {
            tally
        })
    }

    /// Those releases took an array for one value, and an empty value for a missing one. The line tells which it was.
    fn sharpen(&mut self, mut tally: Tally, line: &str) -> Tally {
        let is_the_same = |it: &Tally| (it.input, it.measured.first) == (tally.input, tally.measured.first);
        match self.tallies_of(line, &tally.rule, &tally.group).into_iter().find(is_the_same) {
            Some(Tally { group, measured, .. }) => (tally.group, tally.measured) = (group, measured),
            // A table's row cannot be read without its header, but it has every column.
            None => tally.group.iter_mut().filter(|it| it.is_empty()).for_each(|it| *it = EMPTY_VALUE.into()),
        }
        tally
    }

    /// Does the same for the group of an alert, so that it still mutes. `line` is the one that it shows.
    pub fn read_group(&mut self, rule: &str, window: &mut Window, line: &str) {
        let group = Vec::from_iter(window.group.iter().map(|(_, value)| value.clone()));
        if group.iter().any(String::is_empty)
            && let Some(today) = self.tallies_of(line, rule, &group).pop()
        {
            window.group.iter_mut().zip(today.group).for_each(|((_, value), part)| *value = part);
        }
    }

    /// Those that the line has today for the rule, in a group that those releases knew by this key.
    fn tallies_of(&mut self, line: &str, rule: &str, key: &[String]) -> Vec<Tally> {
        let mut today = self.tallies_today(line);
        today.retain(|it| {
            it.rule == rule && it.group.iter().map(|part| value_in_key(part).unwrap_or_default()).eq(key)
        });
        today
    }

    fn tallies_today(&mut self, line: &str) -> Vec<Tally> {
        let (detector, parser) =
            self.detector.get_or_insert_with(|| (Detector::new(self.rules, self.source), Parser::default()));
        let mut today = Vec::new();
        detector.detect(&parser.parse_line(line.as_bytes()), |matched| today.extend(matched.tallies));
        today
    }
}
