//! From a command to its effects, or to the reason that it has none.

mod alerted;
mod census;
mod clues;
mod coverage;
mod files;
mod ownership;
mod registers;
mod splits;
mod succession;
mod watched;

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use spoor_model::{
    AlertBatchMeta, FileId, ObjectId, SegmentId, SegmentMeta, Seq, Source, SourceId, SourceSettings,
    Timestamp,
};

use super::change::Change;
use super::rows::{self, Key, RequestId, RewrittenBatch, Table};
use super::{
    AlertPosition, Command, Commit, Committed, ExpiredBatch, Holder, Proviso, RecordedBatch, Refusal,
    RegisterUpdate, Reindexing, RestorationStep, Segment, Snapshot, SourceState, SourceTotals, State, Unread,
};
use crate::format::reading_in;
use crate::{CatalogError, codec};

const DROPS_A_LINE: &str = "the commit would drop a saved line";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub id: RequestId,
    /// An earlier copy may still be on its way.
    pub resent: bool,
    pub command: Arc<Command>,
    pub proviso: Option<Proviso>,
}

pub type Verdict = Result<Committed, Refusal>;

/// Ledger rows that were read ahead, so that deciding never waits for the store.
#[derive(Debug, Default)]
pub struct Facts {
    /// None of the rows is older than this commit.
    pub as_of: Seq,
    pub rows: HashMap<Key, Option<Bytes>>,
}

#[derive(Debug)]
pub enum Decision {
    /// The verdict holds once the commit, if any, is durable and the state is known to be current.
    Decided(Verdict, Option<Commit>),
    /// Read these rows and ask again.
    Need(Vec<Key>),
    Failed(CatalogError),
}

pub fn decide(state: &State, facts: &Facts, request: &Request, now: Timestamp, format: u16) -> Decision {
    let mut draft = Draft::new(state, facts, now, format);
    let seq = draft.seq;
    let outcome = match draft.earlier_verdict(request.id) {
        Ok(Some(verdict)) => return Decision::Decided(verdict, None),
        Ok(None) => draft.request(request),
        Err(stop) => Err(stop),
    };
    let (verdict, mut changes) = match outcome {
        Ok(()) if draft.changes.is_empty() && !request.resent => {
            (Ok(Committed { seq: state.seq() }), Vec::new())
        }
        Ok(()) => (Ok(Committed { seq }), draft.changes),
        Err(Stop::Refused(refusal)) => (Err(refusal), Vec::new()),
        Err(Stop::Need(keys)) => return Decision::Need(keys),
        Err(Stop::Failed(error)) => return Decision::Failed(error),
    };
    // Even a refusal is recorded if another copy is about, or that copy might succeed afterwards.
    if changes.is_empty() && !request.resent {
        return Decision::Decided(verdict, None);
    }
    changes.push(Change::PutRow((rows::request_key(request.id), Some(codec::encode(&verdict)))));
    Decision::Decided(verdict, Some(Commit { seq, at: now, changes }))
}

/// The commit that has every source read as this format asks, unless all are.
pub fn adopt_reading(state: &State, now: Timestamp, format: u16) -> Option<Commit> {
    let facts = Facts::default();
    let mut draft = Draft::new(state, &facts, now, format);
    for behind in state.snapshot.sources().filter(|it| it.reindexing.reading() < reading_in(format)) {
        // A job that has begun in the old way must be refused, since no order would cover its files.
        draft.change_source(behind.source.id, |state, seq| state.revised = seq).ok()?;
    }
    (!draft.changes.is_empty()).then(|| draft.note_earlier_splits())?.ok()?;
    Some(Commit { seq: draft.seq, at: now, changes: draft.changes })
}

enum Stop {
    Refused(Refusal),
    Need(Vec<Key>),
    Failed(CatalogError),
}

