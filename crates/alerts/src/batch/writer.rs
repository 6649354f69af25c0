//! Turns matches into a batch.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use spoor_model::{
    AlertBatchMeta, AlertId, FileId, FileRef, ObjectId, RuleInfo, Source, SourceId, Timestamp,
};
use spoor_rules::{
    AlertGroup, CountedAlert, Match, PassedFinding, RecordedTally, RuleSet, alert_id, in_generation,
};

use super::listed::ListMatch;
use super::{Counted, Entry, Label, RuleKey, Section, SectionRef, Summary, SummaryEntry, Topics};
use crate::stored::{encode, pack};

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
    pub record: u64,
    pub time: Timestamp,
    /// The file was already there when its source was added.
    pub historical: bool,
    pub raw: &'a [u8],
}

/// Matches share a section only if every destination takes all of them or none.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct SectionKey {
    label: Label,
    rule_version: u32,
    counted_sources: Vec<String>,
}

/// Takes the matches of any number of files. It compresses as it goes.
#[derive(Default)]
pub struct BatchWriter {
    open: BTreeMap<SectionKey, Section>,
    open_bytes: usize,
    frames: Vec<u8>,
    summary: Summary,
    files: BTreeSet<FileId>,
}

/// Upload `bytes` as `meta.object`, of kind `Alerts`, then commit `meta`. The bytes do not depend on the ID.
#[derive(Clone, Debug)]
pub struct Batch {
    pub meta: AlertBatchMeta,
    pub bytes: Bytes,
    /// The files that have a match here, sorted.
    pub files: Vec<FileId>,
}

impl BatchWriter {
    pub fn push(&mut self, matched: Match<'_>, line: MatchedLine<'_>) {
        let MatchedLine { source, file, generation, record, time, historical, raw } = line;
        let Match { rule, alerts, is_time_guessed, group, tallies } = matched;
        let counted = if is_time_guessed { Counted::NothingAtAGuessedTime } else { Counted::Nothing };
        let tallies =
            Vec::from_iter(tallies.into_iter().map(|tally| RecordedTally::new(tally, generation, source)));
        let id = in_generation(alert_id(&rule.id, source.id, &file.key, record, raw), generation);
        let raw = String::from_utf8_lossy(raw).into_owned();
        self.files.insert(file.id);
        let label = Label {
            rule: RuleKey::of(&rule.id),
            level: rule.level,
            source: source.id,
            historical,
            alerts,
            has_tallies: !tallies.is_empty(),
        };
        self.add(
            label,
            rule,
            &source.name,
            group,
            Entry { id, file: file.key.clone(), record, time, raw, tallies, counted },
        );
    }

    pub fn push_listed(&mut self, matched: ListMatch) {
        let ListMatch { rule, listing, source, file, generation, record, time, historical, alerts, raw } =
            matched;
        // The line of a flood's alert may have one of its own.
        let subject = listing.as_rule(&rule.id) + if listing.flood.is_some() { "\0flood" } else { "" };
        let id = in_generation(alert_id(&subject, source.id, &file.key, record, &raw), generation);
        let (raw, counted) = (String::from_utf8_lossy(&raw).into_owned(), Counted::Listed(listing.into()));
        self.files.insert(file.id);
        let (key, level) = (RuleKey::of(&rule.id), rule.level);
        let label = Label { rule: key, level, source: source.id, historical, alerts, has_tallies: false };
        let entry = Entry { id, file: file.key.clone(), record, time, raw, tallies: Vec::new(), counted };
        self.add(label, &rule, &source.name, None, entry);
    }

    pub(crate) fn push_counted(
        &mut self,
        CountedAlert { alert, window, sources, times_guessed, readings }: CountedAlert,
        rules: &RuleSet,
        name: impl Fn(SourceId) -> String,
    ) {
        let spoor_model::Alert { id, rule, source, file, record, time, historical, raw } = alert;
        let label = Label {
            rule: RuleKey::of(&rule.id),
            level: rule.level,
            source,
            historical,
            alerts: true,
            has_tallies: false,
        };
        let group = rules.get(&rule.id).and_then(|rule| rule.group_of_window(&window.group));
        let are_known = sources.is_some();
        let sources = sources.into_iter().flatten().map(&name).collect();
        let counted = match readings.map(Box::new) {
            Some(readings) => Counted::UnderReadings { sources, window, times_guessed, readings },
            None if times_guessed => Counted::AtGuessedTimes(sources, window),
            None if are_known => Counted::In(sources, window),
            None => Counted::InUnknownSources(window),
        };
        self.add(
            label,
            &rule,
            &name(source),
            group,
            Entry { id, file, record, time, raw, tallies: Vec::new(), counted },
        );
    }

