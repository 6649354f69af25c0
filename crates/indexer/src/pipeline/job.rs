//! One lease from start to commit.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use spoor_catalog::{
    Amend, Amendment, Command, CommitError, FileFacts, FileOutcome, Kept, PublishedFile, Refusal, Snapshot,
    Succession,
};
use spoor_model::{
    AlertBatchMeta, FileId, FileRef, ObjectId, ObjectKind, SegmentMeta, Seq, SourceId, TimeRange,
};
use spoor_records::{FileSummary, ReadOptions};
use spoor_rules::RuleSet;
use spoor_store::{ReadError, object_path, put_immutable};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use super::admit::{Admitted, admit, trouble};
use super::crew::{self, Fault, FileResult, Plan, Product, ReadResults};
use super::handover;
use super::inherited;
use super::input::FileInput;
use super::lineage::Text;
use super::lost_end::{self, LostEnd};
use super::older_files;
use super::origin::Origin;
use super::pass::Findings;
use super::rest;
use super::stall_detector::StallDetector;
use super::tools::Tools;
use super::trace;
use super::trial::{Setup, Trial, Verdict};
use super::untraced::Untraced;
use super::uploaded_rotation;
use crate::exclusions::divisions;
use crate::failure::{Failure, damage_is_dismissed, facts_under};
use crate::node::Node;
use crate::protocol::LeasedFile;
use crate::task::{Outcome, Reason};

const UPLOADS_AT_ONCE: usize = 2;
/// A rotated file that has lines of a log which is never indexed again must still alert within two minutes.
const LOG_AWAITED_FOR: Duration = Duration::from_secs(60);
/// A denial may be one node's, or a credential that is being renewed.
const TROUBLES_UNTIL_DENIED: u8 = 3;
/// Whoever kills processes may hit a child too, but hardly this often on one file.
const DEATHS_UNTIL_GUILTY: usize = 3;

pub(super) struct Job {
    node: Arc<Node>,
    tools: Tools,
    /// The commit whose settings and rules it reads with.
    as_of: Option<Seq>,
    /// Given up once the threads are done, so that the next job starts while this one commits.
    turn: Option<OwnedSemaphorePermit>,
    /// By position in the lease. `None` while a file is undecided.
    outcomes: Vec<Option<Outcome>>,
    to_read: Vec<Admitted>,
    /// To be published with no lines, as failed or as duplicates, with their positions.
    failed: Vec<(usize, PublishedFile)>,
    /// The local files that failed for their content, with their positions and paths.
    damaged: Vec<(usize, PathBuf, FileRef)>,
    /// For files whose lines stay as they are, with their positions and outcomes.
    amendments: BTreeMap<SourceId, Vec<(usize, Amendment, Outcome)>>,
    /// The positions of the rotated files whose lost ends have been looked for.
    ends_sought: HashSet<usize>,
}

#[derive(Default)]
struct Uploaded {
    segments: Vec<SegmentMeta>,
    alerts: Vec<AlertBatchMeta>,
    alerts_of: HashMap<FileId, Vec<ObjectId>>,
}

impl Job {
    /// One outcome for each file.
    pub async fn run(
        node: Arc<Node>,
        tools: Tools,
        files: Vec<LeasedFile>,
        turn: OwnedSemaphorePermit,
    ) -> Vec<Outcome> {
        let outcomes = vec![None; files.len()];
        let (to_read, failed, damaged, amendments) = Default::default();
        let mut job = Self {
            node,
            tools,
            as_of: None,
            turn: Some(turn),
            outcomes,
            to_read,
            failed,
            damaged,
            amendments,
            ends_sought: HashSet::new(),
        };
        let (worked, amended) = (job.work(files).await, job.commit_amendments().await);
        let rest = worked.and(amended).err().unwrap_or(Outcome::Again);
        if let Outcome::Trouble(cause) = &rest {
            tracing::warn!(cause, "a batch of files was put back");
        }
        job.outcomes.into_iter().map(|outcome| outcome.unwrap_or_else(|| rest.clone())).collect()
    }