impl From<Refusal> for Stop {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl From<CatalogError> for Stop {
    fn from(error: CatalogError) -> Self {
        Self::Failed(error)
    }
}

fn require(condition: bool, complaint: &str) -> Result<(), Refusal> {
    if condition { Ok(()) } else { Err(Refusal::Invalid(complaint.to_owned())) }
}

fn distinct<T: Ord>(mut items: impl Iterator<Item = T>) -> bool {
    let mut seen = BTreeSet::new();
    items.all(|item| seen.insert(item))
}

/// A commit in the making. It reads the state as it was before the commit.
struct Draft<'a> {
    state: &'a State,
    snapshot: &'a Snapshot,
    facts: &'a Facts,
    seq: Seq,
    now: Timestamp,
    /// The one in force.
    format: u16,
    changes: Vec<Change>,
    /// Those that `changes` change, as they will be.
    sources: HashMap<SourceId, SourceState>,
    /// An entry is amended once in a commit, since a second amendment would not see the first.
    amended: BTreeSet<(SourceId, FileId)>,
}

impl<'a> Draft<'a> {
    fn new(state: &'a State, facts: &'a Facts, now: Timestamp, format: u16) -> Self {
        let (snapshot, seq) = (&state.snapshot, state.seq() + 1);
        let (changes, sources, amended) = Default::default();
        Self { state, snapshot, facts, seq, now, format, changes, sources, amended }
    }

