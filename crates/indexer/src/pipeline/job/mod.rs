//! One lease from start to commit.

mod arrivals;
mod keep_reading;
mod log_name;
mod published;
mod screening;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::PathBuf;
use std::sync::Arc;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use spoor_alerts::{Numbering, RuleBook};
use spoor_catalog::{
    Amend, Amendment, Command, CommitError, FileEntry, FileOutcome, Kept, Ledger, Original, PublishedFile,
    Refusal, Snapshot,
};
use spoor_lists::Watcher;
use spoor_model::rotation::former_names;
use spoor_model::{FileId, FileRef, Reading, SegmentMeta, Seq, SourceId};
use spoor_rules::RuleSet;
use spoor_store::ReadError;
use tokio::time::Instant;

use self::arrivals::Arrivals;
use self::log_name::{log_name_for_ids, origin_after_restore};
use self::published::{duplicate, failed, indexed, note_places};
use self::screening::Finding;
use crate::exclusions::divisions;
use crate::failure::{CRASHES, Failure, TROUBLES_UNTIL_FAILED};
use crate::node::Node;
use crate::pipeline::admit::{Admitted, Turn, admit, trouble};
use crate::pipeline::fetch::input::FileInput;
use crate::pipeline::fetch::origin::Origin;
use crate::pipeline::fetch::tools::Tools;
use crate::pipeline::identity::past::Review;
use crate::pipeline::identity::prerequisites::Prerequisites;
use crate::pipeline::identity::{self, Context, Verdict as Identity};
use crate::pipeline::index::assignment::{Assignment, FileToRead, Uploaded};
use crate::pipeline::index::crew::{Fault, FileResult, ReadResults, Stripe};
use crate::pipeline::index::trial::{Setup, Trial, Verdict};
use crate::pipeline::index::{as_indexed, recut, stripes, unzoned, watching};
use crate::pipeline::local::folder::Folder;
use crate::pipeline::local::old_logs::OldLogs;
use crate::pipeline::prepare::from_gap::use_old_versions_of_gaps;
use crate::pipeline::prepare::from_old_version::use_old_versions;
use crate::pipeline::prepare::kin::{self, Kin};
use crate::pipeline::prepare::{
    earlier_settings, excluded, from_copy, old_text, older_files, skipped_versions, unchanged,
};
use crate::pipeline::threads::workload::Slot;
use crate::protocol::{LeaseId, LeasedFile, fewest_troubles};
use crate::task::{Outcome, Reason, Task};

const LISTINGS_AT_ONCE: usize = 32;
/// Each local one keeps a file open.
const COMPARISONS_AT_ONCE: usize = 16;
/// Whoever kills processes may hit a child too, but hardly this often on one file.
const DEATHS_UNTIL_GUILTY: usize = 3;

pub(super) struct Job {
    node: Arc<Node>,
    tools: Tools,
    /// The commit whose settings and rules it reads with.
    as_of: Option<Seq>,
    rules_version: Option<Seq>,
    watcher: Arc<Watcher>,
    started: Instant,
    /// Its lease, if that has one file, which has not been read yet.
    may_share: Option<LeaseId>,
    /// Given up once the threads are done, so that the next job starts while this one commits.
    slot: Option<Slot>,
    /// `None` if no file is to wait for a rebuild.
    prerequisites: Option<Arc<Prerequisites>>,
    /// By position in the lease. `None` while a file is undecided.
    outcomes: Vec<Option<Outcome>>,
    /// Those that later files may contain, with their positions.
    parts: Vec<(usize, Task)>,
    to_read: Vec<Admitted>,
    /// To be published with no lines, as failed or as duplicates, with their positions.
    failed: Vec<(usize, PublishedFile)>,
    /// The local files that failed for their content, with their positions and paths.
    damaged: Vec<(usize, PathBuf, FileRef)>,
    /// The positions of the objects of which an earlier version is read.
    behind: Vec<usize>,
    /// For files whose lines stay as they are, with their positions and outcomes.
    amendments: BTreeMap<SourceId, Vec<(usize, Amendment, Outcome)>>,
}

impl Job {
    /// One outcome for each file.
    pub async fn run(
        node: Arc<Node>,
        tools: Tools,
        files: Vec<LeasedFile>,
        held: Option<(LeaseId, Slot)>,
    ) -> Vec<Outcome> {
        let attempt = |files, held, prerequisites| {
            Self::attempt(node.clone(), tools.clone(), files, held, prerequisites)
        };
        let prerequisites = Arc::new(Prerequisites::default());
        let mut outcomes = attempt(files.clone(), held, Some(prerequisites.clone())).await;
        let first = prerequisites.take();
        if first.is_empty() {
            return outcomes;
        }
        let done = attempt(first, None, None).await;
        let (waiting, places): (Vec<_>, Vec<_>) =
            files.into_iter().zip(&mut outcomes).filter(|(_, it)| **it == Outcome::Unfinished).unzip();
        // One that cannot be indexed must not hold up its successor.
        let later = match done.into_iter().find(|it| matches!(it, Outcome::Again | Outcome::Trouble(_))) {
            Some(setback) => vec![setback; waiting.len()],
            None => attempt(waiting, None, None).await,
        };
        places.into_iter().zip(later).for_each(|(place, outcome)| *place = outcome);
        outcomes
    }