    /// An error is the outcome of every file that is still undecided.
    async fn work(&mut self, files: Vec<LeasedFile>) -> Result<(), Outcome> {
        // Confirmed after the files were seen, so it has every rule that was saved before they landed.
        let ledger = self.node.catalog.confirmed_ledger().await.map_err(trouble)?;
        self.as_of = Some(ledger.snapshot().seq());
        let mut rules = self.node.rules.for_snapshot(ledger.snapshot()).await.map_err(trouble)?;
        for (position, admitted) in admit(&self.node, &ledger, files).await.into_iter().enumerate() {
            match admitted {
                Ok(admitted) if admitted.replaces.as_ref().is_some_and(|entry| entry.is_displaced()) => {
                    let kept = Kept { cause: "replaced".into(), may_pass: false };
                    self.amend(&admitted, Amend::Keep { kept, gone: true }, Outcome::Done);
                }
                Ok(admitted) if admitted.item.is_leaving => {
                    let kept =
                        Kept { cause: "it is no longer one of this source's files".into(), may_pass: false };
                    self.amend(&admitted, Amend::Keep { kept, gone: false }, Outcome::Done);
                }
                Ok(admitted) => self.to_read.push(admitted),
                Err(outcome) => self.outcomes[position] = Some(outcome),
            }
        }
        // A local log is read as it is by now, and its last lines may have landed after another rule was saved.
        if self.to_read.iter().any(|it| it.folder.is_some() && it.item.file.version != it.leased.task.version)
        {
            let snapshot = self.node.catalog.confirmed().await.map_err(trouble)?;
            rules = self.node.rules.for_snapshot(&snapshot).await.map_err(trouble)?;
        }
        for repeat in inherited::consult(&self.node, &ledger, &mut self.to_read).await? {
            self.retag(&repeat);
        }
        self.pass_over_repeats(|file| file.folder.is_none()).await?;
        self.try_suspects(ledger.snapshot()).await?;
        let mut duplicates = Vec::new();
        let (index, files) = (self.node.config.index.clone().into(), std::mem::take(&mut self.to_read));
        let divisions = divisions(&self.node, ledger.snapshot());
        for (admitted, traced) in trace::trace(&ledger, &self.tools, index, &divisions, files).await {
            let Admitted { kin, leased, item, .. } = &admitted;
            let awaits_original = kin.is_being_copied && leased.known_for < self.node.config.writer_patience;
            // Its new version is offered afresh, and so waits from now.
            let has_gone_on = kin.is_being_copied && !item.file.version.same_content(&leased.task.version);
            let awaits_log = admitted.kin.awaits_log && admitted.leased.known_for < LOG_AWAITED_FOR;
            match traced {
                Err(Untraced(error)) => self.give_up(admitted, Fault::Store(error)),
                Ok(()) if has_gone_on => self.outcomes[admitted.position] = Some(Outcome::Stale),
                Ok(()) if awaits_log || awaits_original => {
                    self.outcomes[admitted.position] = Some(Outcome::Unfinished)
                }
                Ok(()) if admitted.kin.duplicate_of.is_some() => {
                    self.failed.push((admitted.position, duplicate(&admitted)));
                    duplicates.push(admitted);
                }
                Ok(()) => self.to_read.push(admitted),
            }
        }
        // A log without times may say the same in its next generation, which only tracing tells.
        let is_same_log = |file: &Admitted| file.descent().is_same_log();
        self.pass_over_repeats(|file| file.folder.is_some() && is_same_log(file)).await?;
        trace::leave_out_rivals(&mut self.to_read);
        older_files::recognise(&self.node, ledger.snapshot(), &self.tools, &mut self.to_read).await?;
        trace::recall(&self.node, &ledger, self.to_read.iter_mut().collect()).await?;
        drop(ledger);
        let mut tried_all = false;
        // Segments and alert batches mix files, so leaving one out means reading the others again.
        // Each round decides at least one file, or how one is to be judged.
        while !self.to_read.is_empty() || !self.failed.is_empty() {
            match self.read(rules.clone()).await? {
                Some((results, uploaded)) => self.conclude(results, uploaded).await?,
                None if tried_all || self.node.config.trial_command.is_none() => {
                    return Err(trouble("indexing hung or panicked"));
                }
                None => {
                    tried_all = true;
                    self.to_read.iter_mut().for_each(|admitted| admitted.leased.suspect = true);
                    self.try_suspects(&self.node.catalog.latest()).await?;
                }
            }
        }
        // A listing may have seen the original change before there was a duplicate to look at again.
        let has_duplicates = !duplicates.is_empty();
        let check = move || {
            Vec::from_iter(duplicates.iter().filter(|it| trace::has_lost_original(it)).map(|it| it.position))
        };
        if has_duplicates {
            let orphaned = tokio::task::spawn_blocking(check).await.map_err(trouble)?;
            orphaned.into_iter().for_each(|position| self.outcomes[position] = None);
        }
        self.forget_failures_that_left().await;
        Ok(())
    }

