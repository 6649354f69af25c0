//! Turns matches into a batch.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use spoor_catalog::SEVENTH;
use spoor_model::{
    AlertBatchMeta, AlertId, FileId, FileRef, ObjectId, RuleInfo, Source, SourceId, TimeRange, Timestamp,
};
use spoor_rules::{
    AlertGroup, CountedAlert, Line, Match, RecordedTally, RecordedWindow, Verdict, alert_id, in_generation,
    line_id, nth_id,
};
use xxhash_rust::xxh3::xxh3_64;

use super::layout::{FrameWriter, StoredSection};
use super::sharing::Sharing;
use super::{
    Counted, Entry, FirstSighting, Label, LineText, Listing, RuleKey, SEVERAL_SOURCES, Section, Sighting,
    bare_summary, decode_summary,
};
use crate::error::Result;
use crate::stored::{pack, unpack};

/// A section is the unit of reading and of delivery, so neither may grow with a storm.
const SECTION_MATCHES: usize = 4_000;
/// Beyond this, all open sections are compressed.
const OPEN_BYTES: usize = 8 << 20;

/// A writer that has an outlet holds no more.
const FULL_BYTES: usize = 24 << 20;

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

/// Takes the matches of any number of files. It compresses as it goes. The default writes what any format reads.
#[derive(Default)]
pub struct BatchWriter {
    open: BTreeMap<SectionKey, Section>,
    open_bytes: usize,
    frames: FrameWriter,
    /// None before format 7.
    sharing: Option<Sharing>,
    /// The latest line, with its file, number and length, once it is shared. Its further matches then cost no look at it.
    latest: Option<((FileId, u64, usize), LineText)>,
    files: BTreeSet<FileId>,
    counts: HashMap<(Label, u32), usize>,
    dated: Vec<DatedAlert>,
    outlet: Option<Outlet>,
}

/// It must [finish](BatchWriter::finish) the batch, and may wait until there is room for that.
type Outlet = Arc<dyn Fn(&mut BatchWriter) + Send + Sync>;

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
        let (mut summary, appendix) = decode_summary(&self.meta.summary)?;
        let pages = appendix.pages.0;
        let (mut frames, mut counts) =
            (self.bytes.split_to(pages.bytes as usize).to_vec(), HashMap::default());
        for listed in &mut summary {
            let mut stored: StoredSection = unpack(&self.bytes.split_to(listed.bytes as usize))?;
            let section = &mut stored.section;
            for entry in &mut section.entries {
                let place = next_place(&mut counts, (listed.label, section.rule.version));
                entry.id = ids.get(&place).copied().unwrap_or(entry.id);
            }
            let frame = pack(&stored);
            listed.bytes = frame.len() as u64;
            frames.extend(frame);
        }
        (self.meta.summary, self.bytes) = (bare_summary(&summary, pages), frames.into());
        Ok(self)
    }
}

fn next_place(counts: &mut HashMap<(Label, u32), usize>, key: (Label, u32)) -> EntryPlace {
    (key, *counts.entry(key).and_modify(|count| *count += 1).or_default())
}

impl BatchWriter {
    /// For a cluster that has this format in force.
    pub fn in_format(format: u16) -> Self {
        Self { sharing: (format >= SEVENTH).then(Sharing::default), ..Self::default() }
    }

    /// It is called after whichever match fills a batch, since one line may have any number.
    pub fn with_outlet(self, outlet: Outlet) -> Self {
        Self { outlet: Some(outlet), ..self }
    }

    /// For one more entry with this text.
    pub(super) fn text_for(&mut self, text: &str) -> LineText {
        match &mut self.sharing {
            Some(sharing) => sharing.text_for(text, &mut self.frames),
            None => text.into(),
        }
    }

    fn text_of(&mut self, line: &MatchedLine<'_>) -> LineText {
        let key = (line.file.id, line.record, line.raw.len());
        if let Some((_, text)) = self.latest.as_ref().filter(|(latest, _)| *latest == key) {
            return text.clone();
        }
        let text = self.text_for(&String::from_utf8_lossy(line.raw));
        self.latest = text.place().map(|_| (key, text.clone()));
        text
    }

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
        let (subject, text) = (counted.subject(&rule.id), self.text_of(&line));
        let raw = counted.digest_for(&text).unwrap_or(raw);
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
        self.add(
            label,
            rule,
            &source.name,
            group,
            Entry { id, file: file.key.clone(), record, time, raw: text, tallies, counted },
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
        let raw = self.text_for(&raw);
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
        let (counted, raw) = (Counted::FirstSeen(sighting.into()), self.text_for(&raw));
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
        }
        if self.unpacked_bytes() > OPEN_BYTES {
            self.close_all();
        }
        if let Some(outlet) = self.outlet.as_ref().filter(|_| self.memory_bytes() >= FULL_BYTES) {
            outlet.clone()(self);
        }
    }

    fn close_all(&mut self) {
        while let Some(key) = self.open.keys().next().cloned() {
            self.close(key);
        }
        self.sharing.iter_mut().for_each(Sharing::start_afresh);
    }

    fn close(&mut self, key @ (label, ..): SectionKey) {
        let Some(section) = self.open.remove(&key) else { return };
        self.open_bytes -= section.entries.iter().map(entry_bytes).sum::<usize>();
        self.frames.add(label, section);
    }

    fn unpacked_bytes(&self) -> usize {
        self.open_bytes + self.sharing.as_ref().map_or(0, Sharing::memory_bytes)
    }

    /// Call [`Self::finish`] whenever this is more than you can spare.
    pub fn memory_bytes(&self) -> usize {
        self.unpacked_bytes() + self.frames.memory_bytes() + size_of_val(&self.dated[..])
    }

    /// None if there were no matches. The writer is then empty, and can be used again.
    pub fn finish(&mut self, object: ObjectId) -> Option<Batch> {
        self.close_all();
        let sharing = self.sharing.as_ref().map(|_| Sharing::default());
        let empty = Self { sharing, outlet: self.outlet.take(), ..Self::default() };
        let Self { frames, files, dated, .. } = std::mem::replace(self, empty);
        let (bytes, summary, pages) = frames.finish();
        let alerts = summary.iter().filter(|it| it.label.alerts).map(|it| u64::from(it.matches)).sum();
        let meta = AlertBatchMeta { object, alerts, summary: bare_summary(&summary, pages) };
        (!summary.is_empty()).then(|| Batch { meta, bytes, files: files.into_iter().collect(), dated })
    }
}

fn entry_bytes(entry: &Entry) -> usize {
    size_of::<Entry>()
        + entry.file.len()
        + entry.raw.own_bytes()
        + entry.counted.listed_bytes()
        + entry.tallies.iter().map(RecordedTally::bytes).sum::<usize>()
}