    async fn attempt(
        node: Arc<Node>,
        tools: Tools,
        files: Vec<LeasedFile>,
        held: Option<(LeaseId, Slot)>,
        prerequisites: Option<Arc<Prerequisites>>,
    ) -> Vec<Outcome> {
        let (outcomes, (lease, slot)) = (vec![None; files.len()], held.unzip());
        let tasks = files.iter().map(|it| &it.task).enumerate();
        let parts = tasks.filter(|(_, it)| it.takes_turns());
        let parts = parts.map(|(position, task)| (position, task.clone())).collect();
        let (to_read, failed, damaged, amendments) = Default::default();
        let mut job = Self {
            node,
            tools,
            as_of: None,
            rules_version: None,
            watcher: Arc::default(),
            started: Instant::now(),
            may_share: lease.filter(|_| files.len() == 1),
            slot,
            prerequisites,
            outcomes,
            parts,
            to_read,
            failed,
            damaged,
            amendments,
            behind: Vec::new(),
        };
        let (worked, amended) = (job.work(files).await, job.commit_amendments().await);
        let rest = worked.and(amended).err().unwrap_or(Outcome::Again);
        if let Outcome::Trouble(cause) = &rest {
            tracing::warn!(cause, "a batch of files was put back");
        }
        for position in job.behind {
            job.outcomes[position].take_if(|it| *it == Outcome::Done);
        }
        job.outcomes.into_iter().map(|outcome| outcome.unwrap_or_else(|| rest.clone())).collect()
    }

    /// An error is the outcome of every file that is still undecided.
    async fn work(&mut self, files: Vec<LeasedFile>) -> Result<(), Outcome> {
        // Confirmed after the files were seen, so it has every rule that was saved before they landed.
        let ledger = self.node.catalog.confirmed_ledger().await.map_err(trouble)?;
        (self.as_of, self.rules_version) =
            (Some(ledger.snapshot().seq()), RuleBook::version_in(ledger.snapshot()));
        let mut rules = self.rules_and_lists(ledger.snapshot()).await?;
        let troubles = fewest_troubles(&files);
        for (position, admitted) in admit(&self.node, &ledger, files).await.into_iter().enumerate() {
            match admitted {
                Ok(admitted) if admitted.item.is_leaving => {
                    let kept =
                        Kept { cause: "it is no longer one of this source's files".into(), may_pass: false };
                    self.amend(&admitted, Amend::Keep { kept, gone: false }, Outcome::Done);
                }
                Ok(admitted) => self.to_read.push(admitted),
                Err(outcome) => self.outcomes[position] = Some(outcome),
            }
        }
        let grows = |it: &Admitted| it.folder.is_some() || it.item.file.version.etag.is_of_append_blob();
        // A log that grows is read as it is by now, and its last lines may have landed after another rule was saved.
        if self.to_read.iter().any(|it| grows(it) && it.item.file.version != it.leased.task.version) {
            let snapshot = self.node.catalog.confirmed().await.map_err(trouble)?;
            rules = self.rules_and_lists(&snapshot).await?;
        }
        self.screen(troubles).await;
        self.retag_excluded().await;
        earlier_settings::apply(ledger.snapshot(), &mut self.to_read);
        self.compare_gaps(&ledger).await?;
        for (position, outcome) in from_copy::use_copies(&self.node, &ledger, &mut self.to_read).await? {
            self.outcomes[position] = Some(outcome);
        }
        self.to_read.retain(|file| self.outcomes[file.position].is_none());
        let (node, tools) = (&*self.node, &self.tools);
        let context = Context { node, ledger: &ledger, tools, divisions: Vec::new(), prerequisites: None };
        use_old_versions(&context, &mut self.to_read).await.map_err(trouble)?;
        let is_lost = |it: &mut Admitted| it.is_displaced() && it.origin.is_current();
        for admitted in Vec::from_iter(self.to_read.extract_if(.., is_lost)) {
            let kept = Kept { cause: "replaced".into(), may_pass: false };
            self.amend(&admitted, Amend::Keep { kept, gone: true }, Outcome::Done);
        }
        self.pass_over_repeats(|file| file.folder.is_none()).await?;
        self.try_suspects(ledger.snapshot()).await?;
        let originals = self.compare(&ledger).await?;
        // A log without times may say the same in its next generation, which only the comparison tells.
        // One that failed has no text to compare, and its dismissal holds for the same bytes.
        let is_dismissed =
            |it: &FileEntry| it.facts.dismissed && matches!(it.outcome, FileOutcome::Failed { .. });
        self.pass_over_repeats(|file| {
            file.folder.is_some()
                && (file.plan.only_continues_own() || file.replaces.as_ref().is_some_and(is_dismissed))
        })
        .await?;
        for (admitted, change) in
            unchanged::take(&self.node, &ledger, (&self.tools, &rules), &mut self.to_read).await?
        {
            self.amend(&admitted, change, Outcome::Done);
        }
        older_files::recognise(&self.node, &ledger, &self.tools, &mut self.to_read).await?;
        recall(&self.node, &ledger, &self.watcher, self.to_read.iter_mut().collect()).await?;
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
        for (position, folder, Original { key, etag }) in originals {
            let is_as_seen = move || {
                folder
                    .find(&key)
                    .is_some_and(|now| now.version.etag == etag || etag.has_grown_to(&now.version.etag))
            };
            if !tokio::task::spawn_blocking(is_as_seen).await.map_err(trouble)? {
                self.outcomes[position] = None;
            }
        }
        self.forget_failures_that_left().await;
        Ok(())
    }