    /// A file that failed half written may have been renamed since, and a listing may have passed before there was a
    /// failure to forget.
    async fn forget_failures_that_left(&mut self) {
        for (position, path, FileRef { source, key, id, .. }) in std::mem::take(&mut self.damaged) {
            if self.outcomes[position] == Some(Outcome::Done)
                && tokio::fs::try_exists(path).await.is_ok_and(|is| !is)
            {
                let forget = Amendment { key, id, change: Amend::Forget };
                self.amendments.entry(source).or_default().push((position, forget, Outcome::Done));
            }
        }
    }

    /// The same bytes under another ETag are no change. A file of the same size is read twice if they differ.
    async fn pass_over_repeats(&mut self, among: impl Fn(&Admitted) -> bool) -> Result<(), Outcome> {
        let known = |Admitted { replaces, item, .. }: &Admitted| {
            let entry = replaces.as_ref().filter(|entry| entry.outcome != FileOutcome::Forgotten)?;
            let (old, new) = (&entry.file.version, &item.file.version);
            entry
                .facts
                .digest
                .filter(|_| !entry.facts.unfinished && old.size == new.size && old.etag != new.etag)
        };
        let alike: Vec<_> =
            self.to_read.extract_if(.., |file| among(file) && known(file).is_some()).collect();
        if alike.is_empty() {
            return Ok(());
        }
        let inputs = self.tools.fetcher.start(alike.iter().map(Admitted::input));
        let digests =
            self.tools.pool.run(move || Vec::from_iter(inputs.into_iter().map(FileInput::read_digest)));
        for (admitted, digest) in alike.into_iter().zip(digests.await.ok_or(Outcome::Again)?) {
            match digest {
                Ok(digest) if digest == known(&admitted) => self.retag(&admitted),
                Ok(_) => self.to_read.push(admitted),
                Err(error) => self.give_up(admitted, Fault::Store(error)),
            }
        }
        Ok(())
    }

    fn retag(&mut self, admitted: &Admitted) {
        let etag = admitted.item.file.version.etag.clone();
        let known = admitted.replaces.as_ref().and_then(|entry| entry.facts.stream.as_ref()?.local);
        let change = match admitted.kin.local.zip(known).filter(|(new, old)| new.identity != old.identity) {
            Some((new, _)) => Amend::RetagLocal { etag, identity: new.identity },
            None => Amend::Retag(etag),
        };
        self.amend(admitted, change, Outcome::Done);
    }

    fn amend(&mut self, admitted: &Admitted, change: Amend, outcome: Outcome) {
        if let Some(entry) = &admitted.replaces {
            self.amendments.entry(entry.file.source).or_default().push((
                admitted.position,
                entry.amend(change),
                outcome,
            ));
        }
    }

    async fn commit_amendments(&mut self) -> Result<(), Outcome> {
        for (source, amendments) in std::mem::take(&mut self.amendments) {
            let files = amendments.iter().map(|(_, amendment, _)| amendment.clone()).collect();
            self.node.catalog.commit(Command::Amend { source, files }).await.map_err(trouble)?;
            amendments.into_iter().for_each(|(position, _, outcome)| self.outcomes[position] = Some(outcome));
        }
        Ok(())
    }