    fn read(&self, keys: &[Key]) -> Result<Vec<Option<&'a Bytes>>, Stop> {
        // Facts from before a flush may lack rows that are no longer among the recent ones.
        let facts = Some(&self.facts.rows).filter(|_| self.facts.as_of >= self.state.flushed);
        let (mut values, mut unknown) = (Vec::with_capacity(keys.len()), Vec::new());
        for key in keys {
            let recent = self.state.recent_rows.get(key).map(|(_, value)| value);
            match recent.or_else(|| facts?.get(key)) {
                Some(value) => values.push(value.as_ref()),
                None => unknown.push(key.clone()),
            }
        }
        if unknown.is_empty() { Ok(values) } else { Err(Stop::Need(unknown)) }
    }

    fn write(&mut self, key: Key, value: Option<Bytes>) {
        self.changes.push(Change::PutRow((key, value)));
    }

    fn earlier_verdict(&self, id: RequestId) -> Result<Option<Verdict>, Stop> {
        if rows::request_is_forgotten(id.since, self.snapshot) {
            return Err(CatalogError::Unavailable("the request is too old to be answered".into()).into());
        }
        let key = rows::request_key(id);
        if id.since >= self.state.flushed && !self.state.recent_rows.contains_key(&key) {
            return Ok(None);
        }
        Ok(self.read(&[key])?[0].map(|verdict| codec::decode(verdict)).transpose()?)
    }

    fn request(&mut self, request: &Request) -> Result<(), Stop> {
        request.proviso.iter().try_for_each(|proviso| proviso.check(self.snapshot))?;
        self.command(&request.command)
    }

    fn command(&mut self, command: &Command) -> Result<(), Stop> {
        let change = match command {
            Command::Together(commands) => return commands.iter().try_for_each(|it| self.command(it)),
            Command::Publish { files, segments, alerts } => {
                self.publish(files, segments, alerts)?;
                // A repeat has no effect, and so nothing to check.
                if self.changes.is_empty() {
                    return Ok(());
                }
                self.note_coverage(files)?;
                return self.require_present_settings(files);
            }
            Command::Amend { source, files } => {
                self.amend(*source, files)?;
                if files.iter().any(|file| file.change == super::Amend::ForgetIfGone) {
                    self.change_source(*source, |state, seq| state.reindexing.erased = Some(seq))?;
                }
                None
            }
            &Command::Reindex { source, time } => {
                return self.change_source(source, |state, seq| {
                    state.reindexing.order(seq, time);
                    state.revised = seq;
                });
            }
            &Command::CountReindexing { source, as_of, files } => {
                let now = self.now;
                return self.change_source(source, |state, _| state.reindexing.counted(as_of, files, now));
            }
            &Command::EndSurvey { source, order, found } => {
                return self.change_source(source, |state, _| state.reindexing.end_survey(order, found));
            }
            &Command::EndSurveyWithTimes { source, order, found, ref marked, formless_until } => {
                return self.change_source(source, |SourceState { reindexing, .. }, _| {
                    reindexing.note_times_of_survey(order, marked, formless_until);
                    reindexing.end_survey(order, found);
                });
            }
            &Command::BoundMarked { source, order, ref marked } => {
                return self.change_source(source, |it, _| it.reindexing.bound_marked(order, marked));
            }
            &Command::BoundPassedOver { source, last_pass, until } => {
                return self.change_source(source, |it, _| it.reindexing.bound_passed_over(last_pass, until));
            }
            &Command::NoteUnzoned { source, time } => {
                return self.change_source(source, |SourceState { unzoned, reindexing, .. }, _| {
                    // Earlier releases noted none, and their files may not be read again for long.
                    let time = reindexing
                        .may_be_misread()
                        .map_or(time, |old| spoor_model::TimeRange { from: old.from, ..time });
                    *unzoned = Some(unzoned.map_or(time, |known| known.hull(time)));
                });
            }
            &Command::EndRedating { source } => {
                return self.change_source(source, |state, _| state.reindexing.end_redating());
            }
            &Command::BoundUnread { source, as_of, time } => {
                return self.change_source(source, |SourceState { unread, .. }, _| {
                    if unread.grown <= as_of {
                        (unread.from, unread.until) = (time.from.max(unread.from), time.to.min(unread.until));
                        unread.is_tight = true;
                    }
                });
            }
            Command::Merge { inputs, output, dropped } => {
                return self.merge(inputs, output.as_ref(), dropped);
            }
            Command::RecordHunt { files, alerts, rule } => return self.record_hunt(files, alerts, *rule),
            Command::NoteAlerted { as_of, notes } => return self.note_alerted(*as_of, notes),
            Command::Transact { registers, alerts } => return self.transact(registers, alerts),
            Command::ExpireAlerts { register, batches } => {
                self.transact(std::slice::from_ref(register), &[])?;
                return self.expire_alerts(batches);
            }
            &Command::AddToCensus { source, taker, as_of, ref parts } => {
                return self.add_to_census(source, (taker, as_of), parts);
            }
            &Command::ReviseAlertBatch { position, replaces, ref meta } => {
                return self.revise_alert_batch(position, replaces, meta);
            }
            Command::NoteArrivals(arrivals) => {
                let is_wanted = self.snapshot.registers(crate::SCHEDULED_RULES).next().is_some();
                is_wanted
                    .then(|| Change::PutRow((crate::Arrival::key(self.seq), Some(codec::encode(arrivals)))))
            }
            Command::NoteAlertTraces(places) => {
                for (batch, place) in places {
                    self.write(Table::AlertTraces.object_key(*batch), Some(place.clone().into()));
                }
                return Ok(());
            }
            Command::AddSource { name, url, added_at, settings } => {
                Some(self.add_source(name, url, *added_at, settings)?)
            }
            Command::UpdateSource { id, replaces, settings } => {
                self.require_settings(*id, replaces)?;
                self.note_divisions(*id)?;
                self.begin_dividing(*id, settings)?;
                self.changes.extend(self.snapshot.keep_read_settings(*id, &settings.read, self.seq));
                let now = self.snapshot.credible(self.now);
                return self.change_source(*id, |state, seq| state.set(settings.clone(), seq, now));
            }
            Command::RequireSettings { id, settings } => return Ok(self.require_settings(*id, settings)?),
            Command::RequireEntries { source, files } => return self.require_entries(*source, files),
            Command::MoveSource { id, url, settings } => {
                return self.change_source(*id, |state, seq| {
                    let source = Arc::make_mut(&mut state.source);
                    (source.url, source.settings, state.revised) = (url.clone(), settings.clone(), seq);
                });
            }
            Command::RemoveSource { id } => {
                // One that an earlier release added has not been noted yet.
                let name = &self.source(*id)?.source.name;
                self.changes.extend(self.snapshot.holder_of(name).map(|holder| holder.of_name(name)));
                self.changes.extend(self.snapshot.forget_read_settings(*id));
                Some(Change::RemoveSource(*id))
            }
            Command::MarkDamaged { segment, cause } => {
                let unmarked = self.segment(*segment)?.damaged.is_none();
                unmarked.then(|| Change::MarkDamaged(*segment, cause.clone()))
            }
            &Command::MarkSound { segment } => {
                require(!self.segment(segment)?.is_lost(), "a lost segment cannot come back")?;
                self.segment(segment)?.damaged.is_some().then_some(Change::MarkSound(segment))
            }
            &Command::MarkLost { segment } => return Ok(self.mark_lost(segment)?),
            &Command::Retain { source, from } => {
                return self.change_source(source, |state, _| {
                    if state.restoration_step() != Some(RestorationStep::Hiding) {
                        state.retained_from = from.max(state.retained_from);
                    }
                });
            }
            &Command::Restore { source, from } => {
                return self.change_source(source, |state, _| state.begin_restoration(from));
            }
            &Command::MoveBoundBack { source, bound_moved_back, ref expired } => {
                self.require_step(source, RestorationStep::Hiding, bound_moved_back)?;
                for (segment, files) in expired {
                    self.changes.push(Change::Hide(self.segment(*segment)?.meta.id, files.clone()));
                }
                let now = self.snapshot.credible(self.now);
                return self.change_source(source, |state, seq| state.move_bound_back(seq, now));
            }
            &Command::EndRestoration { source, bound_moved_back } => {
                self.require_step(source, RestorationStep::Reading, bound_moved_back)?;
                return self.change_source(source, |state, seq| {
                    state.restoration.iter_mut().for_each(|it| it.step = RestorationStep::Done(seq))
                });
            }
            &Command::SetMigrated { source, is_migrated } => {
                return self.change_source(source, |state, _| state.is_migrated = is_migrated);
            }
            &Command::EndDividing { source, since } => {
                return self
                    .change_source(source, |state, _| _ = state.dividing_since.take_if(|it| *it == since));
            }
            &Command::FenceUploads { born_before } => {
                // Uploads that begin after this commit must stay possible.
                let fence = born_before.min(self.seq);
                (fence > self.snapshot.upload_fence).then_some(Change::FenceUploads(fence))
            }
            &Command::Forget { through } => {
                let through = through.min(self.snapshot.seq);
                (through > self.snapshot.forgotten_through).then_some(Change::Forget(through))
            }
        };
        self.changes.extend(change);
        Ok(())
    }

    fn source(&self, id: SourceId) -> Result<&'a SourceState, Refusal> {
        self.snapshot.source(id).ok_or(Refusal::UnknownSource(id))
    }

    fn require_settings(&self, id: SourceId, settings: &SourceSettings) -> Result<(), Refusal> {
        if self.source(id)?.source.settings == *settings { Ok(()) } else { Err(Refusal::SourceChanged(id)) }
    }

    fn require_step(
        &self,
        id: SourceId,
        step: RestorationStep,
        bound_moved_back: Seq,
    ) -> Result<(), Refusal> {
        let state = self.source(id)?;
        if (state.restoration_step(), state.bound_moved_back) != (Some(step), bound_moved_back) {
            return Err(Refusal::SourceChanged(id));
        }
        Ok(())
    }

    fn segment(&self, id: SegmentId) -> Result<&'a Segment, Refusal> {
        self.snapshot.segment(id).ok_or(Refusal::SegmentGone(id))
    }

    /// Lets an object be named for the first time, unless the collector may have taken it.
    fn admit(&self, object: ObjectId) -> Result<(), Refusal> {
        if object.born < self.snapshot.upload_fence { Err(Refusal::Fenced(object)) } else { Ok(()) }
    }

    fn add_source(
        &mut self,
        name: &str,
        url: &str,
        added_at: Timestamp,
        settings: &SourceSettings,
    ) -> Result<Change, Refusal> {
        require(!name.is_empty(), "a source needs a name")?;
        if self.snapshot.source_named(name).is_some() {
            return Err(Refusal::SourceExists(name.to_owned()));
        }
        let id = SourceId(self.snapshot.sources_added + 1);
        self.changes.push(Holder { source: id, added_after: self.snapshot.alert_position() }.of_name(name));
        let source = Source { id, name: name.into(), url: url.into(), added_at, settings: settings.clone() };
        let state = SourceState {
            source: source.into(),
            totals: SourceTotals::default(),
            retained_from: Timestamp::MIN,
            reindexing: Reindexing::nothing(reading_in(self.format)),
            unread: Unread::NOTHING,
            denials: Default::default(),
            revised: self.seq,
            restoration: None,
            bound_moved_back: 0,
            once_retained_from: None,
            allows_for_guesses: false,
            only_guesses_before: None,
            has_divided: false,
            dividing_since: None,
            no_logs: Default::default(),
            is_migrated: true,
            unzoned: None,
            gave_up_lines: None,
        };
        let retained_from = state.bound_at(self.snapshot.credible(added_at.min(self.now)));
        Ok(Change::PutSource(Box::new(self.with_parents_past(SourceState { retained_from, ..state }))))
    }

    fn change_source(
        &mut self,
        id: SourceId,
        change: impl FnOnce(&mut SourceState, Seq),
    ) -> Result<(), Stop> {
        let before = self.sources.get(&id).unwrap_or(self.source(id)?).clone();
        let mut state = before.clone();
        // Spoor's own records have the same times in every reading.
        let has_bound = state.retained_from > Timestamp::MIN && !state.source.is_internal();
        state.reindexing.catch_up(self.seq, reading_in(self.format), self.now, has_bound);
        change(&mut state, self.seq);
        state.steer_last_pass(self.seq);
        self.sources.insert(id, state.clone());
        if state != (SourceState { totals: state.totals, ..before.clone() }) {
            self.changes.push(Change::PutSource(state.into()));
        } else if state.totals != before.totals {
            self.changes.push(Change::PutTotals(id, codec::encode(&state.totals)));
        }
        Ok(())
    }

    fn add_segment(&mut self, meta: &SegmentMeta, hidden: Vec<FileId>) -> Result<(), Refusal> {
        require(self.snapshot.segment(meta.id).is_none(), "the segment is live already")?;
        self.changes.push(Change::AddSegment { meta: Arc::new(meta.clone()), hidden });
        Ok(())
    }

    /// It is retired and added again under its ID, so that earlier snapshots still have it as it was.
    fn mark_lost(&mut self, id: SegmentId) -> Result<(), Refusal> {
        let segment = self.segment(id)?;
        require(segment.damaged.is_some(), "only a damaged segment can be given up")?;
        self.changes.extend([
            Change::RetireSegment(id, segment.meta.objects.clone()),
            Change::AddSegment { meta: segment.meta_once_lost().into(), hidden: Vec::new() },
            Change::MarkDamaged(id, Segment::LOST.into()),
        ]);
        Ok(())
    }

    fn record_alerts(&mut self, batches: &[AlertBatchMeta]) -> Result<(), Refusal> {
        require(distinct(batches.iter().map(|meta| meta.object)), "an alert batch is named twice")?;
        for (meta, position) in batches.iter().zip(self.snapshot.alert_batches + 1..) {
            self.admit(meta.object)?;
            let batch = RecordedBatch { position, seq: self.seq, recorded_at: self.now, meta: meta.clone() };
            self.write(rows::alert_batch_key(position), Some(codec::encode(&batch)));
            self.write(Table::AlertObjects.object_key(meta.object), Some(codec::encode(&position)));
            self.changes.push(Change::CountAlertBatch { alerts: meta.alerts });
        }
        Ok(())
    }

    fn revise_alert_batch(
        &mut self,
        position: AlertPosition,
        replaces: ObjectId,
        meta: &AlertBatchMeta,
    ) -> Result<(), Stop> {
        let key = rows::alert_batch_key(position);
        let old = self.read(std::slice::from_ref(&key))?[0]
            .map(|row| codec::decode::<RecordedBatch>(row))
            .transpose()?;
        let is_as_read = |old: &RecordedBatch| !old.is_expired() && old.meta.object == replaces;
        let old = old
            .filter(is_as_read)
            .ok_or_else(|| Refusal::Invalid("the alert batch has changed".to_owned()))?;
        require(old.meta.alerts == meta.alerts && !meta.summary.is_empty(), "a batch must keep its alerts")?;
        if meta.object != replaces {
            self.admit(meta.object)?;
            let rewrite = RewrittenBatch { position, seq: self.seq, old: replaces, new: meta.object };
            self.write(Table::RewrittenAlerts.object_key(replaces), Some(codec::encode(&rewrite)));
            self.write(Table::AlertObjects.object_key(replaces), None);
            let last = self.snapshot.register(RewrittenBatch::REGISTER).map(|it| it.version);
            self.transact(&[super::RegisterUpdate::set(RewrittenBatch::REGISTER, last, "")], &[])?;
        }
        self.write(Table::AlertObjects.object_key(meta.object), Some(codec::encode(&position)));
        self.write(key, Some(codec::encode(&RecordedBatch { meta: meta.clone(), ..old })));
        Ok(())
    }

    fn expire_alerts(&mut self, expired: &[ExpiredBatch]) -> Result<(), Stop> {
        let keys: Vec<_> = expired.iter().map(|batch| rows::alert_batch_key(batch.position)).collect();
        for ((expired, row), key) in expired.iter().zip(self.read(&keys)?).zip(keys) {
            let row = row.ok_or_else(|| Refusal::Invalid("there is no such alert batch".to_owned()))?;
            let mut batch: RecordedBatch = codec::decode(row)?;
            (batch.meta.alerts, batch.meta.summary) = (0, Vec::new());
            self.write(key, Some(codec::encode(&batch)));
            if !expired.keep_object {
                self.write(Table::AlertObjects.object_key(batch.meta.object), None);
            }
        }
        Ok(())
    }

    fn merge(
        &mut self,
        inputs: &[SegmentId],
        output: Option<&SegmentMeta>,
        dropped: &[FileId],
    ) -> Result<(), Stop> {
        require(!inputs.is_empty() && distinct(inputs.iter()), "a merge needs distinct inputs")?;
        let inputs: Vec<_> = inputs.iter().map(|id| self.segment(*id)).collect::<Result<_, _>>()?;
        let kept: BTreeSet<_> = output.iter().flat_map(|meta| &meta.objects).collect();
        if let Some(output) = output {
            let named: BTreeSet<_> = inputs.iter().flat_map(|input| &input.meta.objects).collect();
            kept.difference(&named).try_for_each(|object| self.admit(**object))?;
            let hidden: BTreeSet<_> = inputs.iter().flat_map(|input| &input.hidden).collect();
            let dropped = BTreeSet::from_iter(dropped);
            self.add_segment(output, hidden.difference(&dropped).map(|file| **file).collect())?;
        }
        let successor = codec::encode(&output.map(|meta| meta.id));
        for input in inputs {
            let objects = input.meta.objects.iter().filter(|object| !kept.contains(object));
            self.changes.push(Change::RetireSegment(input.meta.id, objects.copied().collect()));
            self.write(Table::Forwards.object_key(input.meta.id), Some(successor.clone()));
        }
        Ok(())
    }

    fn transact(&mut self, updates: &[RegisterUpdate], alerts: &[AlertBatchMeta]) -> Result<(), Stop> {
        self.update_registers(updates)?;
        Ok(self.record_alerts(alerts)?)
    }
}