    async fn rules_and_lists(&mut self, snapshot: &Snapshot) -> Result<RuleSet, Outcome> {
        self.watcher = self.node.rules.lists().watcher(snapshot).await.map_err(trouble)?;
        self.node.rules.for_snapshot(snapshot).await.map_err(trouble)
    }

    async fn screen(&mut self, troubles: u8) {
        let files = Vec::from_iter(self.to_read.extract_if(.., |it| screening::is_due(it)));
        if files.is_empty() {
            return;
        }
        // No thread waits for these, so other jobs may have them meanwhile.
        let take_slot = self.slot.take().map(|slot| slot.copier());
        for (file, finding) in screening::screen(&self.node, files, troubles).await {
            match finding {
                None => self.to_read.push(file),
                Some(Finding::AtFault(failure)) => self.set_aside(file, Ok(failure), false),
                Some(Finding::Unavailable(error)) => self.outcomes[file.position] = Some(trouble(error)),
            }
        }
        self.to_read.sort_by_key(|file| file.position);
        self.put_back_later_parts();
        self.slot = take_slot.map(|take| take());
    }

    async fn retag_excluded(&mut self) {
        let is_excluded = |it: &mut Admitted| it.exclusions.contain(&it.leased.task.key);
        let (files, tools) = (Vec::from_iter(self.to_read.extract_if(.., is_excluded)), &self.tools);
        let look = |file: Admitted| async move { (excluded::compare(tools, &file).await, file) };
        for (found, file) in
            stream::iter(files).map(look).buffered(COMPARISONS_AT_ONCE).collect::<Vec<_>>().await
        {
            match found {
                Ok(excluded::Text::Same(retag)) => self.amend(&file, retag, Outcome::Again),
                // None of its expired lines can come back, and none of its new ones is wanted.
                Ok(excluded::Text::Other) if !file.item.is_redone && file.leased.task.rechecks.is_some() => {
                    self.outcomes[file.position] = Some(Outcome::Done)
                }
                Err(error @ ReadError::Unavailable(_)) => self.outcomes[file.position] = Some(trouble(error)),
                // Reading it will give the cause.
                _ => self.to_read.push(file),
            }
        }
    }

    async fn compare_gaps(&mut self, ledger: &Ledger) -> Result<(), Outcome> {
        let (node, tools) = (&self.node, &self.tools);
        let context = Context {
            node,
            ledger,
            tools,
            divisions: divisions(node, ledger.snapshot()),
            prerequisites: None,
        };
        for (gap, is_all_shown) in
            use_old_versions_of_gaps(&context, &mut self.to_read).await.map_err(trouble)?
        {
            match is_all_shown {
                true => self.amend(&gap, Amend::Forget, Outcome::Done),
                false => self.outcomes[gap.position] = Some(Outcome::Done),
            }
        }
        Ok(())
    }