    async fn try_suspects(&mut self, snapshot: &Snapshot) -> Result<(), Outcome> {
        let node = self.node.clone();
        let Some(command) = &node.config.trial_command else { return Ok(()) };
        let mut suspects: Vec<_> = self.to_read.extract_if(.., |admitted| admitted.leased.suspect).collect();
        let mut deaths: HashMap<usize, usize> = HashMap::new();
        while !suspects.is_empty() {
            let setup = Setup {
                rules: node.rules.encoded(snapshot).await.map_err(trouble)?,
                block_bytes: node.config.block_bytes,
                segment_memory_bytes: node.config.segment_memory_bytes,
                stall_limit: node.config.stall_limit,
            };
            let items: Vec<_> = suspects.iter().map(|admitted| admitted.item.clone()).collect();
            let (command, inputs) =
                (command.clone(), self.tools.fetcher.start(suspects.iter().map(Admitted::input)));
            let until_one_fails = move || {
                let mut trial = Trial::start(&command, &setup)?;
                let mut verdicts =
                    items.iter().zip(inputs).map(|(item, input)| trial.read(item, input)).enumerate();
                std::io::Result::Ok(verdicts.find(|(_, verdict)| !matches!(verdict, Verdict::Survived)))
            };
            let tried = self.tools.pool.run(until_one_fails).await.ok_or(Outcome::Again)?;
            let failure = tried.map_err(|error| trouble(format!("cannot start a trial process: {error}")))?;
            self.to_read.extend(suspects.drain(..failure.as_ref().map_or(suspects.len(), |(at, _)| *at)));
            match failure {
                Some((_, Verdict::Died(how))) => {
                    let deaths = deaths.entry(suspects[0].position).or_default();
                    *deaths += 1;
                    if *deaths == DEATHS_UNTIL_GUILTY {
                        self.give_up(
                            suspects.remove(0),
                            Fault::Content(format!("it crashes the indexer: {how}")),
                        );
                    }
                }
                Some((_, Verdict::Unread(error))) => self.give_up(suspects.remove(0), Fault::Store(error)),
                _ => {}
            }
        }
        Ok(())
    }

    /// `None` if a thread hung or panicked, and no file is known to be the cause.
    async fn read(&mut self, rules: RuleSet) -> Result<Option<(ReadResults, Uploaded)>, Outcome> {
        if self.to_read.is_empty() {
            return Ok(Some(Default::default()));
        }
        let (node, catalog) = (&self.node, self.node.catalog.clone());
        let (products, receiver) = mpsc::channel(1);
        let (stall_detector, pool) = (StallDetector::default(), &self.tools.pool);
        let plan = Plan {
            stall_detector: stall_detector.clone(),
            items: self.to_read.iter().map(|admitted| admitted.item.clone()).collect(),
            rules,
            options: ReadOptions { block_bytes: node.config.block_bytes },
            segment_memory_bytes: node.config.segment_memory_bytes,
            environment: node.environment.clone(),
            born: Box::new(move || catalog.latest().seq()),
            products,
            pool: self.tools.pool.clone(),
        };
        let (inputs, turn) =
            (self.tools.fetcher.start(self.to_read.iter().map(Admitted::input)), self.turn.take());
        let inputs = inputs.into_iter().zip(&self.to_read).map(|(it, file)| it.starting_with(&file.kin.head));
        let (inputs, started) =
            (inputs.map(|it| it.watched_by(&stall_detector)).collect(), stall_detector.clone());
        let work = move || {
            started.beat();
            crew::index(plan, inputs)
        };
        let index = async {
            let _turn = turn;
            pool.run_until(stall_detector.stalled(node.config.stall_limit), work).await.ok_or(())
        };
        let Ok((results, uploaded)) = tokio::try_join!(index, upload(node, receiver).map(Ok)) else {
            return Ok(None);
        };
        let uploaded = uploaded.map_err(|error| trouble(format!("cannot write to the index: {error}")))?;
        let explained = !results.spoiled || results.files.iter().any(|file| file.read.is_err());
        Ok(explained.then_some((results, uploaded)))
    }

