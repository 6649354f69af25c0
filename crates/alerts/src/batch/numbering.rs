//! Gives a log's equal lines different alert IDs, by numbering them in the order in which they are recorded.
//!
//! Nothing else of a line's past goes into its ID, so an index that has missed versions or names of the log, as a restored
//! one has, gives the same. See journal/stable-alert-ids.md.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::{HashMap, HashSet};
use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{Alerted, Command, Ledger};
use spoor_model::{AlertBatchMeta, AlertId, ObjectId, ObjectKind, TimeRange, Timestamp};
use spoor_rules::nth_id;

use super::READ_AHEAD;
use super::trace::each_section;
use super::writer::{Batch, DatedAlert, EntryPlace};
use crate::error::{AlertsError, Result};
use crate::stored::{Backend, compute};

/// Beyond these, a log's equal lines are not looked for, as when its clock has stood still for long.
const NOTES_MAX: usize = 20_000;
const BATCHES_MAX: usize = 1_024;
/// These bound the memory that a storm takes.
const GIVEN_MAX: usize = 500_000;
const RECORDED_MAX: usize = 2_000_000;
const LOOKUPS_AT_ONCE: usize = 256;

/// A log and a day.
type LogDay = (u64, i64);
type Times = BTreeMap<LogDay, BTreeSet<Timestamp>>;

/// For the batches of one commit.
pub struct Numbering {
    backend: Backend,
    ledger: Ledger,
    /// Whether each recorded batch that was needed could be read, and the IDs of those.
    was_read: HashMap<ObjectId, bool>,
    recorded: HashSet<AlertId>,
    /// By the ID of the first of some equal lines, the next number to try.
    next: HashMap<AlertId, u64>,
    given: Vec<AlertId>,
    given_at: Times,
    notes: Vec<Alerted>,
    numbered: Vec<(AlertBatchMeta, Vec<DatedAlert>)>,
}

fn log_day(alert: &DatedAlert) -> LogDay {
    (alert.log, Alerted::day_of(alert.time))
}

impl Numbering {
    pub(crate) fn new(backend: Backend) -> Self {
        let (was_read, recorded, next, given, given_at, notes, numbered) = Default::default();
        let (ledger, backend) = (backend.catalog.ledger(), backend.with_one_wait());
        Self { ledger, backend, was_read, recorded, next, given, given_at, notes, numbered }
    }

    /// Call it before the batch is uploaded.
    pub async fn number(&mut self, batch: Batch) -> Result<Batch> {
        self.number_from(batch, HashMap::default()).await
    }

    async fn number_from(
        &mut self,
        mut batch: Batch,
        mut changes: HashMap<EntryPlace, AlertId>,
    ) -> Result<Batch> {
        if self.given.is_empty() {
            self.ledger = self.backend.catalog.ledger();
        }
        let (alerts, mut times) = (std::mem::take(&mut batch.dated), Times::new());
        alerts.iter().for_each(|alert| _ = times.entry(log_day(alert)).or_default().insert(alert.time));
        let unknown = self.read_batches_at(&times).await?;
        let mut spans = BTreeMap::new();
        for alert in &alerts {
            let day = log_day(alert);
            if self.given.len() >= GIVEN_MAX
                || unknown.get(&day).is_some_and(|times| times.contains(&alert.time))
            {
                changes.insert(alert.place, alert.id_of_place);
                continue;
            }
            let id = self.first_free(alert.id);
            changes.extend((id != alert.id).then_some((alert.place, id)));
            self.given.push(id);
            self.given_at.entry(day).or_default().insert(alert.time);
            let span = spans.entry(day).or_insert(TimeRange::EMPTY);
            *span = span.hull(TimeRange::at(alert.time));
        }
        let is_numbered = !spans.is_empty();
        self.notes.extend(spans.into_iter().map(|((log, _), time)| Alerted {
            log,
            time,
            batch: batch.meta.object,
        }));
        if !changes.is_empty() {
            batch = compute(move || batch.with_ids(&changes)).await??;
        }
        self.numbered.extend(is_numbered.then(|| (batch.meta.clone(), alerts)));
        batch.with_appendix(&self.backend).await
    }

    fn first_free(&mut self, first: AlertId) -> AlertId {
        let next = self.next.entry(first).or_default();
        loop {
            let id = nth_id(first, *next);
            *next += 1;
            if !self.recorded.contains(&id) {
                return id;
            }
        }
    }

