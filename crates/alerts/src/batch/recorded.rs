//! The matches that a file's lines have had recorded already, in an earlier version or under another name.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use futures::{StreamExt, stream};
use spoor_catalog::AlertPosition;
use spoor_model::{ObjectId, ObjectKind, Timestamp};
use spoor_rules::Tally;

use super::reframed::{Holder, MatchedTexts, SharedTexts};
use super::salvage::Salvage;
use super::trace::{MatchedText, Trace, Traces, each_section, unless_damaged};
use super::{Entry, READ_AHEAD, RuleKey, Section};
use crate::error::Result;
use crate::stored::Backend;

/// Gives the names that a key may have had before it was rotated.
pub type FormerNames = fn(&str) -> Vec<String>;

/// Where a file's lines may have alerted before.
#[derive(Clone, Default)]
pub struct Lineage {
    pub source: String,
    /// Of the batches' matches, those count that were in a key which has or had one of these names.
    /// Those in another source come from [`Self::name_in`].
    pub names: BTreeSet<String>,
    pub batches: BTreeSet<ObjectId>,
    /// The records were last read another way, which may have cut or joined them otherwise.
    pub is_reframed: bool,
    /// Counting rules that are newer than a match are to have it too.
    pub recounts: bool,
    /// The matched lines themselves are wanted.
    pub lists_lines: bool,
}

impl Lineage {
    /// The name of one of this source's files, for a lineage of any source.
    pub fn name_in(source: &str, name: &str) -> String {
        // Neither can hold this character.
        if name.contains('\0') { name.to_owned() } else { format!("{source}\0{name}") }
    }
}

/// What a line that is judged again takes for done, by its text alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Claim(MatchedText, Done);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Done {
    Recorded,
    /// For this counting rule, in this shape.
    Counted(RuleKey, u64),
    /// As one of this rule's expired matches, within other bounds.
    Reframed(RuleKey),
    /// As one of the lines of the text. Its match passes to the first that matches, and the others are new.
    LineOf,
    /// Likewise, among the lines that count in this place, as the text did.
    CountedLineOf(u64),
    /// As a part of the text, whose match stands for all its parts.
    PartOf,
}

/// Where a match was recorded, with the number that its line had then. The newest sorts last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    batch: ObjectId,
    number: u64,
}

type Lines = Vec<Place>;

/// Another part of a divided log.
pub struct Part {
    /// All that it lists.
    pub batches: BTreeSet<ObjectId>,
    /// How many of its lines make each claim.
    pub claims: Vec<(Claim, usize)>,
}

/// The matches that stand for lines of other parts, sorted.
#[derive(Default)]
pub struct Ceded(HashMap<Claim, Lines>);

/// A line that one rule or more have matched.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RecordedLine {
    pub record: u64,
    pub time: Timestamp,
    pub text: String,
}

#[derive(Debug, Default)]
pub struct Recorded {
    pub lines: BTreeSet<RecordedLine>,
    matches: HashMap<MatchedText, Lines>,
    /// With each counting rule that it was counted for, and that rule's shape if it is known.
    counted: HashMap<(MatchedText, RuleKey, Option<u64>), Lines>,
    /// By number, the lengths of the texts that were counted. A record has several if it was seen half written.
    counted_lengths: HashMap<u64, BTreeSet<usize>>,
    lengths: HashMap<MatchedText, usize>,
    /// By rule, if records may have been reframed.
    texts: HashMap<String, MatchedTexts>,
    shared_texts: SharedTexts,
    /// Likewise, the places that each was counted in.
    places: HashSet<(MatchedText, u64)>,
    /// Likewise, those that have expired.
    traced: HashMap<RuleKey, Vec<MatchedText>>,
    /// Some of the matches are damaged or have expired, and have left no trace, not even of their rules.
    pub is_incomplete: bool,
    /// The rules of those of which that much is known, with their batches.
    untraced: BTreeMap<RuleKey, BTreeSet<AlertPosition>>,
}

impl Recorded {
    pub fn is_empty(&self) -> bool {
        self.matches.is_empty()
    }

    /// Whether the rule may have had matches recorded that are not known.
    pub fn may_lack(&self, rule: &str) -> bool {
        self.is_incomplete || self.untraced.contains_key(&RuleKey::of(rule))
    }

