//! Turns matches into a batch.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use spoor_model::{
    AlertBatchMeta, AlertId, FileId, FileRef, ObjectId, RuleInfo, Source, SourceId, TimeRange, Timestamp,
};
use spoor_rules::{
    AlertGroup, CountedAlert, Line, Match, RecordedTally, RecordedWindow, Verdict, alert_id, in_generation,
    line_id, nth_id,
};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Counted, Entry, FirstSighting, Label, Listing, RuleKey, SEVERAL_SOURCES, Section, Sighting, SummaryEntry,
};
use crate::error::Result;
use crate::stored::{decode, encode, pack, unpack};

/// A section is the unit of reading and of delivery, so neither may grow with a storm.
const SECTION_MATCHES: usize = 4_000;
/// Beyond this, all open sections are compressed.
const OPEN_BYTES: usize = 8 << 20;

/// The line that a rule matched.
#[derive(Clone, Copy)]
pub struct MatchedLine<'a> {
    pub source: &'a Source,
    pub file: &'a FileRef,
    /// How often other text has taken the file's key.
    pub generation: u32,
    /// If the file has been renamed, the key and generation that it had at first.
    pub origin: Option<&'a (String, u32)>,
    /// If it has a time of its own, the name of its log. Its batch must then be [numbered](super::Numbering). Without,
    /// its ID follows from its place.
    pub log: Option<&'a str>,
    pub record: u64,
    pub time: Timestamp,
    /// The file was already there when its source was added.
    pub historical: bool,
    pub raw: &'a [u8],
}

/// For [`MatchedLine::log`]. It has the source's URL and not its ID, since another source may take the file over.
pub fn log_of(source: &Source, first_key: &str) -> String {
    format!("{}/{}", source.url.trim_end_matches('/'), spoor_model::rotation::log_name(first_key))
}

/// A label and rule version, and a number among the batch's entries that have those.
pub(super) type EntryPlace = ((Label, u32), usize);

/// An alert whose ID is that of the first of its log's equal lines.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct DatedAlert {
    pub log: u64,
    pub time: Timestamp,
    pub id: AlertId,
    pub id_of_place: AlertId,
    pub place: EntryPlace,
}

/// A label, a rule's version, and the sources that were counted. So every destination takes all of a section or none.
type SectionKey = (Label, u32, Vec<String>);

/// Takes the matches of any number of files. It compresses as it goes.
#[derive(Default)]
pub struct BatchWriter {
    open: BTreeMap<SectionKey, Section>,
    open_bytes: usize,
    frames: Vec<u8>,
    summary: Vec<SummaryEntry>,
    files: BTreeSet<FileId>,
    counts: HashMap<(Label, u32), usize>,
    dated: Vec<DatedAlert>,
}

/// Upload `bytes` as `meta.object`, of kind `Alerts`, then commit `meta`. The bytes do not depend on the ID.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    pub meta: AlertBatchMeta,
    pub bytes: Bytes,
    /// The files that have a match here, sorted.
    pub files: Vec<FileId>,
    pub(super) dated: Vec<DatedAlert>,
}

impl Batch {
    pub(super) fn with_ids(mut self, ids: &HashMap<EntryPlace, AlertId>) -> Result<Self> {
        let mut summary: Vec<SummaryEntry> = decode(&self.meta.summary)?;
        let (mut frames, mut counts) = (Vec::new(), HashMap::default());
        for listed in &mut summary {
            let mut section: Section = unpack(&self.bytes.split_to(listed.bytes as usize))?;
            for entry in &mut section.entries {
                let place = next_place(&mut counts, (listed.label, section.rule.version));
                entry.id = ids.get(&place).copied().unwrap_or(entry.id);
            }
            let frame = pack(&section);
            listed.bytes = frame.len() as u64;
            frames.extend(frame);
        }
        (self.meta.summary, self.bytes) = (encode(&summary), frames.into());
        Ok(self)
    }
}