    /// Gives each file its plan, and sets aside those that are copies, must wait, or have a rival in the batch. Gives the
    /// originals of the local copies.
    async fn compare(&mut self, ledger: &Ledger) -> Result<Vec<(usize, Folder, Original)>, Outcome> {
        let (node, tools, files) = (self.node.clone(), self.tools.clone(), std::mem::take(&mut self.to_read));
        let (divisions, prerequisites) = (divisions(&node, ledger.snapshot()), self.prerequisites.clone());
        let context = &Context { node: &node, ledger, tools: &tools, divisions, prerequisites };
        let compare = |mut file: Admitted| async move {
            let verdict = compare_next_version(context, &mut file).await;
            (file, verdict)
        };
        let verdicts: Vec<_> = stream::iter(files).map(compare).buffered(COMPARISONS_AT_ONCE).collect().await;
        let (mut planned, mut old_logs, mut originals) = (Vec::new(), HashMap::new(), Vec::new());
        for (mut file, verdict) in verdicts {
            let is_behind = file.is_skipped_version() && file.item.file.version != file.leased.task.version;
            self.behind.extend(is_behind.then_some(file.position));
            match verdict {
                Err(error) => self.give_up(file, Fault::Store(error)),
                // A new version is offered afresh, and so waits from now.
                Ok(Identity::Wait) if !file.item.file.version.same_content(&file.leased.task.version) => {
                    self.outcomes[file.position] = Some(Outcome::Stale);
                }
                Ok(Identity::Wait) => self.outcomes[file.position] = Some(Outcome::Unfinished),
                Ok(Identity::Copy(original, plan)) => {
                    planned.push((Admitted { plan, ..file }, Some(original)))
                }
                Ok(Identity::Index(plan)) => {
                    let item = Arc::make_mut(&mut file.item);
                    item.needs_copy = plan.needs_copy
                        || !item.left_out.is_empty()
                        || matches!(file.origin, Origin::Copy(_));
                    item.is_open |= plan.has_saved_tail;
                    item.readable_bytes = plan.readable_bytes;
                    let of_source = || OldLogs::of(ledger.snapshot(), &item.source);
                    let old_logs = old_logs.entry(item.source.id).or_insert_with(of_source);
                    file.plan = plan;
                    file.plan.origin = file.plan.origin_of(&file.item.file);
                    old_text::note(ledger, old_logs, &mut file).await.map_err(trouble)?;
                    planned.push((file, None));
                }
            }
        }
        identity::leave_out_rivals(&mut planned, |(file, _)| (&file.item.file, &file.plan));
        for (file, original) in planned {
            let Some(original) = original else {
                self.to_read.push(file);
                continue;
            };
            if file.turn == (Turn::HasCome { was_deleted: true }) {
                self.failed.push((file.position, failed(&file, FileOutcome::Forgotten)));
                continue;
            }
            originals.extend(file.folder.clone().map(|folder| (file.position, folder, original.clone())));
            self.failed.push((file.position, duplicate(&file, original)));
        }
        Ok(originals)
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
            let entry =
                replaces.as_ref().filter(|it| it.is_listed() && !(it.facts.gone && it.may_be_excerpt()))?;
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
        self.amend(admitted, Amend::Retag { etag, identity: admitted.plan.identity }, Outcome::Done);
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
                        self.give_up(suspects.remove(0), Fault::Content(format!("{CRASHES}: {how}")));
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
        let (node, tools) = (&*self.node, &self.tools);
        let files = self.to_read.iter().map(FileToRead::of).collect();
        let whole = Assignment { files, rules, watcher: self.watcher.clone(), stripe: Stripe::WHOLE };
        // Only the first reading is shared. Whatever goes wrong with it, one node alone then finds out.
        if let ([file], Some(lease), Some(as_of)) = (&self.to_read[..], self.may_share.take(), self.as_of)
            && let Some(request) =
                stripes::StripeRequest::of(file, as_of, self.rules_version, self.watcher.version())
            && let partners @ [_, ..] = &stripes::partners(node, lease, &file.leased.task).await[..]
            && let Some(output) = request.read_with(partners, node, tools, &whole, self.slot.take()).await
        {
            return Ok(Some(output));
        }
        whole.run(node, tools, self.slot.take()).await
    }

