//! An immutable batch of matches.
//!
//! A batch is a row of zstd frames, each a *section* of one rule's matches in one source. Its summary, which
//! the catalog keeps, lists them, so a reader fetches only the rule that it wants and can count without reading.
//! The lines that many alerts share lie [before the sections](layout).

mod appendix;
mod flood;
mod layout;
mod line_text;
mod listed;
mod numbering;
mod period;
mod recorded;
mod reframed;
mod revision;
mod room;
mod salvage;
mod sharing;
mod sighting;
mod topics;
mod trace;
mod writer;

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashSet;
use futures::{FutureExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use spoor_catalog::{AlertPosition, Ledger, RecordedBatch};
use spoor_model::{AlertId, Level, ObjectId, ObjectKind, RuleInfo, SourceId, Timestamp};
use spoor_rules::{AlertGroup, RecordedTally, RecordedWindow, Window};

pub(crate) use self::appendix::Appendix;
use self::layout::{FrameReader, Pages, StoredSection};
pub use self::line_text::LineText;
pub use self::listed::{Flood, Listing};
pub use self::numbering::Numbering;
pub(crate) use self::period::{Found, JudgedPeriod, OfPeriod, PeriodAlerts, json_of, overlaps};
pub use self::period::{FoundLine, PeriodAnswer};
pub use self::recorded::{Ceded, Claim, FormerNames, Lineage, Part, Recorded};
pub(crate) use self::reframed::MatchedTexts;
pub(crate) use self::revision::{ERASED, add_appendix, erase_lines};
pub(crate) use self::room::Opened;
pub(crate) use self::salvage::leave_traces;
pub(crate) use self::sighting::{FirstSighting, Sighting};
use self::topics::Topics;
pub use self::trace::MatchedText;
pub(crate) use self::trace::unless_damaged;
pub use self::writer::{Batch, BatchWriter, MatchedLine, log_of};
use crate::error::{AlertsError, Result};
use crate::stored::{Backend, Trailing, decode, encode, unpack};

/// How many sections or batches one reader fetches at a time.
pub(crate) const READ_AHEAD: usize = 16;
const SMALL_SECTION_BYTES: usize = 4 << 10;
/// In the label of alerts that come of a search of several sources. No source has it.
pub(crate) const SEVERAL_SOURCES: SourceId = SourceId(0);

/// Stands for a rule's ID where space matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct RuleKey([u8; 8]);

impl RuleKey {
    /// All the entries of a list have one.
    pub fn of(rule: &str) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(listed::rule_of(rule).as_bytes()).to_le_bytes())
    }

    /// Stands for the rule's live alerts from before a destination was added, which are replayed as a rule of their own.
    pub fn earlier(self) -> Self {
        Self(self.0.map(|byte| !byte))
    }
}

/// How a file's ledger entry names a rule or a list that has matched in it.
pub fn rule_hash(rule: &str) -> u32 {
    u64::from_le_bytes(RuleKey::of(rule).0) as u32
}

/// What all the matches of a section share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Label {
    pub rule: RuleKey,
    pub level: Level,
    pub source: SourceId,
    pub historical: bool,
    /// False for matches that only feed counting rules, or are only noted so that they do not alert later.
    /// Also for the findings of a counting rule that go only to the rules that read it.
    pub alerts: bool,
    pub has_tallies: bool,
}

#[derive(Serialize, Deserialize)]
struct SummaryEntry {
    label: Label,
    matches: u32,
    bytes: u64,
}

fn decode_summary(summary: &[u8]) -> Result<(Vec<SummaryEntry>, Appendix)> {
    decode(summary).map(|(entries, Trailing(appendix))| (entries, appendix))
}

