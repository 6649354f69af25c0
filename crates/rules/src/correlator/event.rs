//! What is kept of one match. Its text stays where it was recorded.

use bigdecimal::BigDecimal;
use serde::{Deserialize, Serialize};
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
    /// The first of a window that gets its verdict once the rule has read the older lines of its time.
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
}

/// A match's time, file and record.
pub type Order = (Timestamp, u64, u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    pub time: Timestamp,
    /// By the stopwatch.
    pub arrived: Timestamp,
    /// None if it has several, or they are not known.
    pub source: Option<SourceId>,
    pub input: u16,
    /// A number's bits or a text's hash, as the measure needs.
    pub value: u64,
    /// If a double would round the number, or it stands for several.
    pub exact: Option<Box<Exact>>,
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
    /// It was waiting for its verdict while other matches of its rule went uncounted.
    pub is_doubted: bool,
    pub progress: Progress,
    /// Temporal rules have been told that the threshold holds at this match.
    pub reported: Option<Kind>,
}

/// The upper half depends only on the key, by which a file is known again in another source.
pub fn file_hash(source: SourceId, key: &str, generation: u32) -> u64 {
    (stable_hash(&key) << 32) | (stable_hash(&(source, key, generation)) >> 32)
}

/// Seven bytes, since an eighth would add eight to every match.
pub fn text_hash(text: &str) -> [u8; 7] {
    let [hash @ .., _] = xxhash_rust::xxh3::xxh3_64(text.as_bytes()).to_le_bytes();
    hash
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
            exact: None,
            line: LinePlace::default(),
            file: 0,
            text: [0; 7],
            replaced: 0,
            record: 0,
            kind: Kind::Historical,
            origin: Origin::Recorded,
            is_time_guessed: false,
            is_doubted: false,
            progress: Progress::Fresh,
            reported: None,
        }
    }

    pub fn order(&self) -> Order {
        (self.time, self.file, self.record)
    }

    /// A hash of its file's key.
    pub fn key(&self) -> u32 {
        (self.file >> 32) as u32
    }

    pub fn number(&self) -> BigDecimal {
        decimal(self.amount())
    }

    pub fn amount(&self) -> Number {
        self.exact.as_deref().map_or_else(|| shortest(f64::from_bits(self.value)), |it| it.number)
    }

    /// How many values of its line it stands for.
    pub fn count(&self) -> u64 {
        self.exact.as_deref().map_or(1, |it| it.count)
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

    /// Whether both are one line, which two of the rule's inputs matched, or two searches found.
    pub fn is_echo_of(&self, other: &Self) -> bool {
        let line = |it: &Self| (it.order(), it.value, it.origin);
        line(self) == line(other)
            && match self.origin {
                Origin::Recorded => self.input != other.input,
                Origin::Searched => self.text == other.text,
                Origin::Finding | Origin::Marker => false,
            }
    }
}