    /// Publishes what was read, unless a file that failed midway has spoilt it.
    async fn conclude(&mut self, mut results: ReadResults, mut uploaded: Uploaded) -> Result<(), Outcome> {
        assert_eq!(results.files.len(), self.to_read.len(), "each file that was read has a result");
        for (admitted, result) in self.to_read.iter().zip(&mut results.files) {
            if was_made_anew(admitted, result) {
                (result.read, results.spoiled) = (Err(Fault::Store(ReadError::Changed)), true);
            }
        }
        if self.keep_readings(&results.files) {
            return Ok(());
        }
        if self.heed_versions(&results.files).await?
            || self.compare_again(&results.files, &uploaded.segments).await?
        {
            return Ok(());
        }
        let (snapshot, mut of_file) = (self.node.catalog.latest(), results.files.iter());
        let has_moved = |file: &mut Admitted| {
            of_file
                .next()
                .is_some_and(|it| !results.spoiled && earlier_settings::has_moved_lines(&snapshot, file, it))
        };
        let moved = Vec::from_iter(self.to_read.extract_if(.., has_moved));
        if let Some(Admitted { item, .. }) = moved.first() {
            let (source, file, cause) = (&item.source.name, &item.file.key, earlier_settings::UNKNOWN);
            tracing::warn!(source, file, cause, "a file cannot be rebuilt");
            moved.iter().for_each(|file| self.outcomes[file.position] = Some(Outcome::Done));
            return Ok(());
        }
        let mut misjudged = Vec::new();
        let (node, tools, ledger) = (&*self.node, &self.tools, &self.node.catalog.ledger());
        let context = Context { node, ledger, tools, divisions: Vec::new(), prerequisites: None };
        for (admitted, result) in self.to_read.iter_mut().zip(&results.files) {
            if !results.spoiled && note_misjudgement(&context, admitted, result).await? {
                misjudged.push(admitted);
            }
        }
        if !misjudged.is_empty() {
            return recall(node, ledger, &self.watcher, misjudged).await;
        }
        let old_matches = results.files.iter().map(|it| &it.findings.old_matches);
        if node.rules.leave_floods_to_hunts(old_matches.sum()).await.map_err(trouble)? {
            return Err(Outcome::Again);
        }
        let of_file =
            |(file, result): (&Admitted, &FileResult)| (file.item.source.id, result.findings.unzoned);
        unzoned::note(&self.node, self.to_read.iter().zip(&results.files).map(of_file).collect()).await?;
        let (mut files, mut arrivals) = (Vec::new(), Arrivals::default());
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
                    arrivals.add(&admitted.item, &result.findings.arrived, result.time);
                    let alerts = uploaded.alerts_of.remove(&admitted.item.file.id).unwrap_or_default();
                    files.push((
                        admitted.position,
                        as_indexed::with_old_facts(&admitted, indexed(&admitted, summary, result, alerts)),
                    ));
                    self.to_read.push(admitted);
                }
            }
        }
        if self.put_back_later_parts() || results.spoiled {
            return Ok(());
        }
        assert!(uploaded.alerts_of.is_empty(), "alerts would be committed without their file");
        let node = self.node.clone();
        let note = |(source, kinds)| {
            let (rules, kinds) = (&node.rules, Vec::from_iter(kinds));
            // Best effort, since the source's next file tells the same.
            async move { rules.note_recognised(source, &kinds).await.ok() }
        };
        tokio::join!(
            self.publish(files, uploaded, arrivals),
            join_all(results.recognised.into_iter().map(note))
        )
        .0
    }

    /// True if some must wait for an older one that could not be fetched, so that what was read is of no use.
    fn put_back_later_parts(&mut self) -> bool {
        let is_troubled = |(at, _): &&(usize, Task)| matches!(self.outcomes[*at], Some(Outcome::Trouble(_)));
        let (troubled, files) = (Vec::from_iter(self.parts.iter().filter(is_troubled)), self.to_read.len());
        self.to_read.retain(|Admitted { leased: LeasedFile { task, .. }, .. }| {
            !task.takes_turns() || !troubled.iter().any(|(_, older)| older.is_older_neighbour_of(task))
        });
        self.to_read.len() < files
    }

    /// True if some file would lose by its new reading, so that what was read is of no use.
    fn keep_readings(&mut self, results: &[FileResult]) -> bool {
        let (snapshot, mut is_any_kept) = (self.node.catalog.latest(), false);
        for (mut file, result) in std::mem::take(&mut self.to_read).into_iter().zip(results) {
            let cause = from_copy::why_worse(&snapshot, &file, result);
            is_any_kept |= cause.is_some();
            match cause.filter(|cause| !keep_reading::begin(&snapshot, &mut file, cause)) {
                Some(cause) => self.give_up(file, Fault::Content(cause.into())),
                None => self.to_read.push(file),
            }
        }
        is_any_kept
    }

    /// Only a read tells that a bucket keeps versions. True if that changes what is to be read.
    async fn heed_versions(&mut self, results: &[FileResult]) -> Result<bool, Outcome> {
        if results.iter().all(|it| it.version_id.is_none()) {
            return Ok(false);
        }
        let (node, tools, ledger) = (&*self.node, &self.tools, self.node.catalog.ledger());
        let context = &Context { node, ledger: &ledger, tools, divisions: Vec::new(), prerequisites: None };
        let check = |(at, mut file): (usize, Admitted)| async move {
            let outcome = skipped_versions::if_it_lives_on(context, &file, &results[at]).await?;
            if outcome == Some(FileOutcome::Forgotten) {
                // The clue of that ends its gap, if it was denied at first.
                file.outgrown.push(file.item.file.version.clone());
            }
            let (continues_own, read) = (file.plan.continues_own, results[at].version_id.as_ref());
            let went_back =
                read.is_some() && skipped_versions::go_back(context, &mut file, continues_own, read).await?;
            Ok::<_, ReadError>((file, went_back, outcome))
        };
        let checks = stream::iter(std::mem::take(&mut self.to_read).into_iter().enumerate()).map(check);
        let checked: Vec<_> = checks.buffered(LISTINGS_AT_ONCE).try_collect().await.map_err(trouble)?;
        let mut others = Vec::new();
        for ((file, went_back, outcome), result) in checked.into_iter().zip(results) {
            match outcome.map(|outcome| failed(&file, outcome)) {
                Some(mut unshown) => {
                    unshown.facts.digest = result.digest.or(Some(result.mark.hash));
                    self.failed.push((file.position, unshown));
                }
                None if went_back => self.to_read.push(file),
                None => others.push(file),
            }
        }
        let has_changed = others.len() < results.len();
        self.compare(&ledger).await?;
        recall(&self.node, &ledger, &self.watcher, self.to_read.iter_mut().collect()).await?;
        self.to_read.append(&mut others);
        Ok(has_changed)
    }

    /// True if some file has turned out to need that, so that what was read is of no use.
    async fn compare_again(
        &mut self,
        results: &[FileResult],
        segments: &[SegmentMeta],
    ) -> Result<bool, Outcome> {
        let ledger = self.node.catalog.ledger();
        let (node, tools) = (&*self.node, &self.tools);
        let context = Context { node, ledger: &ledger, tools, divisions: Vec::new(), prerequisites: None };
        let found = kin::find(&context, &mut self.to_read, results, segments).await?;
        let mut others = Vec::new();
        for ((mut file, kin), result) in std::mem::take(&mut self.to_read).into_iter().zip(found).zip(results)
        {
            if has_gone_on_unseen(&file, result) {
                let item = Arc::make_mut(&mut file.item);
                (item.is_redone, item.historical, item.runs_rules, item.is_open) = (false, false, true, true);
                self.to_read.push(file);
            } else if earlier_settings::spare_saved_lines(ledger.snapshot(), &mut file, result) {
                self.to_read.push(file);
            } else if kin == Kin::None {
                others.push(file);
            } else {
                self.node.sightings.note(file.with_kin());
                self.to_read.extend((kin == Kin::InLedger).then_some(file));
            }
        }
        if others.len() == results.len() {
            self.to_read = others;
            return Ok(false);
        }
        self.compare(&ledger).await?;
        recall(&self.node, &ledger, &self.watcher, self.to_read.iter_mut().collect()).await?;
        self.to_read.append(&mut others);
        Ok(true)
    }

    async fn publish(
        &mut self,
        indexed: Vec<(usize, PublishedFile)>,
        uploaded: Uploaded,
        arrivals: Arrivals,
    ) -> Result<(), Outcome> {
        let Uploaded { mut segments, mut alerts, mut numbering, .. } = uploaded;
        let totals = crate::Totals {
            files: indexed.len() as u64,
            records: segments.iter().map(|meta| meta.records).sum(),
            log_bytes: segments.iter().map(|meta| meta.log_bytes).sum(),
            segments: segments.len() as u64,
            alerts: alerts.iter().map(|meta| meta.alerts).sum(),
            unknown_notifications: 0,
        };
        let (positions, mut files): (Vec<_>, Vec<_>) = indexed.into_iter().chain(self.failed.clone()).unzip();
        if files.is_empty() {
            return Ok(());
        }
        note_places(&self.node, &mut files).await;
        crate::timeline::reached("uploaded", files.iter().map(|it| &*it.file.key));
        for PublishedFile { facts, .. } in &mut files {
            (facts.read_as_of, facts.listed.version) = (self.as_of, self.watcher.version());
        }
        // A later version than its task's has a task of its own, which does the waiting.
        let is_as_leased = |it: &&Admitted| it.leased.task.version.same_content(&it.item.file.version);
        let leased: HashSet<_> = self.to_read.iter().filter(is_as_leased).map(|it| it.item.file.id).collect();
        let done = |file: &PublishedFile| match file.facts.unfinished && leased.contains(&file.file.id) {
            true => Outcome::Unfinished,
            false => Outcome::Done,
        };
        let outcomes = Vec::from_iter(files.iter().map(done));
        for (admitted, file) in self.to_read.iter().zip(&mut files) {
            file.facts.gone |= admitted.turn == Turn::HasCome { was_deleted: true };
            let rests =
                identity::write_rests(&self.node, &admitted.plan, &admitted.item.source, &mut segments);
            let takes = rests.await.map_err(trouble)?;
            file.log.iter_mut().for_each(|log| log.takes.extend(takes.clone()));
        }
        let arrivals = arrivals.into_command(self.node.catalog.format());
        let verdict = loop {
            let command =
                Command::Publish { files: files.clone(), segments: segments.clone(), alerts: alerts.clone() };
            let riders = numbering.as_ref().and_then(Numbering::command).into_iter().chain(arrivals.clone());
            let catalog =
                self.node.catalog.publishing_with(riders.reduce(|a, b| Command::Together(vec![a, b])));
            match ((self.node.config.publish)(catalog, command).await, &mut numbering) {
                (Err(CommitError::Refused(Refusal::AlertedMeanwhile)), Some(numbering)) => {
                    let replaced = numbering.catch_up().await.map_err(trouble)?;
                    for object in files.iter_mut().flat_map(|file| &mut file.alerts) {
                        *object = replaced.get(object).map_or(*object, |new| new.object);
                    }
                    for meta in &mut alerts {
                        *meta = replaced.get(&meta.object).unwrap_or(meta).clone();
                    }
                }
                (verdict, _) => break verdict,
            }
        };
        match verdict {
            Ok(_) => {
                for (at, outcome) in positions.into_iter().zip(outcomes) {
                    self.outcomes[at] = Some(outcome);
                }
                self.to_read.clear();
                self.failed.clear();
                self.node.totals.lock().add(totals);
                Ok(())
            }
            // The next lease of those finds out whether the ledger now has their version.
            Err(CommitError::Refused(Refusal::FilesChanged(refused))) if !refused.is_empty() => {
                if self.watcher.version() < self.node.catalog.latest().list_fence() {
                    self.node.rules.ask_hunts_to_wait(self.started.elapsed()).await.map_err(trouble)?;
                }
                let refused = HashSet::<FileId>::from_iter(refused);
                self.to_read.retain(|admitted| !refused.contains(&admitted.item.file.id));
                self.failed.retain(|(_, failed)| !refused.contains(&failed.file.id));
                Ok(())
            }
            Err(CommitError::Refused(Refusal::UnknownSource(_) | Refusal::Fenced(_))) => Err(Outcome::Again),
            Err(error) => Err(trouble(error)),
        }
    }

    fn give_up(&mut self, admitted: Admitted, fault: Fault) {
        let is_missing = matches!(fault, Fault::Store(ReadError::Missing));
        let verdict = judge(fault, admitted.leased.troubles);
        self.set_aside(admitted, verdict, is_missing);
    }

    fn set_aside(&mut self, admitted: Admitted, verdict: Result<Failure, Outcome>, is_missing: bool) {
        let task = &admitted.leased.task;
        // Another file under its key does not bring it back. A source that has taken that over would erase this one.
        let gone = is_missing || admitted.replaces.as_ref().is_some_and(|it| it.facts.gone);
        let is_reindexed = matches!(task.reason, Reason::Reindex { .. });
        match verdict {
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
                if let (Failure::Content(_), Some(folder)) = (&failure, &admitted.folder) {
                    self.damaged.push((
                        admitted.position,
                        folder.root.join(file),
                        (*admitted.item.file).clone(),
                    ));
                }
                let outcome = failure.into_outcome(&admitted.item.source.settings.read);
                self.failed.push((admitted.position, failed(&admitted, outcome)));
            }
            Err(outcome) => self.outcomes[admitted.position] = Some(outcome),
        }
    }
}