    /// To be committed with the batches.
    pub fn command(&self) -> Option<Command> {
        let as_of = self.ledger.snapshot().seq();
        (!self.notes.is_empty()).then(|| Command::NoteAlerted { as_of, notes: self.notes.clone() })
    }

    /// For when that was refused. If an ID has been taken meanwhile, it uploads the batches anew, and gives what replaces each.
    pub async fn catch_up(&mut self) -> Result<BTreeMap<ObjectId, AlertBatchMeta>> {
        self.ledger = self.backend.catalog.ledger();
        let (unknown, mut replaced) = (self.read_batches_at(&self.given_at.clone()).await?, BTreeMap::new());
        if unknown.is_empty() && !self.given.iter().any(|id| self.recorded.contains(id)) {
            return Ok(replaced);
        }
        (self.next, self.given, self.given_at, self.notes) = Default::default();
        for (old, dated) in std::mem::take(&mut self.numbered) {
            let bytes = self.backend.read(ObjectKind::Alerts, old.object, None).await?;
            let meta = AlertBatchMeta { object: self.backend.new_object(), ..old };
            let unnumbered = dated.iter().map(|alert| (alert.place, alert.id)).collect();
            let Batch { meta, bytes, .. } =
                self.number_from(Batch { meta, bytes, files: Vec::new(), dated }, unnumbered).await?;
            self.backend.upload(ObjectKind::Alerts, meta.object, bytes).await?;
            replaced.insert(old.object, meta);
        }
        Ok(replaced)
    }

    /// Gives those of the times at which it cannot tell what has alerted.
    async fn read_batches_at(&mut self, times: &Times) -> Result<Times> {
        let (ledger, backend, mut unknown) = (&self.ledger, &self.backend, Times::new());
        let look_up = |day: LogDay| async move {
            let times = &times[&day];
            let ends = times.first().into_iter().chain(times.last());
            let span = ends.map(|it| TimeRange::at(*it)).fold(TimeRange::EMPTY, TimeRange::hull);
            let mut notes = ledger.alerted(day.0, span, NOTES_MAX).await?;
            let has_all = notes.len() < NOTES_MAX;
            notes.retain(|it| times.range(it.time.from..it.time.to).next().is_some());
            Result::Ok((day, (has_all && notes.len() <= BATCHES_MAX).then_some(notes)))
        };
        let days = stream::iter(Vec::from_iter(times.keys().copied()));
        let found: Vec<_> = days.map(look_up).buffered(LOOKUPS_AT_ONCE).try_collect().await?;
        let batches = found.iter().flat_map(|(_, notes)| notes).flatten().map(|it| it.batch);
        let unread = BTreeSet::from_iter(batches.filter(|it| !self.was_read.contains_key(it)));
        let read = |batch| async move { (batch, ids_in(backend, ledger, batch).await) };
        let mut reads = stream::iter(unread).map(read).buffered(READ_AHEAD);
        while let Some((batch, ids)) = reads.next().await {
            let ids = ids?.filter(|ids| self.recorded.len() + ids.len() <= RECORDED_MAX);
            self.was_read.insert(batch, ids.is_some());
            self.recorded.extend(ids.into_iter().flatten());
        }
        for (day, notes) in found {
            let Some(notes) = notes else {
                unknown.insert(day, times[&day].clone());
                continue;
            };
            for Alerted { time, .. } in notes.into_iter().filter(|it| !self.was_read[&it.batch]) {
                unknown.entry(day).or_default().extend(times[&day].range(time.from..time.to));
            }
        }
        Ok(unknown)
    }
}

/// `None` if it has expired or stays unreadable, which must hold up no file for good.
async fn ids_in(backend: &Backend, ledger: &Ledger, batch: ObjectId) -> Result<Option<Vec<AlertId>>> {
    if !ledger.keeps_alerts(batch).await? {
        return Ok(None);
    }
    let read = || async {
        let object = backend.read_once(ObjectKind::Alerts, batch, None).await;
        let object = object.map_err(|error| AlertsError::Damaged(error.to_string()))?;
        compute(move || {
            let mut ids = Vec::new();
            let is_sound =
                each_section(&object, |section| ids.extend(section.entries.iter().map(|it| it.id)))?;
            (is_sound && !ids.is_empty())
                .then_some(ids)
                .ok_or(AlertsError::Damaged("a batch is corrupt".into()))
        })
        .await?
    };
    Ok(backend.patiently(read).await.ok())
}