/// For a batch that has yet to get the rest of its appendix.
fn bare_summary(entries: &[SummaryEntry], pages: Pages) -> Vec<u8> {
    if pages.bytes == 0 { encode(&entries) } else { encode(&(entries, Appendix::default().with(pages))) }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Section {
    pub rule: Arc<RuleInfo>,
    /// Kept here because alerts outlive their source.
    pub source: String,
    pub entries: Vec<Entry>,
    /// By entry, as far as the last that has one.
    pub groups: Trailing<Vec<Option<AlertGroup>>>,
}

impl Section {
    /// Of its lines. One that several alerts share counts once.
    pub fn text_bytes(&self) -> usize {
        let mut met = HashSet::default();
        let lines = self.entries.iter().map(|entry| &entry.raw);
        lines.filter(|line| line.place().is_none_or(|place| met.insert(place))).map(|line| line.len()).sum()
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Entry {
    pub id: AlertId,
    pub file: String,
    pub record: u64,
    pub time: Timestamp,
    pub raw: LineText,
    pub tallies: Vec<RecordedTally>,
    pub counted: Counted,
}

/// What a counting rule found. The first two are encoded as the `Option` that 0.2.0 stored.
#[derive(Serialize, Deserialize)]
pub(crate) enum Counted {
    Nothing,
    InUnknownSources(Window),
    In(Vec<String>, Window),
    /// With no sources if they are not known.
    AtGuessedTimes(Vec<String>, Window),
    /// A plain match. It is here because an entry has no room for another field.
    NothingAtAGuessedTime,
    /// Since format 5.
    Found(Box<RecordedWindow>),
    /// Since format 6. The line holds an entry of a watched list.
    Listed(Box<Listing>),
    /// Since format 6. A scheduled rule's search gave the row or line.
    Scheduled(Box<OfPeriod>),
    /// Since format 6. A match of a rule with `first_seen`, and such a rule's alert.
    Sighted(Box<Sighting>),
    FirstSeen(Box<FirstSighting>),
    /// Since format 7. As `Found` and `Scheduled`, with why lines that are missing could undo it.
    UnconfirmedWindow(Box<RecordedWindow>, String),
    UnconfirmedPeriod(Box<OfPeriod>, String),
}

impl Counted {
    /// Those of a window's or a flood's matches, if they are known, or those that a rule searched.
    pub fn sources(&self) -> &[String] {
        match self {
            Self::Nothing | Self::NothingAtAGuessedTime | Self::InUnknownSources(_) | Self::Sighted(_) => &[],
            Self::In(sources, _) | Self::AtGuessedTimes(sources, _) => sources,
            Self::Found(found) | Self::UnconfirmedWindow(found, _) => &found.sources,
            Self::Listed(listing) => listing.flood.as_ref().map_or(&[], |(_, sources)| sources),
            Self::Scheduled(period) | Self::UnconfirmedPeriod(period, _) => &period.sources,
            Self::FirstSeen(first) => &first.sources,
        }
    }

    pub fn listing(&self) -> Option<&Listing> {
        if let Self::Listed(listing) = self { Some(listing) } else { None }
    }

    pub fn period(&self) -> Option<&OfPeriod> {
        if let Self::Scheduled(period) | Self::UnconfirmedPeriod(period, _) = self {
            Some(period)
        } else {
            None
        }
    }

    pub fn first_sighting(&self) -> Option<&FirstSighting> {
        if let Self::FirstSeen(first) = self { Some(first) } else { None }
    }

    pub fn unconfirmed(&self) -> Option<&String> {
        match self {
            Self::UnconfirmedWindow(_, reason) | Self::UnconfirmedPeriod(_, reason) => Some(reason),
            _ => self.first_sighting()?.unconfirmed.as_ref(),
        }
    }

    pub fn listed_bytes(&self) -> usize {
        match self {
            Self::Listed(listing) => listing.bytes(),
            Self::Scheduled(period) | Self::UnconfirmedPeriod(period, _) => period.bytes(),
            Self::Sighted(sighting) => sighting.combination.bytes(),
            Self::FirstSeen(first) => first.bytes(),
            _ => 0,
        }
    }

    /// The rule's ID, or what stands for it.
    fn subject<'a>(&self, rule: &'a str) -> Cow<'a, str> {
        self.listing().map_or(rule.into(), |it| it.subject_in(rule).into())
    }

    /// What stands for the line in the match's ID and trace, if the line itself does not.
    fn digest_for<'a>(&self, line: &'a LineText) -> Option<&'a [u8]> {
        self.listing().and(line.digest_if_long()).map(|digest| &digest[..])
    }

    pub fn into_window(self) -> Option<RecordedWindow> {
        let (sources, window, times_guessed) = match self {
            Self::Nothing
            | Self::NothingAtAGuessedTime
            | Self::Listed(_)
            | Self::Scheduled(_)
            | Self::UnconfirmedPeriod(..)
            | Self::Sighted(_)
            | Self::FirstSeen(_) => {
                return None;
            }
            Self::InUnknownSources(window) => (Vec::new(), window, false),
            Self::In(sources, window) => (sources, window, false),
            Self::AtGuessedTimes(sources, window) => (sources, window, true),
            Self::Found(found) | Self::UnconfirmedWindow(found, _) => return Some(*found),
        };
        Some(RecordedWindow { window, sources, times_guessed, readings: None, passage: None })
    }
}

/// A section's place in the one order of all sections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Place {
    pub batch: AlertPosition,
    pub section: u32,
}

/// A committed section, not yet read.
#[derive(Clone, Debug)]
pub(crate) struct SectionRef {
    pub label: Label,
    /// None before format 6.
    pub topics: Option<Topics>,
    pub matches: u64,
    pub place: Place,
    pub recorded_at: Timestamp,
    pub object: ObjectId,
    bytes: Range<u64>,
    /// Those that have its shared lines.
    pages: Option<Range<u64>>,
}