    /// It is no alert, and its label hides its tally from counting, which has had it.
    pub(crate) fn push_finding(&mut self, PassedFinding { rule, window, tally, time }: PassedFinding<'_>) {
        let rule = rule.info();
        let label = Label {
            rule: RuleKey::of(&rule.id),
            level: rule.level,
            source: SourceId(0),
            historical: true,
            alerts: false,
            has_tallies: false,
        };
        let (id, file, raw) = (AlertId([0; 16]), String::new(), String::new());
        let (tallies, counted) = (vec![RecordedTally::of_finding(tally)], Counted::InUnknownSources(window));
        self.add(label, rule, "", None, Entry { id, file, record: 0, time, raw, tallies, counted });
    }

    fn add(
        &mut self,
        label: Label,
        rule: &Arc<RuleInfo>,
        source: &str,
        group: Option<AlertGroup>,
        entry: Entry,
    ) {
        let counted_sources = match &entry.counted {
            Counted::In(sources, _)
            | Counted::AtGuessedTimes(sources, _)
            | Counted::UnderReadings { sources, .. } => sources.clone(),
            Counted::Listed(listing) => listing.flood.iter().flat_map(|(_, names)| names.clone()).collect(),
            Counted::Nothing | Counted::NothingAtAGuessedTime | Counted::InUnknownSources(_) => Vec::new(),
        };
        let key = SectionKey { label, rule_version: rule.version, counted_sources };
        self.open_bytes += entry_bytes(&entry);
        let section = self.open.entry(key.clone()).or_insert_with(|| Section {
            rule: rule.clone(),
            source: source.to_owned(),
            entries: Vec::new(),
            groups: Vec::new(),
        });
        if group.is_some() {
            section.groups.resize(section.entries.len(), None);
            section.groups.push(group);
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

    fn close(&mut self, key: SectionKey) {
        let Some(section) = self.open.remove(&key) else { return };
        self.open_bytes -= section.entries.iter().map(entry_bytes).sum::<usize>();
        let SectionKey { label, counted_sources, .. } = key;
        let sources = if counted_sources.is_empty() { vec![section.source.clone()] } else { counted_sources };
        let topics = if label.alerts { Topics::new(sources, &section.rule.tags) } else { Topics::default() };
        self.append(label, topics, &section);
    }

    /// Repeats some of a section's alerts, to be delivered as live. A batch that has a copy must have nothing else.
    pub(crate) fn push_copy(
        &mut self,
        of: &SectionRef,
        mut section: Section,
        is_wanted: impl Fn(&Entry) -> bool,
    ) {
        let groups = section.groups.into_iter().chain(std::iter::repeat(None));
        (section.entries, section.groups) =
            section.entries.into_iter().zip(groups).filter(|(entry, _)| is_wanted(entry)).unzip();
        if !section.entries.is_empty() {
            self.summary.is_copy = true;
            let label = Label { historical: false, alerts: false, has_tallies: false, ..of.label };
            self.append(label, of.topics.clone(), &section);
        }
    }

    fn append(&mut self, label: Label, topics: Topics, section: &Section) {
        let frame = pack(section);
        self.summary.topics.push(topics);
        self.summary.entries.push(SummaryEntry {
            label,
            matches: section.entries.len() as u32,
            bytes: frame.len() as u64,
        });
        self.frames.extend_from_slice(&frame);
    }

    /// Call [`Self::finish`] whenever this is more than you can spare.
    pub fn memory_bytes(&self) -> usize {
        self.open_bytes + self.frames.capacity()
    }

    /// None if there were no matches. The writer is then empty, and can be used again.
    pub fn finish(&mut self, object: ObjectId) -> Option<Batch> {
        self.close_all();
        let Self { frames, summary, files, .. } = std::mem::take(self);
        let alerts =
            summary.entries.iter().filter(|it| it.label.alerts).map(|it| u64::from(it.matches)).sum();
        let meta = AlertBatchMeta { object, alerts, summary: encode(&summary) };
        (!summary.entries.is_empty()).then(|| Batch {
            meta,
            bytes: frames.into(),
            files: files.into_iter().collect(),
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