    /// Publishes what was read, unless a file that failed midway has spoilt it.
    async fn conclude(&mut self, results: ReadResults, mut uploaded: Uploaded) -> Result<(), Outcome> {
        assert_eq!(results.files.len(), self.to_read.len(), "each file that was read has a result");
        for (admitted, result) in self.to_read.iter().zip(&results.files) {
            // Its rotated file waits, since no later commit could save it.
            if let (true, Err(Fault::Store(error @ ReadError::Unavailable(_)))) =
                (admitted.is_lost_end(), &result.read)
            {
                return Err(trouble(error));
            }
        }
        // A lost end that is cut into other records than its log was would double or lack a line, so its log stays failed.
        let is_miscut = |(admitted, result): (&Admitted, &FileResult)| {
            let read = result.read.as_ref().ok().filter(|_| !results.spoiled);
            admitted.kin.lost_records.zip(read).is_some_and(|(lost, read)| lost != read.records)
        };
        if let Some(at) = self.to_read.iter().zip(&results.files).position(is_miscut) {
            self.to_read.remove(at);
            return Ok(());
        }
        let mut misjudged = Vec::new();
        for (admitted, result) in self.to_read.iter_mut().zip(&results.files) {
            if !results.spoiled && note_misjudgement(admitted, result) {
                misjudged.push(admitted);
            }
        }
        if !misjudged.is_empty() {
            return trace::recall(&self.node, &self.node.catalog.ledger(), misjudged).await;
        }
        // Its failure leaves the same gap, and hides no saved line.
        let damage = |(at, (admitted, result)): (usize, (&Admitted, &FileResult))| {
            let cause = result.read.as_ref().ok().filter(|_| !results.spoiled)?.unreadable.clone()?;
            let has_no_news = !uploaded.alerts_of.contains_key(&admitted.item.file.id)
                && admitted.descent().falls_short_of_copy(result.mark);
            has_no_news.then_some((at, cause))
        };
        if let Some((at, cause)) = self.to_read.iter().zip(&results.files).enumerate().find_map(damage) {
            let admitted = self.to_read.remove(at);
            self.give_up(admitted, Fault::Content(cause));
            return Ok(());
        }
        let mut files = Vec::new();
        for (admitted, result) in std::mem::take(&mut self.to_read).into_iter().zip(results.files) {
            match result.read.clone() {
                Err(fault) => {
                    let position = admitted.position;
                    self.give_up(admitted, fault);
                    if let Some((_, failed)) = self.failed.last_mut().filter(|(at, _)| *at == position) {
                        failed.facts.digest = result.digest;
                    }
                }
                Ok(summary) => {
                    let alerts = uploaded.alerts_of.remove(&admitted.item.file.id).unwrap_or_default();
                    files.push((admitted.position, indexed(&admitted, summary, result, alerts)));
                    self.to_read.push(admitted);
                }
            }
        }
        if results.spoiled {
            return Ok(());
        }
        assert!(uploaded.alerts_of.is_empty(), "alerts would be committed without their file");
        let node = self.node.clone();
        let note = |(source, kinds)| {
            let (rules, kinds) = (&node.rules, Vec::from_iter(kinds));
            // Best effort, since the source's next file tells the same.
            async move { rules.note_recognised(source, &kinds).await.ok() }
        };
        tokio::join!(self.publish(files, uploaded), join_all(results.recognised.into_iter().map(note))).0
    }