/// The file may become a version that was skipped.
async fn compare_next_version(context: &Context<'_>, file: &mut Admitted) -> Result<Identity, ReadError> {
    let verdict = match identity::compare(context, &file.subject(context.node)).await {
        // The versions before it still have their turns, and all that are refused become gaps at once.
        Err(error @ (ReadError::Denied(_) | ReadError::Archived)) if file.is_skipped_version() => {
            return match skipped_versions::go_back(context, file, false, None).await? {
                true => identity::compare(context, &file.subject(context.node)).await,
                false => Err(error),
            };
        }
        verdict => verdict?,
    };
    let continues_own = matches!(&verdict, Identity::Index(plan) if plan.continues_own);
    // Of any other object, the read tells whether its bucket keeps versions.
    let is_never_fetched = file.item.file.version.size == 0 || matches!(verdict, Identity::Copy(..));
    let may_have_versions = file.is_skipped_version()
        || is_never_fetched
        || file.replaces.as_ref().is_some_and(|it| it.file.version.id.is_some());
    match may_have_versions && skipped_versions::go_back(context, file, continues_own, None).await? {
        true => identity::compare(context, &file.subject(context.node)).await,
        false => Ok(verdict),
    }
}

/// Gives each file the past that it is to be judged by.
async fn recall(
    node: &Node,
    ledger: &Ledger,
    watcher: &Watcher,
    mut files: Vec<&mut Admitted>,
) -> Result<(), Outcome> {
    let recall_one = |file: &&mut Admitted| {
        let Admitted { item, plan, .. } = &**file;
        let state = ledger.snapshot().source(item.source.id);
        // An order that could not be carried out is still owed. Rules that read only this source have not met the lines
        // of another.
        let is_due = |entry: &FileEntry| {
            item.is_redone
                || entry.facts.kept.is_some()
                || entry.file.source != item.source.id
                || state.is_some_and(|it| it.must_reindex(entry))
        };
        let (mut past, mut lineage) = plan.past(item.reading, is_due);
        // One that expired unread could have had any of its lines.
        let unread = file.replaces.iter().filter(|it| !it.knows_a_text());
        // A mark says exactly which lines are new, whatever their dates.
        let unmarked = plan.continued().filter(|it| it.facts.stream.is_none());
        let has_expired = unread.chain(unmarked).any(|it| it.outcome == FileOutcome::Expired);
        past.expired_before = state.filter(|_| has_expired).map(|it| it.retained_from);
        (past.historical_bytes, past.unfounded) = (file.historical_bytes, file.unfounded.clone());
        if let Some(cuts) = &file.old_cuts {
            past.old_cuts = cuts.clone();
            (past.review, past.cut, lineage.is_reframed) = (Review::Live, None, true);
        }
        let earlier = plan.sources().chain(file.replaces.iter().filter(|_| item.is_redone));
        past.lists_version = earlier.map(|entry| entry.facts.listed.version).min();
        let is_judged_again = item.runs_rules && (past.review != Review::None || past.expired.is_some());
        if !is_judged_again && !watching::needs_recorded(watcher, &past) {
            lineage.batches.clear();
        }
        (past, lineage)
    };
    let (pasts, lineages): (Vec<_>, Vec<_>) = files.iter().map(recall_one).unzip();
    let recorded = node.rules.recorded(&lineages, former_names).await.map_err(trouble)?;
    for ((file, mut past), recorded) in files.iter_mut().zip(pasts).zip(recorded) {
        past.recorded = recorded;
        let first_key = past.origin.as_ref().map_or(&file.item.file.key, |(key, _)| key);
        past.log = log_name_for_ids(&node.catalog, &file.item.source, first_key);
        let generation = past.origin.as_ref().map_or(past.generation, |(_, generation)| *generation);
        past.undated_origin = origin_after_restore(ledger.snapshot(), first_key, generation);
        past.recorded.is_incomplete |= file.plan.sources().any(FileEntry::may_have_unlisted_alerts);
        if past.review == Review::Historical && past.recorded.may_lack_any() {
            let (snapshot, settings) = (ledger.snapshot(), file.item.reading.settings);
            let judged = || file.plan.sources().filter(|it| it.facts.reading != Reading::default());
            past.has_new_settings = judged().any(|it| it.facts.reading.settings != settings);
            let oldest = judged().map(|it| it.facts.reading.version).min();
            past.older_reading = oldest.filter(|it| *it < file.item.reading.version);
            let outdated = judged().filter(|it| it.facts.read_as_of < RuleBook::version_in(snapshot));
            if let Some(landed) = outdated.map(|it| it.file.version.modified).min() {
                past.changed_rules = node.rules.saved_since(snapshot, landed).await.map_err(trouble)?;
            }
        }
        Arc::make_mut(&mut file.item).past = Arc::new(past);
    }
    Ok(())
}

