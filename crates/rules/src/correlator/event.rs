//! What is kept of one match. Its text stays where it was recorded.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use bigdecimal::BigDecimal;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use spoor_model::rotation::log_name;
use spoor_model::{SourceId, Timestamp};
use spoor_query::text::Number;

use crate::counting::{Counting, Exact, Measure, decimal, shortest, stable_hash};

/// Where the caller can find a match's line again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LinePlace {
    pub batch: u64,
    pub section: u32,
    pub entry: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Progress {
    /// No window that holds it has been judged.
    Fresh,
    /// It was judged before the windows were lost, so a window of only such matches raises nothing new.
    Replayed,
    Judged,
    /// Judged as the first of a window that waits to close, or a refund after which a window is not over.
    Opened,
    /// The first of a window that gets its verdict once the rule has read the older lines of its time. Of a sum,
    /// any new match in such a window.
    Withheld,
}

/// Ordered by how much an alert is worth: a live one stands for a historical one, but never the reverse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    Historical,
    Live,
}

impl Kind {
    pub fn of(historical: bool) -> Self {
        if historical { Self::Historical } else { Self::Live }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Origin {
    /// An indexer recorded it in a batch.
    Recorded,
    /// It is another counting rule's finding.
    Finding,
    /// A search for older lines found it. It may have been recorded too, and has no line that an alert could show.
    Searched,
    /// No match: it says where the window starts of which its piece has only a part.
    Marker,
    /// A finding among the lines of such a search.
    SearchedFinding,
}

impl Origin {
    pub fn is_line(self) -> bool {
        matches!(self, Self::Recorded | Self::Searched)
    }

    pub fn is_searched(self) -> bool {
        matches!(self, Self::Searched | Self::SearchedFinding)
    }

    pub fn is_finding(self) -> bool {
        matches!(self, Self::Finding | Self::SearchedFinding)
    }
}

/// A match's time, file and record.
pub type Order = (Timestamp, u64, u64);

/// What few matches have. It is boxed, so that the others need no room for it.
#[derive(Clone, Debug, Default)]
pub struct Extras {
    /// If a double would round the number, or it stands for several.
    exact: Option<Exact>,
    /// Of a finding in more than one.
    sources: Box<[SourceId]>,
    /// Of a recorded match. See [`crate::Rereading::InPlaceOf`].
    lost_batches: Option<RangeInclusive<u64>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Event {
    pub time: Timestamp,
    /// By the stopwatch.
    pub arrived: Timestamp,
    /// None if it has several, or they are not known. See [`Self::sources`].
    pub source: Option<SourceId>,
    pub input: u16,
    /// A number's bits or a text's hash, as the measure needs.
    pub value: u64,
    #[serde(with = "stored_extras")]
    pub extras: Option<Box<Extras>>,
    pub line: LinePlace,
    /// See [`file_hash`]. For a finding that is counted, a hash of its group.
    #[serde(with = "postcard::fixint::le")]
    pub file: u64,
    /// See [`text_hash`].
    pub text: [u8; 7],
    /// A bit for each removed source of which it has replaced a match, and so can replace no other.
    pub replaced: u8,
    /// For a finding that is counted, the start of its window.
    pub record: u64,
    pub kind: Kind,
    pub origin: Origin,
    pub is_time_guessed: bool,
    /// See [`crate::Rereading::NewReading`]. A finding has it from the match that it shows.
    pub is_newly_read: bool,
    pub progress: Progress,
    /// Temporal rules have been told that the threshold holds at this match.
    pub reported: Option<Kind>,
}

// Format 4 has no `SearchedFinding`, so that is stored as what a search found without a text.
impl Serialize for Event {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.origin {
            Origin::SearchedFinding => {
                Self::serialize(&Self { origin: Origin::Searched, ..self.clone() }, serializer)
            }
            _ => Self::serialize(self, serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Event {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut event = Self::deserialize(deserializer)?;
        if event.origin == Origin::Searched && event.text == [0; 7] {
            event.origin = Origin::SearchedFinding;
        }
        Ok(event)
    }
}

mod stored_extras {
    use super::*;

    /// The first two are encoded as the `Option` of format 4.
    #[derive(Serialize, Deserialize)]
    enum Stored {
        None,
        Exact(Exact),
        InSources(Option<Exact>, Box<[SourceId]>),
        /// Since format 7.
        InPlaceOf(Option<Exact>, RangeInclusive<u64>),
    }

    pub fn serialize<S: Serializer>(extras: &Option<Box<Extras>>, serializer: S) -> Result<S::Ok, S::Error> {
        let stored = match extras.as_deref() {
            None => Stored::None,
            Some(Extras { exact, lost_batches: Some(lost), .. }) => Stored::InPlaceOf(*exact, lost.clone()),
            Some(Extras { exact, sources, .. }) if sources.is_empty() => {
                exact.map_or(Stored::None, Stored::Exact)
            }
            Some(Extras { exact, sources, .. }) => Stored::InSources(*exact, sources.clone()),
        };
        stored.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Box<Extras>>, D::Error> {
        let (exact, sources, lost_batches) = match Stored::deserialize(deserializer)? {
            Stored::None => return Ok(None),
            Stored::Exact(exact) => (Some(exact), Box::default(), None),
            Stored::InSources(exact, sources) => (exact, sources, None),
            Stored::InPlaceOf(exact, lost) => (exact, Box::default(), Some(lost)),
        };
        Ok(Some(Box::new(Extras { exact, sources, lost_batches })))
    }
}

/// The upper half depends only on the key, by which a file is known again in another source.
pub fn file_hash(source: SourceId, key: &str, generation: u32) -> u64 {
    (stable_hash(&key) << 32) | (stable_hash(&(source, key, generation)) >> 32)
}

/// Puts two bytes of the hash of its log's name in the lower half, if that is not the file's own. See [`Event::may_be_of_log`].
pub fn with_log_name(file: u64, key: &str) -> u64 {
    let log = log_name(key);
    if log == key { file } else { file & !0xffff | stable_hash(&log.as_str()) & 0xffff }
}

/// Seven bytes, since an eighth would add eight to every match.
pub fn text_hash(text: &str) -> [u8; 7] {
    let [hash @ .., _] = xxhash_rust::xxh3::xxh3_64(text.as_bytes()).to_le_bytes();
    hash
}

/// From each match's [`Event::sources`]. None if those of any are not known.
pub fn all_sources<'a>(of_each: impl Iterator<Item = &'a [SourceId]>) -> Option<BTreeSet<SourceId>> {
    let mut all = BTreeSet::new();
    for sources in of_each {
        if sources.is_empty() {
            return None;
        }
        all.extend(sources);
    }
    Some(all)
}

impl Event {
    /// With nothing else known of it.
    pub fn new(time: Timestamp, arrived: Timestamp) -> Self {
        Self {
            time,
            arrived,
            source: None,
            input: 0,
            value: 0,
            extras: None,
            line: LinePlace::default(),
            file: 0,
            text: [0; 7],
            replaced: 0,
            record: 0,
            kind: Kind::Historical,
            origin: Origin::Recorded,
            is_time_guessed: false,
            is_newly_read: false,
            progress: Progress::Fresh,
            reported: None,
        }
    }

    pub fn with_exact(mut self, exact: Option<Exact>) -> Self {
        if exact.is_some() {
            self.extras.get_or_insert_default().exact = exact;
        }
        self
    }

    fn exact(&self) -> Option<Exact> {
        self.extras.as_ref()?.exact
    }

    pub fn lost_batches(&self) -> Option<&RangeInclusive<u64>> {
        self.extras.as_ref()?.lost_batches.as_ref()
    }

    pub fn set_lost_batches(&mut self, batches: Option<RangeInclusive<u64>>) {
        self.extras.get_or_insert_default().lost_batches = batches;
        self.extras.take_if(|it| it.exact.is_none() && it.sources.is_empty() && it.lost_batches.is_none());
    }

    pub fn set_sources(&mut self, sources: &BTreeSet<SourceId>) {
        if sources.len() > 1 {
            self.extras.get_or_insert_default().sources = sources.iter().copied().collect();
        } else {
            self.source = sources.first().copied();
        }
    }

    /// Of the lines that it rests on. Empty if they are not known.
    pub fn sources(&self) -> &[SourceId] {
        match (&self.source, &self.extras) {
            (None, Some(extras)) => &extras.sources,
            (only, _) => only.as_slice(),
        }
    }

    pub fn order(&self) -> Order {
        (self.time, self.file, self.record)
    }

    /// A hash of its file's key.
    pub fn key(&self) -> u32 {
        (self.file >> 32) as u32
    }

    /// Whether its file has the key that the other's had, or a name that rotation makes of that.
    pub fn may_be_of_log(&self, other: &Self) -> bool {
        self.key() == other.key() || self.file as u16 == other.key() as u16
    }

    pub fn number(&self) -> BigDecimal {
        decimal(self.amount())
    }

    pub fn amount(&self) -> Number {
        self.exact().map_or_else(|| shortest(f64::from_bits(self.value)), |it| it.number)
    }

    /// How many values of its line it stands for.
    pub fn count(&self) -> u64 {
        self.exact().map_or(1, |it| it.count)
    }

    /// Whether it makes a sum smaller.
    pub fn is_refund(&self, rule: &Counting) -> bool {
        rule.measure == Measure::Sum && f64::from_bits(self.value) < 0.0
    }

    pub fn is_fresh(&self) -> bool {
        matches!(self.progress, Progress::Fresh | Progress::Replayed)
    }

    /// Whether these matches, of a window that waits to close, have been looked at as that very window.
    pub fn have_had_their_turn(window: &[Self]) -> bool {
        matches!(window[0].progress, Progress::Opened | Progress::Withheld)
            && !window.iter().any(Self::is_fresh)
    }

    /// A burst that an inner rule found as historical and then as live is one burst.
    pub fn may_supersede(&self) -> bool {
        self.origin == Origin::Finding && self.kind == Kind::Live && self.is_fresh()
    }

    /// Makes it last as long as a repeat that is dropped would have.
    pub fn stand_for(&mut self, repeat: &Self) {
        // Under a clock that stands still, it would else hold on to its batch for ever.
        if self.time == repeat.time && self.arrived < repeat.arrived {
            *self = repeat.clone();
        }
        self.arrived = self.arrived.max(repeat.arrived);
    }

    /// Whether both are one line, which two inputs matched or two batches hold, or one finding that two searches gave.
    pub fn is_echo_of(&self, other: &Self) -> bool {
        let line = |it: &Self| (it.order(), it.value, it.origin);
        line(self) == line(other)
            && match self.origin {
                Origin::Recorded => {
                    self.input != other.input || (self.text == other.text && self.line != other.line)
                }
                Origin::Searched => self.input != other.input && self.text == other.text,
                Origin::SearchedFinding => self.input == other.input,
                Origin::Finding | Origin::Marker => false,
            }
    }
}