    /// From the first to the last in which matches of the rule are lost.
    pub fn lost_batches(&self, rule: &str) -> Option<RangeInclusive<AlertPosition>> {
        let batches = self.untraced.get(&RuleKey::of(rule))?;
        Some(*batches.first()?..=*batches.last()?)
    }

    pub fn may_lack_any(&self) -> bool {
        self.is_incomplete || !self.untraced.is_empty()
    }

    pub fn count(&self, matched: MatchedText) -> u32 {
        self.matches.get(&matched).map_or(0, |lines| lines.len() as u32)
    }

    /// If a line with this text was.
    pub fn as_recorded(&self, rule: &str, text: &str) -> Option<Claim> {
        let claim = |text| self.matches.contains_key(&text).then_some(Claim(text, Done::Recorded));
        MatchedText::if_long(rule, text).and_then(claim).or_else(|| claim(MatchedText::of(rule, text)))
    }

    /// Likewise, whole or when it was half written.
    pub fn as_counted(&self, rule: &str, text: &str, tally: &Tally) -> Option<Claim> {
        let (whole, counter) = (MatchedText::of(rule, text), RuleKey::of(tally.rule()));
        let places = self.matches.get(&whole).into_iter().flatten();
        let lengths = places.filter_map(|it| self.counted_lengths.get(&it.number)).flatten();
        let beginnings = lengths.filter(|it| **it < text.len()).filter_map(|&length| text.get(..length));
        let mut texts = [whole].into_iter().chain(beginnings.map(|it| MatchedText::of(rule, it)));
        let is_counted = texts.any(|it| self.counted_as(it, counter, tally.shape()).next().is_some());
        is_counted.then_some(Claim(whole, Done::Counted(counter, tally.shape())))
    }

    fn counted_as(&self, text: MatchedText, counter: RuleKey, shape: u64) -> impl Iterator<Item = &Lines> {
        [Some(shape), None].into_iter().filter_map(move |shape| self.counted.get(&(text, counter, shape)))
    }

    /// If the records may have been cut otherwise, and the rule has matches of which only hashes are left.
    pub fn as_reframed(&self, rule: &str, text: &str) -> Option<Claim> {
        let key = RuleKey::of(rule);
        self.traced.contains_key(&key).then(|| Claim(MatchedText::of(rule, text), Done::Reframed(key)))
    }

    /// Of all of a file's claims, each with its line's number, those that no match is left for. They come sorted.
    ///
    /// A match stands for one line: that with its number, or else the last, since a rule meets a log's later lines first.
    pub fn unfounded(&self, mut claims: Vec<(Claim, u64)>, ceded: &Ceded) -> Vec<(Claim, u64)> {
        claims.sort_unstable();
        let met = |text: MatchedText| {
            let whole = Claim(text, Done::Recorded);
            claims.partition_point(|it| it.0 <= whole) - claims.partition_point(|it| it.0 < whole)
        };
        let is_met = |text: &MatchedText| met(*text) > 0;
        let all_met = self.traced.iter().filter(|(_, texts)| texts.iter().all(is_met));
        let (all_met, mut unfounded) = (HashSet::from_iter(all_met.map(|(rule, _)| *rule)), Vec::new());
        for equal in claims.chunk_by(|a, b| a.0 == b.0) {
            let claim = equal[0].0;
            // A text that is still a record keeps its match.
            let left = (self.count(claim.0) as usize).saturating_sub(met(claim.0));
            match claim.1 {
                Done::Reframed(rule) if !all_met.contains(&rule) => continue,
                Done::PartOf if left > 0 => continue,
                Done::LineOf | Done::CountedLineOf(_) => {
                    unfounded.extend(equal.iter().skip(left));
                    continue;
                }
                _ => {}
            }
            let (mut lines, ceded) = (self.lines_of(claim), ceded.0.get(&claim));
            lines.retain(|place| ceded.is_none_or(|it| it.binary_search(place).is_err()));
            let numbers = HashSet::from_iter(lines.iter().map(|it| it.number));
            let moved = equal.iter().filter(|(_, number)| !numbers.contains(number));
            unfounded.extend(moved.take(equal.len().saturating_sub(lines.len())));
        }
        unfounded
    }