    async fn publish(
        &mut self,
        indexed: Vec<(usize, PublishedFile)>,
        uploaded: Uploaded,
    ) -> Result<(), Outcome> {
        let Uploaded { mut segments, alerts, .. } = uploaded;
        let totals = crate::Totals {
            files: indexed.len() as u64,
            records: segments.iter().map(|meta| meta.records).sum(),
            log_bytes: segments.iter().map(|meta| meta.log_bytes).sum(),
            segments: segments.len() as u64,
            alerts: alerts.iter().map(|meta| meta.alerts).sum(),
            unknown_notifications: 0,
        };
        let (positions, mut files): (Vec<_>, Vec<_>) = indexed.into_iter().chain(self.failed.clone()).unzip();
        if files.is_empty() || self.revise_lost_ends(&files).await? {
            return Ok(());
        }
        files.iter_mut().for_each(|file| file.facts.read_as_of = self.as_of);
        uploaded_rotation::hide_repeats(&self.node.catalog.ledger(), &self.tools, &self.to_read, &mut files)
            .await?;
        // A later version than its task's has a task of its own, which does the waiting.
        let is_as_leased = |it: &&Admitted| it.leased.task.version.same_content(&it.item.file.version);
        let leased: HashSet<_> = self.to_read.iter().filter(is_as_leased).map(|it| it.item.file.id).collect();
        let done = |file: &PublishedFile| match file.facts.unfinished && leased.contains(&file.file.id) {
            true => Outcome::Unfinished,
            false => Outcome::Done,
        };
        let outcomes = Vec::from_iter(files.iter().map(done));
        handover::take_superseded(&self.to_read, &mut files);
        let rests = rest::part(&self.node, &self.to_read, &mut files).await?;
        let parted_from: HashMap<_, _> = rests.files.iter().map(|(new, rest)| (rest.file.id, *new)).collect();
        files.extend(rests.files.into_iter().map(|(_, rest)| rest));
        segments.extend(rests.segments);
        let command = Command::Publish { files, segments, alerts };
        let command = handover::with_handovers(&self.node, &self.to_read, command);
        match (self.node.config.publish)(self.node.catalog.clone(), command).await {
            Ok(_) => {
                for (at, outcome) in positions.into_iter().zip(outcomes) {
                    // A lost end has the position of its rotated file, which is decided.
                    self.outcomes[at].get_or_insert(outcome);
                }
                self.to_read.clear();
                self.failed.clear();
                self.node.totals.lock().add(totals);
                Ok(())
            }
            // The next lease of those finds out whether the ledger now has their version.
            Err(CommitError::Refused(Refusal::FilesChanged(refused))) if !refused.is_empty() => {
                let refused =
                    HashSet::<FileId>::from_iter(refused.iter().map(|id| *parted_from.get(id).unwrap_or(id)));
                // A rotated file and its lost end go together.
                let is_refused = |it: &&Admitted| refused.contains(&it.item.file.id);
                let places: HashSet<_> =
                    self.to_read.iter().filter(is_refused).map(|it| it.position).collect();
                self.to_read.retain(|admitted| !places.contains(&admitted.position));
                self.failed.retain(|(_, failed)| !refused.contains(&failed.file.id));
                Ok(())
            }
            Err(CommitError::Refused(Refusal::UnknownSource(_) | Refusal::Fenced(_))) => Err(Outcome::Again),
            Err(error) => Err(trouble(error)),
        }
    }

    /// Has the batch hold the lost ends of its rotated files, and no others. True if it must then be read again.
    async fn revise_lost_ends(&mut self, files: &[PublishedFile]) -> Result<bool, Outcome> {
        let lost_end = |(admitted, file)| LostEnd::of(admitted, file);
        let ends = Vec::from_iter(self.to_read.iter().zip(files).filter_map(lost_end));
        let is_stray =
            |it: &mut Admitted| it.is_lost_end() && ends.iter().all(|end| end.position != it.position);
        let mut has_changed = self.to_read.extract_if(.., is_stray).count() > 0;
        for end in ends.into_iter().filter(|end| self.ends_sought.insert(end.position)) {
            let admitted = end.admit(&self.node).await?;
            has_changed |= admitted.is_some();
            self.to_read.extend(admitted);
        }
        Ok(has_changed)
    }