pub(crate) fn sections_of(batch: &RecordedBatch) -> Result<Vec<SectionRef>> {
    if batch.is_expired() {
        return Ok(Vec::new());
    }
    let (entries, Appendix { topics, pages: Trailing(pages), .. }) = decode_summary(&batch.meta.summary)?;
    let (mut offset, mut topics, mut pages) =
        (pages.bytes, topics.0.into_iter(), pages.of_sections.into_iter());
    let locate = |(entry, section): (SummaryEntry, u32)| {
        offset += entry.bytes;
        SectionRef {
            label: entry.label,
            topics: topics.next().flatten(),
            matches: entry.matches.into(),
            place: Place { batch: batch.position, section },
            recorded_at: batch.recorded_at,
            object: batch.meta.object,
            bytes: offset - entry.bytes..offset,
            pages: pages.next().flatten(),
        }
    };
    Ok(entries.into_iter().zip(0..).map(locate).collect())
}

pub(crate) async fn batch_at(ledger: &Ledger, position: AlertPosition) -> Result<Option<RecordedBatch>> {
    let Some(before) = position.checked_sub(1) else { return Ok(None) };
    Ok(ledger.alert_batches(before).try_next().await?)
}

/// None if its batch has expired.
pub(crate) async fn section_at(ledger: &Ledger, place: Place) -> Result<Option<SectionRef>> {
    let Some(batch) = batch_at(ledger, place.batch).await? else { return Ok(None) };
    Ok(sections_of(&batch)?.into_iter().nth(place.section as usize))
}

impl SectionRef {
    /// With the pages that it needs.
    pub fn stored_bytes(&self) -> usize {
        self.pages.iter().chain([&self.bytes]).map(|range| (range.end - range.start) as usize).sum()
    }

    pub fn is_small(&self) -> bool {
        self.stored_bytes() <= SMALL_SECTION_BYTES
    }

    pub async fn read(&self, backend: &Backend) -> Result<Section> {
        backend.patiently(|| async { self.unpack(&self.fetch_once(backend).await?) }).await
    }

    /// The first half of [`Self::read`], for reading ahead: a section takes many times the room once it is opened.
    pub async fn fetch(&self, backend: &Backend) -> Result<Bytes> {
        backend.patiently(|| self.fetch_once(backend)).await
    }

    /// Believes one reply.
    pub async fn fetch_once(&self, backend: &Backend) -> Result<Bytes> {
        self.fetch_with(|range| backend.read_once(ObjectKind::Alerts, self.object, Some(range))).await
    }

    /// It never returns if no other node can read it.
    pub async fn fetch_through_peers(&self, backend: &Backend) -> Result<Bytes> {
        self.fetch_with(|range| backend.catalog.read_through_peers(self.object, range).map(Ok)).await
    }

    /// Its pages, and then its own frame.
    async fn fetch_with<F: Future<Output = Result<Bytes>>>(
        &self,
        read: impl Fn(Range<u64>) -> F,
    ) -> Result<Bytes> {
        let Some(pages) = self.pages.clone() else { return read(self.bytes.clone()).await };
        let (pages, own) = futures::try_join!(read(pages), read(self.bytes.clone()))?;
        Ok([pages, own].concat().into())
    }

    /// The second half. Bytes that seem damaged may have been one bad reply, so they are asked for again.
    pub async fn open(&self, backend: &Backend, fetched: Result<Bytes>) -> Result<Section> {
        match self.unpack(&fetched?) {
            Err(AlertsError::Damaged(_)) => self.read(backend).await,
            section => section,
        }
    }

    fn unpack(&self, fetched: &[u8]) -> Result<Section> {
        let section = match &self.pages {
            None => unpack(fetched).map(|stored: StoredSection| stored.section),
            Some(pages) => {
                let own = fetched.get((pages.end - pages.start) as usize..).unwrap_or_default();
                FrameReader::new(fetched, pages.start).section(own)
            }
        };
        self.checked(section.map_err(|error| error.in_object(self.object.key(ObjectKind::Alerts)))?)
    }

    /// Takes it from the whole of its batch.
    fn within(&self, batch: &mut FrameReader) -> Result<Section> {
        self.checked(batch.section(batch.frame(&self.bytes))?)
    }

    fn checked(&self, section: Section) -> Result<Section> {
        if section.entries.len() as u64 != self.matches || RuleKey::of(&section.rule.id) != self.label.rule {
            return Err(AlertsError::Damaged(format!("batch {} differs from its summary", self.object)));
        }
        Ok(section)
    }
}

impl std::fmt::Display for Place {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}.{}", self.batch, self.section)
    }
}
