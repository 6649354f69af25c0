//! One rule's rounds. Each reads its new matches, asks the index, and commits the alerts with the cursor.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use spoor_catalog::{Ledger, RegisterUpdate, Snapshot};
use spoor_model::{Alert, AlertId, GapKind, ObjectKind, Seq, SourceId, Timestamp};
use spoor_rules::{Burst, EVERY_SOURCE, Rule, RuleSet, first_sighting_id};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

use super::history::{HistorySearcher, RuleHistory, Seen};
use super::intake::{Intake, end_of, sections};
use super::known::{Known, KnownTo};
use crate::RuleBook;
use crate::batch::{BatchWriter, FirstSighting, Numbering, RuleKey, SectionRef};
use crate::error::{AlertsError, Result};
use crate::sighted::{PREFIX, SightingProgress};
use crate::stored::{Backend, compute, decode, encode};

const ROUND: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// How often a cursor that brought no alert is stored. After a crash, so much is judged again.
const STORE_INTERVAL: Duration = Duration::from_secs(15);
/// Once searches have failed for so long, waiting for them would hide more than it saves.
const PATIENCE: Duration = Duration::from_secs(120);
const REASON_BYTES_MAX: usize = 400;

pub(super) struct Shared {
    pub backend: Backend,
    pub book: RuleBook,
    pub searcher: Arc<dyn HistorySearcher>,
    pub known: Known,
    pub turns: Semaphore,
}

pub(super) struct Judge<'a> {
    shared: &'a Shared,
    /// Also the register's name.
    duty: &'a str,
    /// Of the register that `stored` was read from or written to.
    version: Option<Seq>,
    stored: SightingProgress,
    progress: SightingProgress,
    store_at: Instant,
}

enum Outcome {
    CaughtUp,
    Behind,
    /// For this kind of gap.
    Waiting(GapKind),
}

impl<'a> Judge<'a> {
    pub fn new(shared: &'a Shared, duty: &'a str) -> Self {
        let (version, stored, progress) = Default::default();
        Self { shared, duty, version, stored, progress, store_at: Instant::now() }
    }

    pub async fn run(mut self) {
        let (catalog, mut pause) = (&self.shared.backend.catalog, ROUND);
        loop {
            let outcome = self.round().await;
            match &outcome {
                Err(error) => {
                    tracing::warn!(duty = self.duty, %error, "first sightings are held up");
                    catalog.duty_failed(self.duty, &error.to_string());
                }
                // It may be this node alone that cannot search.
                Ok(Outcome::Waiting(GapKind::Passing)) => {
                    catalog.duty_failed(self.duty, &self.progress.hindrance)
                }
                Ok(_) => catalog.duty_worked(self.duty),
            }
            pause = match outcome {
                Ok(Outcome::Behind) => Duration::ZERO,
                Ok(Outcome::CaughtUp) => ROUND,
                _ => LONGEST_PAUSE.min(pause.max(ROUND).mul_f32(1.25)),
            };
            sleep(pause).await;
        }
    }