/// A mapped log gains lines under one version. They are news, and must not be taken for lines that are indexed again.
fn has_gone_on_unseen(file: &Admitted, result: &FileResult) -> bool {
    let digests = file.replaces.as_ref().and_then(|entry| entry.facts.digest).zip(result.digest);
    file.item.is_redone
        && matches!(file.origin, Origin::Directory(_))
        && digests.is_some_and(|(old, new)| old != new)
}

/// True if reading the file has shown that it must be read in another way.
async fn note_misjudgement(
    context: &Context<'_>,
    admitted: &mut Admitted,
    FileResult { read, mark, findings, .. }: &FileResult,
) -> Result<bool, Outcome> {
    let (Ok(summary), past) = (read, admitted.item.past.clone()) else { return Ok(false) };
    // A line that was saved when half written must stay, though its writer has still not finished it.
    if admitted.item.is_open
        && summary.is_unfinished
        && mark.bytes < past.old_bytes
        && past.old_bytes < u64::MAX
    {
        Arc::make_mut(&mut admitted.item).is_open = false;
        return Ok(true);
    }
    if admitted.unfounded.is_empty() {
        let Admitted { plan, item, .. } = &*admitted;
        let ceded = identity::ceded_to_other_parts(context, plan, item.reading, &findings.claimants);
        admitted.unfounded = past.recorded.unfounded(findings.claims.clone(), &ceded.await.map_err(trouble)?);
        if !admitted.unfounded.is_empty() {
            return Ok(true);
        }
    }
    let is_recut = admitted.item.runs_rules && past.cut.is_some_and(|cut| !findings.was_cut_as(cut));
    if is_recut {
        admitted.old_cuts = Some(recut::old_cuts(context.tools, admitted).await);
    }
    Ok(is_recut)
}