    fn give_up(&mut self, mut admitted: Admitted, fault: Fault) {
        if admitted.is_lost_end() {
            return;
        }
        admitted.kin.continues = None;
        let LeasedFile { task, troubles, .. } = &admitted.leased;
        let is_missing = matches!(fault, Fault::Store(ReadError::Missing));
        // Another file under its key does not bring it back. A source that has taken that over would erase this one.
        let gone = is_missing || admitted.replaces.as_ref().is_some_and(|it| it.facts.gone);
        let is_reindexed = matches!(task.reason, Reason::Reindex { .. });
        match judge(fault, *troubles) {
            // The lines that it has are worth more than an entry that says it failed.
            Ok(failure) if is_reindexed => {
                self.amend(&admitted, Amend::Keep { kept: failure.into_kept(), gone }, Outcome::Done)
            }
            Err(Outcome::Stale) if is_reindexed => {
                let kept =
                    Failure::Unreadable(if is_missing { "deleted" } else { "changed" }.into()).into_kept();
                self.amend(&admitted, Amend::Keep { kept, gone }, Outcome::Stale)
            }
            Ok(_) if task.reason.redoes().is_some() => self.outcomes[admitted.position] = Some(Outcome::Done),
            Ok(failure) => {
                let (source, file) = (admitted.item.source.name.as_str(), &*task.key);
                tracing::warn!(source, file, cause = failure.cause(), "cannot index a file");
                // What cannot be fetched may well be the same bytes, archived.
                let succession = admitted.descent().without_text(matches!(failure, Failure::Content(_)));
                if let (Failure::Content(_), Some(folder)) = (&failure, &admitted.folder) {
                    self.damaged.push((
                        admitted.position,
                        folder.root.join(file),
                        (*admitted.item.file).clone(),
                    ));
                }
                let outcome = failure.into_outcome(&admitted.item.source.settings.read);
                self.failed.push((admitted.position, published(&admitted, outcome, succession)));
            }
            Err(outcome) => self.outcomes[admitted.position] = Some(outcome),
        }
    }
}

/// True if reading the file has shown that it must be judged by another past.
fn note_misjudgement(admitted: &mut Admitted, FileResult { read, mark, findings, .. }: &FileResult) -> bool {
    // A line that has been found once must stay so. Only reading shows how long a compressed text is.
    if admitted.item.is_open
        && read.as_ref().is_ok_and(|it| {
            it.is_unfinished && it.bytes == admitted.item.past.old_bytes && mark.bytes < it.bytes
        })
    {
        Arc::make_mut(&mut admitted.item).is_open = false;
        return true;
    }
    admitted.kin.seen = findings.seen(read.as_ref().map_or(0, |it| it.records));
    let caught_up = admitted.descent().catches_up_with();
    if read.is_ok() && !caught_up.is_empty() {
        admitted.kin.caught_up.extend(caught_up);
        return true;
    }
    if read.is_err() || !admitted.item.runs_rules {
        return false;
    }
    let overlapped = admitted.descent().overlaps();
    if !findings.matched.is_empty() && !overlapped.is_empty() {
        admitted.kin.overlapped.extend(overlapped);
        return true;
    }
    let old_periods = admitted.descent().repeats_periods(&findings.matched);
    if !old_periods.is_empty() {
        admitted.kin.old_periods.extend(old_periods);
        return true;
    }
    let past = &admitted.item.past;
    if past.counts_repeats() && past.old_bytes == 0 && !findings.matched.is_empty() {
        let apart = admitted.descent().lies_apart_from();
        if !apart.is_empty() {
            admitted.kin.apart.extend(apart);
            return true;
        }
    }
    let is_recut = mark.bytes >= past.old_bytes && past.cut.is_some_and(|cut| !findings.was_cut_as(cut));
    let is_successor = past.counts_repeats() && admitted.descent().only_follows();
    admitted.kin.is_recut |= is_recut;
    admitted.kin.is_successor |= is_successor;
    is_recut || is_successor
}

fn duplicate(admitted: &Admitted) -> PublishedFile {
    let outcome = FileOutcome::Indexed { records: 0, log_bytes: 0, time: TimeRange::EMPTY, warning: None };
    let mut file = published(admitted, outcome, admitted.descent().without_text(false));
    file.facts.duplicate_of = admitted.kin.duplicate_of.clone();
    file
}