    fn id(&self) -> &'a str {
        &self.duty[PREFIX.len()..]
    }

    /// False if the rule has stopped. What was built on a register that another has changed is dropped.
    fn follow(&mut self, snapshot: &Snapshot) -> Result<bool> {
        let Some(register) = snapshot.register(self.duty) else { return Ok(false) };
        if self.version != Some(register.version) {
            self.stored = decode(&register.value)?;
            (self.version, self.progress) = (Some(register.version), self.stored.clone());
        }
        Ok(true)
    }

    async fn round(&mut self) -> Result<Outcome> {
        let (Shared { backend, turns, .. }, key) = (self.shared, RuleKey::of(self.id()));
        let ledger = backend.catalog.ledger();
        if !self.follow(ledger.snapshot())? {
            return Ok(Outcome::CaughtUp);
        }
        let first =
            backend.catalog.attend(self.duty, sections(&ledger, key, self.progress.next).try_next()).await?;
        if first.is_none() {
            self.progress.next = self.progress.next.max(end_of(&ledger));
            return self
                .commit(self.progress.clone(), BatchWriter::default())
                .await
                .map(|_| Outcome::CaughtUp);
        }
        let _turn = turns.acquire().await;
        let ledger = backend.catalog.confirmed_ledger().await?;
        let _pin = backend.catalog.pin(ledger.snapshot());
        let rules = self.shared.book.for_snapshot(ledger.snapshot()).await?;
        match rules.get(self.id()) {
            Some(rule) if self.follow(ledger.snapshot())? => self.judge(&ledger, &rules, rule).await,
            _ => Ok(Outcome::CaughtUp),
        }
    }

    async fn judge(&mut self, ledger: &Ledger, rules: &RuleSet, rule: &Rule) -> Result<Outcome> {
        let (Shared { backend, searcher, known, .. }, snapshot) = (self.shared, ledger.snapshot());
        let Some(first_seen) = rule.first_seen() else { return Ok(Outcome::CaughtUp) };
        let sources = Vec::from_iter(snapshot.sources().filter(|it| rule.reads_source(&it.source)));
        let ids = Vec::from_iter(sources.iter().map(|it| it.source.id));
        let known = KnownTo {
            all: known,
            meaning: xxh3_64_with_seed(&encode(&ids), rules.meaning_with_filters(rule)),
            window: first_seen.window,
            kept_from: sources.iter().map(|it| it.searchable_from()).max().unwrap_or(Timestamp::MIN),
        };
        let (key, from) = (RuleKey::of(self.id()), (self.duty, self.progress.next));
        let intake = Intake::read(backend, ledger, (key, first_seen), from, &known).await?;
        let filters = (sources.iter().filter(|_| !intake.bursts.is_empty()))
            .filter_map(|it| Some((it.source.id, rules.backtest_filter(rule, &it.source)?)));
        let history =
            RuleHistory { searcher: &**searcher, snapshot, rule: first_seen, filters: filters.collect() };
        let answers = history.seen(&Vec::from_iter(intake.bursts.iter().map(|it| &it.candidate))).await;
        let judged =
            Vec::from_iter(intake.bursts.iter().map(|it| (it.candidate.combination.key, it.last_time)));
        for (&(key, time), _) in judged.iter().zip(&answers).filter(|(_, seen)| **seen == Seen::Before) {
            known.note(key, time);
        }
        let (mut progress, awaited) = self.after(&answers);
        if let Some(kind) = awaited {
            return self.commit(progress, BatchWriter::default()).await.map(|_| Outcome::Waiting(kind));
        }
        progress.next = intake.next;
        let searched = match rule.sources() {
            [] => vec![EVERY_SOURCE.to_owned()],
            _ => sources.iter().map(|it| it.source.name.clone()).collect(),
        };
        let names = sources.iter().map(|it| (it.source.id, it.source.name.clone())).collect();
        let (rule, writer) = (rule.clone(), BatchWriter::in_format(backend.catalog.format()));
        let alerts = compute(move || write(writer, intake, answers, &rule, names, &searched)).await?;
        if !self.commit(progress, alerts).await? {
            return Ok(Outcome::CaughtUp);
        }
        judged.into_iter().for_each(|(key, time)| known.note(key, time));
        Ok(if self.progress.next < end_of(ledger) { Outcome::Behind } else { Outcome::CaughtUp })
    }

    /// The progress with the cursor where it was, and the gap that the round must wait for, if any.
    fn after(&self, answers: &[Seen]) -> (SightingProgress, Option<GapKind>) {
        let gaps = answers.iter().filter_map(|it| if let Seen::Unknown(gap) = it { Some(gap) } else { None });
        let (gap, now) = (gaps.max_by_key(|gap| gap.kind), self.shared.backend.shared_time());
        let failing_since = match gap.map(|gap| gap.kind) {
            Some(GapKind::Passing) => self.progress.failing_since.or(Some(now)),
            _ if answers.is_empty() => self.progress.failing_since,
            _ => None,
        };
        let awaited = gap.filter(|gap| match gap.kind {
            GapKind::Lasting => false,
            GapKind::Passing => failing_since.is_some_and(|since| now.since(since) < PATIENCE),
            GapKind::Filling | GapKind::Moving => true,
        });
        let hindrance = awaited.map(|gap| cut(gap.describe())).unwrap_or_default();
        (SightingProgress { next: self.progress.next, hindrance, failing_since }, awaited.map(|gap| gap.kind))
    }

    /// False if another has changed the register, as the next round finds out.
    async fn commit(&mut self, progress: SightingProgress, mut alerts: BatchWriter) -> Result<bool> {
        let backend = &self.shared.backend;
        let has_news = progress != SightingProgress { next: progress.next, ..self.stored.clone() };
        let is_due = has_news || progress != self.stored && Instant::now() >= self.store_at;
        if !is_due && alerts.memory_bytes() == 0 {
            self.progress = progress;
            return Ok(true);
        }
        let register = RegisterUpdate::set(self.duty, self.version, encode(&progress));
        let transact = async {
            let (object, mut batches) = (backend.new_object(), Vec::new());
            let mut numbering = Numbering::new(backend.clone());
            if let Some(batch) = compute(move || alerts.finish(object)).await? {
                let batch = numbering.number(batch).await?;
                backend.upload(ObjectKind::Alerts, object, batch.bytes).await?;
                batches.push(batch.meta);
            }
            backend.transact_with(vec![register], batches, numbering.command()).await
        };
        let Some(version) = backend.catalog.attend(self.duty, transact).await? else { return Ok(false) };
        (self.version, self.stored, self.progress) = (Some(version), progress.clone(), progress);
        self.store_at = Instant::now() + STORE_INTERVAL;
        Ok(true)
    }
}