    fn lines_of(&self, Claim(text, done): Claim) -> Lines {
        let recorded = self.matches.get(&text).into_iter().flatten();
        match done {
            Done::Recorded => recorded.copied().collect(),
            Done::Counted(counter, shape) => {
                let begun = recorded.filter(|it| self.was_counted_in_part(text, it.number));
                self.counted_as(text, counter, shape).flatten().chain(begun).copied().collect()
            }
            Done::Reframed(_) | Done::LineOf | Done::CountedLineOf(_) | Done::PartOf => Vec::new(),
        }
    }

    /// Gives each part in turn a match for each of its lines, while it lists any. This must have the batches of them all.
    ///
    /// A part takes its newest first, since the fewest others list those. So what it records now changes no other's share.
    pub fn share_out(&self, parts: &[Part]) -> Ceded {
        let (mut free, mut ceded) = (HashMap::<Claim, Lines>::default(), Ceded::default());
        for Part { batches, claims } in parts {
            for &(claim, lines) in claims {
                let free = free.entry(claim).or_insert_with(|| self.lines_of(claim));
                free.sort_unstable_by(|a, b| b.cmp(a));
                let listed = free.extract_if(.., |place| batches.contains(&place.batch));
                ceded.0.entry(claim).or_default().extend(listed.take(lines));
            }
        }
        ceded.0.values_mut().for_each(|lines| lines.sort_unstable());
        ceded
    }

    fn was_counted_in_part(&self, text: MatchedText, number: u64) -> bool {
        let shortest = self.counted_lengths.get(&number).and_then(BTreeSet::first);
        shortest.is_some_and(|it| Some(it) < self.lengths.get(&text))
    }

    /// Whether the rule matched this text as it was decoded then, or one of those from which it is now joined.
    pub fn has_reframed(&self, rule: &str, text: &str) -> bool {
        self.texts.get(rule).is_some_and(|texts| texts.has_some_of(text))
    }

    /// If the rule matched a larger text, out of which this may have been cut.
    pub fn as_cut_out(&self, rule: &str, text: &str) -> Option<Claim> {
        Some(match self.texts.get(rule)?.holder_of(text)? {
            Holder::OfLine(holder) => Claim(holder, Done::LineOf),
            Holder::OfPart(holder) => Claim(holder, Done::PartOf),
        })
    }

    /// If the larger text of [`Self::as_cut_out`] was counted as this would be. Joined lines may have had other fields.
    pub fn as_counted_in(&self, cut_out @ Claim(holder, done): Claim, tally: &Tally) -> Option<Claim> {
        if done == Done::PartOf {
            return Some(cut_out);
        }
        self.places
            .contains(&(holder, tally.place()))
            .then(|| Claim(holder, Done::CountedLineOf(tally.place())))
    }