fn indexed(
    admitted: &Admitted,
    summary: FileSummary,
    result: FileResult,
    alerts: Vec<ObjectId>,
) -> PublishedFile {
    let FileResult { time, findings: Findings { doubts, asides, matched, cut, sketcher, .. }, mark, .. } =
        result;
    let (records, log_bytes, warning) = (summary.records, summary.bytes, doubts.warning(&summary));
    let text = Text { mark, cut, asides, ends: sketcher.ends(), matched, has_alerts: !alerts.is_empty() };
    let (mut succession, mut stream) = admitted.descent().conclude(text);
    if let Some((elsewhere, stream)) = admitted.moves_from.as_ref().zip(stream.as_mut()) {
        elsewhere.bequeath(&mut succession, stream);
    }
    let file = published(admitted, FileOutcome::Indexed { records, log_bytes, time, warning }, succession);
    // The bytes of a copy are not its file's.
    let is_itself = !matches!(admitted.origin, Origin::Copy(_));
    let of_original =
        admitted.replaces.as_ref().filter(|_| !is_itself && admitted.item.is_redone).map(|it| &it.facts);
    let facts = FileFacts {
        guessed_times: doubts.guessed_times,
        records_without_fields: doubts.without_fields,
        records_read_in_part: doubts.read_in_part(&summary),
        unfinished: summary.is_unfinished && summary.unreadable.is_none(),
        cut_short: summary.unreadable.or(of_original.and_then(|it| it.cut_short.clone())),
        digest: result
            .digest
            .filter(|_| is_itself && (!summary.is_unfinished || summary.has_fill))
            .or(of_original.and_then(|it| it.digest)),
        copied: !result.in_place,
        stream: stream.filter(|_| is_itself),
        ..file.facts
    };
    let file = PublishedFile { alerts, facts, ..file };
    match admitted.replaces.as_ref().filter(|_| admitted.is_lost_end()) {
        Some(log) => lost_end::in_place_of(log, file),
        None => file,
    }
}

fn published(admitted: &Admitted, outcome: FileOutcome, succession: Succession) -> PublishedFile {
    let Admitted { item, replaces, origin, .. } = admitted;
    let same_bytes = replaces.as_ref().filter(|entry| entry.file.version.same_content(&item.file.version));
    let dismissed = same_bytes.is_some_and(damage_is_dismissed);
    PublishedFile {
        file: (*item.file).clone(),
        replaces: replaces.as_ref().map(|entry| entry.file.id),
        outcome,
        facts: FileFacts {
            dismissed,
            generation: admitted.descent().generation(),
            gone: matches!(origin, Origin::Copy(_)) && same_bytes.is_some_and(|entry| entry.facts.gone),
            ..facts_under(&item.source.settings.read)
        },
        alerts: Vec::new(),
        log: Some(succession),
    }
}

/// Whether the fault is the file's to bear, or else what to tell the dispatcher.
fn judge(fault: Fault, troubles: u8) -> Result<Failure, Outcome> {
    match fault {
        Fault::Content(cause) => Ok(Failure::Content(cause)),
        Fault::Store(ReadError::Missing | ReadError::Changed) => Err(Outcome::Stale),
        Fault::Store(ReadError::Archived) => {
            Ok(Failure::Unreadable("archived: restore it to have it indexed".into()))
        }
        Fault::Store(error @ ReadError::Denied(_)) if troubles >= TROUBLES_UNTIL_DENIED => {
            Ok(Failure::Unreadable(error.to_string()))
        }
        Fault::Store(error) => Err(trouble(error)),
    }
}

async fn upload(node: &Node, mut products: mpsc::Receiver<Product>) -> object_store::Result<Uploaded> {
    let put = |key: String, bytes: Bytes| async move {
        put_immutable(&node.config.index, &object_path(&key), bytes).await
    };
    let upload = |mut product| async move {
        match &mut product {
            Product::Segment(segment) => {
                let objects = segment.objects.drain(..);
                try_join_all(objects.map(|(id, bytes)| put(id.key(ObjectKind::Segment), bytes))).await?;
            }
            Product::Alerts(batch) => {
                put(batch.meta.object.key(ObjectKind::Alerts), std::mem::take(&mut batch.bytes)).await?
            }
        }
        object_store::Result::<_>::Ok(product)
    };
    let mut uploads =
        stream::poll_fn(|context| products.poll_recv(context)).map(upload).buffer_unordered(UPLOADS_AT_ONCE);
    let mut uploaded = Uploaded::default();
    while let Some(product) = uploads.try_next().await? {
        match product {
            Product::Segment(segment) => uploaded.segments.push(segment.meta),
            Product::Alerts(batch) => {
                batch
                    .files
                    .iter()
                    .for_each(|&file| uploaded.alerts_of.entry(file).or_default().push(batch.meta.object));
                uploaded.alerts.push(batch.meta);
            }
        }
    }
    Ok(uploaded)
}