fn next_place(counts: &mut HashMap<(Label, u32), usize>, key: (Label, u32)) -> EntryPlace {
    (key, *counts.entry(key).and_modify(|count| *count += 1).or_default())
}

impl BatchWriter {
    pub fn push(&mut self, mut matched: Match<'_>, line: MatchedLine<'_>) {
        let counted = match (matched.combination.take(), matched.is_time_guessed) {
            (Some(combination), time_guessed) => {
                Counted::Sighted(Sighting { combination, time_guessed }.into())
            }
            (None, true) => Counted::NothingAtAGuessedTime,
            (None, false) => Counted::Nothing,
        };
        self.push_with(counted, matched, line);
    }

    /// The match's rule is the list's.
    pub fn push_listed(&mut self, listing: Listing, matched: Match<'_>, line: MatchedLine<'_>) {
        self.push_with(Counted::Listed(listing.into()), matched, line);
    }

    fn push_with(&mut self, counted: Counted, matched: Match<'_>, line: MatchedLine<'_>) {
        let MatchedLine { source, file, generation, origin, log, record, time, historical, raw } = line;
        let Match { rule, alerts, group, tallies, .. } = matched;
        let subject = counted.subject(&rule.id);
        let tallies = Vec::from_iter(tallies.into_iter().map(|tally| RecordedTally::new(tally, generation)));
        let (key, generation) =
            origin.map_or((&file.key, generation), |(key, generation)| (key, *generation));
        let id_of_place = || in_generation(alert_id(&subject, source.id, key, record, raw), generation);
        let id = log.map_or_else(id_of_place, |log| line_id(&subject, log, time, raw));
        // A line with no time is not numbered, and may show several floods of one entry.
        let flood = counted.listing().and_then(|it| it.flood.as_ref()).filter(|_| log.is_none());
        let id = flood.map_or(id, |(flood, _)| nth_id(id, flood.count + flood.alerted));
        self.files.insert(file.id);
        let label = Label {
            rule: RuleKey::of(&rule.id),
            level: rule.level,
            source: source.id,
            historical,
            alerts,
            has_tallies: !tallies.is_empty(),
        };
        if alerts {
            let place = next_place(&mut self.counts, (label, rule.version));
            let log = log.map(|log| xxh3_64(log.as_bytes()));
            self.dated.extend(log.map(|log| DatedAlert { log, time, id, id_of_place: id_of_place(), place }));
        }
        let raw = String::from_utf8_lossy(raw).into_owned();
        self.add(
            label,
            rule,
            &source.name,
            group,
            Entry { id, file: file.key.clone(), record, time, raw, tallies, counted },
        );
    }

    pub(crate) fn push_counted(&mut self, verdict: Verdict, line: Line, name: impl Fn(SourceId) -> String) {
        let alerts = !verdict.is_silent();
        let (group, is_unconfirmed) = (verdict.alert_group.filter(|_| alerts), verdict.is_unconfirmed);
        let CountedAlert { alert, window, sources, times_guessed, readings, passage } =
            verdict.with_line(line);
        let spoor_model::Alert { id, rule, source, file, record, time, historical, raw } = alert;
        let label = Label {
            rule: RuleKey::of(&rule.id),
            level: rule.level,
            source,
            historical,
            alerts,
            has_tallies: false,
        };
        let counted = match (sources.map(|all| Vec::from_iter(all.into_iter().map(&name))), passage) {
            (sources, passage) if passage.is_some() || is_unconfirmed => {
                let (sources, readings) =
                    (sources.unwrap_or_default(), readings.filter(|_| passage.is_some()));
                let found = RecordedWindow { window, sources, times_guessed, readings, passage }.into();
                match is_unconfirmed {
                    true => Counted::UnconfirmedWindow(
                        found,
                        "some of the window's lines may be unreadable".into(),
                    ),
                    false => Counted::Found(found),
                }
            }
            (sources, _) if times_guessed => Counted::AtGuessedTimes(sources.unwrap_or_default(), window),
            (Some(sources), _) => Counted::In(sources, window),
            (None, _) => Counted::InUnknownSources(window),
        };
        self.add(
            label,
            &rule,
            &name(source),
            group,
            Entry { id, file, record, time, raw, tallies: Vec::new(), counted },
        );
    }