    /// One for each lineage. Files that were indexed together share batches, so each is read once for all.
    /// It passes over what is damaged, so that no file is held up.
    pub(crate) async fn read(
        backend: &Backend,
        lineages: &[Lineage],
        former_names: FormerNames,
    ) -> Result<Vec<Self>> {
        let (ledger, backend) = (&backend.catalog.ledger(), &backend.with_one_wait());
        let mut readers = BTreeMap::<ObjectId, Vec<usize>>::new();
        for (at, lineage) in lineages.iter().enumerate() {
            let batches = ledger.all_alert_batches_of(lineage.batches.clone()).await?;
            batches.into_iter().for_each(|batch| readers.entry(batch).or_default().push(at));
        }
        let read = |(object, readers): (ObjectId, Vec<usize>)| async move {
            let read = async {
                let bytes = match ledger.keeps_alerts(object).await? {
                    true => backend.read(ObjectKind::Alerts, object, None).await,
                    false if let Some(traces) = Traces::read(backend, ledger, object).await? => {
                        return Ok(Some(Kept::Traces(traces)));
                    }
                    // There is no need to wait and see whether it stays gone.
                    false => backend.read_once(ObjectKind::Alerts, object, None).await,
                };
                Result::Ok(unless_damaged(bytes)?.map(Kept::Whole))
            };
            (object, read.await, readers)
        };
        let mut objects = stream::iter(readers).map(read).buffer_unordered(READ_AHEAD);
        let mut all: Vec<Self> = lineages.iter().map(|_| Self::default()).collect();
        while let Some((object, kept, readers)) = objects.next().await {
            let mut by_name = HashMap::<String, Vec<_>>::default();
            for &at in &readers {
                let names =
                    lineages[at].names.iter().map(|name| Lineage::name_in(&lineages[at].source, name));
                names.for_each(|name| by_name.entry(name).or_default().push(at));
            }
            let concerned = |source: &str, file: &String| {
                let names = former_names(file).into_iter().chain([file.clone()]);
                let found = names.filter_map(|name| by_name.get(&Lineage::name_in(source, &name)));
                BTreeSet::from_iter(found.flatten().copied())
            };
            let add = |Section { rule, source, entries, .. }| {
                for of_file in entries.chunk_by(|a, b| a.file == b.file) {
                    for at in concerned(&source, &of_file[0].file) {
                        of_file.iter().for_each(|entry| all[at].add(object, &rule.id, entry, &lineages[at]));
                    }
                }
            };
            let salvage = match kept? {
                Some(Kept::Whole(bytes)) => match each_section(&bytes, add)? {
                    true => Some(Salvage::default()),
                    false => Salvage::of(backend, ledger, object, &bytes).await?,
                },
                Some(Kept::Traces(traces)) => Some(Salvage { traces, ..Salvage::default() }),
                None => Salvage::of(backend, ledger, object, &[]).await?,
            };
            if let Some(Salvage { traces, untraced, position }) = salvage {
                for ((source, file, rule), traces) in &traces.0 {
                    for at in concerned(source, file) {
                        all[at].add_expired(object, *rule, traces, &lineages[at]);
                    }
                }
                for &at in &readers {
                    untraced
                        .iter()
                        .for_each(|rule| _ = all[at].untraced.entry(*rule).or_default().insert(position));
                }
            } else {
                readers.iter().for_each(|&at| all[at].is_incomplete = true);
            }
            // A long history must not keep the node's other tasks from this thread.
            tokio::task::yield_now().await;
        }
        Ok(all)
    }

    fn add(&mut self, batch: ObjectId, rule: &str, entry: &Entry, lineage: &Lineage) {
        let Entry { raw: text, record, time, .. } = entry;
        if lineage.lists_lines {
            self.lines.insert(RecordedLine { record: *record, time: *time, text: text.to_string() });
        }
        let trace = Trace::of(rule, entry);
        self.add_trace(batch, &trace, lineage);
        if lineage.is_reframed {
            self.places.extend(entry.tallies.iter().filter_map(|it| Some((trace.text, it.place()?))));
            self.texts.entry(entry.counted.subject(rule).into_owned()).or_default().add_as(
                trace.text,
                text,
                &mut self.shared_texts,
            );
        }
    }

    fn add_expired(&mut self, batch: ObjectId, rule: RuleKey, traces: &[Trace], lineage: &Lineage) {
        traces.iter().for_each(|trace| self.add_trace(batch, trace, lineage));
        if lineage.is_reframed {
            self.traced.entry(rule).or_default().extend(traces.iter().map(|it| it.text));
        }
    }

    fn add_trace(&mut self, batch: ObjectId, trace: &Trace, lineage: &Lineage) {
        let &Trace { text, record, length, ref tallies } = trace;
        let place = Place { batch, number: record };
        self.matches.entry(text).or_default().push(place);
        if lineage.recounts {
            self.lengths.insert(text, length);
            if !tallies.is_empty() {
                self.counted_lengths.entry(record).or_default().insert(length);
            }
            for &(counter, shape) in tallies {
                self.counted.entry((text, counter, shape)).or_default().push(place);
            }
        }
    }
}

/// What the index has of a batch.
enum Kept {
    Whole(Bytes),
    Traces(Traces),
}

#[test]
fn equal_lines_that_were_counted_under_one_number_are_two() {
    let (text, counter) = (MatchedText::of("rule", "fail"), RuleKey::of("counter"));
    let (mut recorded, lineage) = (Recorded::default(), Lineage { recounts: true, ..Lineage::default() });
    for born in 1..3 {
        let trace = Trace { text, record: 11, length: 4, tallies: vec![(counter, Some(1))] };
        recorded.add_trace(ObjectId { born, random: 0 }, &trace, &lineage);
    }
    let claim = Claim(text, Done::Counted(counter, 1));
    assert_eq!(
        recorded.unfounded(vec![(claim, 9), (claim, 10), (claim, 11)], &Ceded::default()),
        [(claim, 9)]
    );
}