/// Whether the fault is the file's to bear, or else what to tell the dispatcher.
fn judge(fault: Fault, troubles: u8) -> Result<Failure, Outcome> {
    match fault {
        Fault::Content(cause) => Ok(Failure::Content(cause)),
        Fault::Store(ReadError::Missing | ReadError::Changed) => Err(Outcome::Stale),
        Fault::Store(ReadError::Archived) => {
            Ok(Failure::Unreadable("archived: restore it to have it indexed".into()))
        }
        Fault::Store(error @ ReadError::Denied(_)) if troubles >= TROUBLES_UNTIL_FAILED => {
            Ok(Failure::Unreadable(error.to_string()))
        }
        Fault::Store(error) => Err(trouble(error)),
    }
}

/// An append blob's old version is read from any longer blob with its creation time. So when it is indexed again, only the
/// bytes show whether they are the ones whose lines they are about to replace.
fn was_made_anew(Admitted { item, origin, replaces, .. }: &Admitted, result: &FileResult) -> bool {
    let is_in_doubt = item.is_redone && origin.is_current() && item.file.version.etag.is_of_append_blob();
    let Some(entry) = replaces.as_ref().filter(|_| is_in_doubt && result.read.is_ok()) else { return false };
    match entry.facts.digest {
        Some(digest) => result.digest != Some(digest),
        None => entry.facts.stream.as_ref().is_some_and(|stream| stream.mark != result.mark),
    }
}