    pub(crate) fn push_first(
        &mut self,
        (line, source_name): (spoor_model::Alert, &str),
        group: Option<AlertGroup>,
        sighting: FirstSighting,
    ) {
        let spoor_model::Alert { id, rule, source, file, record, time, historical, raw } = line;
        let (key, level) = (RuleKey::of(&rule.id), rule.level);
        let label = Label { rule: key, level, source, historical, alerts: true, has_tallies: false };
        let place = next_place(&mut self.counts, (label, rule.version));
        // An equal line may be first again, once a later text of its file has replaced it.
        if !sighting.time_guessed && TimeRange::ALL.contains(time) {
            let log = xxh3_64(format!("\0first sightings of {}", rule.id).as_bytes());
            let id_of_place = alert_id(&id.to_string(), source, &file, record, raw.as_bytes());
            self.dated.push(DatedAlert { log, time, id, id_of_place, place });
        }
        let counted = Counted::FirstSeen(sighting.into());
        let entry = Entry { id, file, record, time, raw, tallies: Vec::new(), counted };
        self.add(label, &rule, source_name, group, entry);
    }

    pub(super) fn add(
        &mut self,
        label: Label,
        rule: &Arc<RuleInfo>,
        source: &str,
        group: Option<AlertGroup>,
        entry: Entry,
    ) {
        self.open_bytes += entry_bytes(&entry);
        let mut sources = if label.alerts { entry.counted.sources().to_vec() } else { Vec::new() };
        sources.extend(
            (label.source == SEVERAL_SOURCES && entry.counted.period().is_some()).then(|| source.to_owned()),
        );
        let key = (label, rule.version, sources);
        let section = self.open.entry(key.clone()).or_insert_with(|| Section {
            rule: rule.clone(),
            source: source.to_owned(),
            entries: Vec::new(),
            groups: Default::default(),
        });
        if group.is_some() {
            section.groups.0.resize(section.entries.len(), None);
            section.groups.0.push(group);
        }
        section.entries.push(entry);
        if section.entries.len() == SECTION_MATCHES {
            self.close(key);
        } else if self.open_bytes > OPEN_BYTES {
            self.close_all();
        }
    }

    fn close_all(&mut self) {
        while let Some(key) = self.open.keys().next().cloned() {
            self.close(key);
        }
    }

    fn close(&mut self, key @ (label, ..): SectionKey) {
        let Some(section) = self.open.remove(&key) else { return };
        let frame = pack(&section);
        self.open_bytes -= section.entries.iter().map(entry_bytes).sum::<usize>();
        self.summary.push(SummaryEntry {
            label,
            matches: section.entries.len() as u32,
            bytes: frame.len() as u64,
        });
        self.frames.extend_from_slice(&frame);
    }

    /// Call [`Self::finish`] whenever this is more than you can spare.
    pub fn memory_bytes(&self) -> usize {
        self.open_bytes + self.frames.capacity() + size_of_val(&self.dated[..])
    }

    /// None if there were no matches. The writer is then empty, and can be used again.
    pub fn finish(&mut self, object: ObjectId) -> Option<Batch> {
        self.close_all();
        let Self { frames, summary, files, dated, .. } = std::mem::take(self);
        let alerts = summary.iter().filter(|it| it.label.alerts).map(|it| u64::from(it.matches)).sum();
        let meta = AlertBatchMeta { object, alerts, summary: encode(&summary) };
        (!summary.is_empty()).then(|| Batch {
            meta,
            bytes: frames.into(),
            files: files.into_iter().collect(),
            dated,
        })
    }
}

fn entry_bytes(entry: &Entry) -> usize {
    size_of::<Entry>()
        + entry.file.len()
        + entry.raw.len()
        + entry.counted.listed_bytes()
        + entry.tallies.iter().map(RecordedTally::bytes).sum::<usize>()
}