fn cut(mut reason: String) -> String {
    reason.truncate(reason.floor_char_boundary(REASON_BYTES_MAX));
    reason
}

/// `names` has the sources that were searched.
fn write(
    mut writer: BatchWriter,
    Intake { bursts, next, source_names, unreadable }: Intake,
    answers: Vec<Seen>,
    rule: &Rule,
    mut names: BTreeMap<SourceId, String>,
    searched: &[String],
) -> BatchWriter {
    let kept = BTreeSet::from_iter(names.keys().copied());
    names.extend(source_names);
    let name = |source| names.get(&source).map_or("(removed)", |it| it);
    let loss = (!unreadable.is_empty()).then(|| "some of the rule's stored matches are damaged".to_owned());
    for (Burst { candidate, first, is_time_guessed, group, .. }, seen) in bursts.into_iter().zip(answers) {
        let unconfirmed = match seen {
            Seen::Before => continue,
            Seen::Never if !kept.contains(&first.source) => {
                Some("the line's source is no longer searched".to_owned())
            }
            Seen::Never => loss.clone(),
            Seen::Unknown(gap) => Some(cut(gap.describe())),
        };
        let (values, sources) = (candidate.combination.shown(), searched.to_vec());
        let sighting = FirstSighting { values, sources, unconfirmed, time_guessed: is_time_guessed };
        let id = first_sighting_id(candidate.combination.key, first.id);
        let source = name(first.source);
        writer.push_first((Alert { id, ..first }, source), group, sighting);
    }
    for (at, damage) in unreadable.iter().filter(|(at, _)| at.place < next) {
        let (values, sources) = (Vec::new(), searched.to_vec());
        let sighting = FirstSighting { values, sources, unconfirmed: loss.clone(), time_guessed: true };
        writer.push_first((stand_in(rule, at, damage), name(at.label.source)), None, sighting);
    }
    writer
}

/// Their lines will pass for history, so whatever was new in them must not go without a word.
fn stand_in(rule: &Rule, at: &SectionRef, damage: &AlertsError) -> Alert {
    Alert {
        id: AlertId(xxh3_128(format!("first-seen {} {}", at.object, at.place).as_bytes()).to_be_bytes()),
        rule: rule.info().clone(),
        source: at.label.source,
        file: String::new(),
        record: 0,
        time: at.recorded_at,
        historical: false,
        raw: format!(
            "Evidence lost: {} matches could not be judged, since {damage}. A backtest of the rule finds the first \
             sightings among them.",
            at.matches
        ),
    }
}
