//! One lease from start to commit.

mod amend;
mod compare;
mod failures;
mod publish;
mod published;
mod recall;
mod suspects;
mod tails;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use spoor_catalog::{Amend, Amendment, Kept, Original, PublishedFile, Snapshot};
use spoor_lists::Watcher;
use spoor_model::{FileRef, Seq, SourceId};
use spoor_net::NodeAddress;
use spoor_rules::RuleSet;
use tokio::time::Instant;

use self::amend::is_outdated;
use self::recall::recall;
use crate::failure::facts_under;
use crate::node::Node;
use crate::pipeline::admit::{Admitted, admit, trouble};
use crate::pipeline::fetch::tools::Tools;
use crate::pipeline::index::crew::{ReadResults, Stripe};
use crate::pipeline::index::reading::{FileToRead, Reading, Uploaded};
use crate::pipeline::index::stripes;
use crate::pipeline::prepare::from_old_version::use_old_versions;
use crate::pipeline::prepare::{from_copy, older_files, unchanged};
use crate::pipeline::threads::turns::Turn;
use crate::protocol::LeasedFile;
use crate::task::Outcome;

pub(super) struct Job {
    node: Arc<Node>,
    tools: Tools,
    /// The commit whose settings and rules it reads with.
    as_of: Option<Seq>,
    rules_version: Option<Seq>,
    /// The watched lists, as of that commit or later.
    watcher: Arc<Watcher>,
    started: Instant,
    /// Given up once the threads are done, so that the next job starts while this one commits.
    turn: Option<Turn>,
    /// The nodes that may share its only file.
    partners: Vec<NodeAddress>,
    /// By position in the lease. `None` while a file is undecided.
    outcomes: Vec<Option<Outcome>>,
    to_read: Vec<Admitted>,
    may_read_tails: bool,
    /// The files whose tails turned out not to be enough, with their positions.
    to_read_whole: Vec<(usize, LeasedFile)>,
    /// To be published with no lines, as failed or as duplicates, with their positions.
    failed: Vec<(usize, PublishedFile)>,
    /// The local files that failed for their content, with their positions and paths.
    damaged: Vec<(usize, PathBuf, FileRef)>,
    /// For files whose lines stay as they are, with their positions and outcomes.
    amendments: BTreeMap<SourceId, Vec<(usize, Amendment, Outcome)>>,
}

impl Job {
    /// One outcome for each file.
    pub async fn run(
        node: Arc<Node>,
        tools: Tools,
        files: Vec<LeasedFile>,
        partners: Vec<NodeAddress>,
        turn: Option<Turn>,
    ) -> Vec<Outcome> {
        let mut job = Self { partners, turn, ..Self::new(node.clone(), tools.clone()) };
        let mut outcomes = job.attempt(files).await;
        let (positions, files): (Vec<_>, Vec<_>) = std::mem::take(&mut job.to_read_whole).into_iter().unzip();
        drop(job);
        if !files.is_empty() {
            let whole =
                Box::pin(Self { may_read_tails: false, ..Self::new(node, tools) }.attempt(files)).await;
            positions.into_iter().zip(whole).for_each(|(position, outcome)| outcomes[position] = outcome);
        }
        outcomes
    }

    fn new(node: Arc<Node>, tools: Tools) -> Self {
        let (partners, outcomes, to_read, to_read_whole, failed, damaged, amendments) = Default::default();
        Self {
            node,
            tools,
            as_of: None,
            watcher: Arc::default(),
            started: Instant::now(),
            turn: None,
            partners,
            rules_version: None,
            outcomes,
            to_read,
            may_read_tails: true,
            to_read_whole,
            failed,
            damaged,
            amendments,
        }
    }

    async fn attempt(&mut self, files: Vec<LeasedFile>) -> Vec<Outcome> {
        self.outcomes = vec![None; files.len()];
        let (worked, amended) = (self.work(files).await, self.commit_amendments().await);
        let rest = worked.and(amended).err().unwrap_or(Outcome::Again);
        if let Outcome::Trouble(cause) = &rest {
            tracing::warn!(cause, "a batch of files was put back");
        }
        self.outcomes.drain(..).map(|outcome| outcome.unwrap_or_else(|| rest.clone())).collect()
    }

    /// An error is the outcome of every file that is still undecided.
    async fn work(&mut self, files: Vec<LeasedFile>) -> Result<(), Outcome> {
        // Confirmed after the files were seen, so it has every rule that was saved before they landed.
        let ledger = self.node.catalog.confirmed_ledger().await.map_err(trouble)?;
        self.as_of = Some(ledger.snapshot().seq());
        let mut rules = self.load_rules(ledger.snapshot()).await?;
        for (position, admitted) in admit(&self.node, &ledger, files).await.into_iter().enumerate() {
            match admitted {
                Ok(admitted) if admitted.item.is_leaving => {
                    let kept =
                        Kept { cause: "it is no longer one of this source's files".into(), may_pass: false };
                    let is_outdated = is_outdated(&admitted, true);
                    self.amend(&admitted, Amend::Keep { kept, gone: false, is_outdated }, Outcome::Done);
                }
                Ok(admitted) => self.to_read.push(admitted),
                Err(outcome) => self.outcomes[position] = Some(outcome),
            }
        }
        // A log that grows is read as it is by now, and its last lines may have landed after another rule was saved.
        let grows = |it: &Admitted| it.folder.is_some() || it.item.file.version.etag.is_of_append_blob();
        if self.to_read.iter().any(|it| grows(it) && it.item.file.version != it.leased.task.version) {
            let snapshot = self.node.catalog.confirmed().await.map_err(trouble)?;
            rules = self.load_rules(&snapshot).await?;
        }
        self.compare_gaps(&ledger).await?;
        from_copy::use_copies(&self.node, &ledger, &mut self.to_read).await?;
        use_old_versions(&mut self.to_read).await.map_err(trouble)?;
        let is_lost = |it: &mut Admitted| it.is_displaced() && it.origin.is_current();
        for admitted in Vec::from_iter(self.to_read.extract_if(.., is_lost)) {
            let kept = Kept { cause: "replaced".into(), may_pass: false };
            let is_outdated = is_outdated(&admitted, false);
            self.amend(&admitted, Amend::Keep { kept, gone: true, is_outdated }, Outcome::Done);
        }
        self.pass_over_repeats(|file| file.folder.is_none()).await?;
        self.try_suspects(ledger.snapshot()).await?;
        if self.may_read_tails {
            self.choose_tails(ledger.snapshot());
        }
        let originals = self.compare(&ledger).await?;
        // A log without times may say the same in its next generation, which only the comparison tells.
        self.pass_over_repeats(|file| file.folder.is_some() && file.plan.only_continues_own()).await?;
        for admitted in unchanged::take(&self.node, &ledger, (&self.tools, &rules), &mut self.to_read).await?
        {
            let (reading, as_of) =
                (facts_under(&admitted.item.source.settings.read).reading, ledger.snapshot().seq());
            self.amend(&admitted, Amend::ReadsAlike { reading, as_of }, Outcome::Done);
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
                    self.give_up_tails(|_| true);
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

    async fn load_rules(&mut self, snapshot: &Snapshot) -> Result<RuleSet, Outcome> {
        let (version, rules) = self.node.rules.with_version(snapshot).await.map_err(trouble)?;
        self.watcher = self.node.rules.lists().watcher(snapshot).await.map_err(trouble)?;
        self.rules_version = version;
        Ok(rules)
    }

    /// `None` if a thread hung or panicked, and no file is known to be the cause.
    async fn read(&mut self, rules: RuleSet) -> Result<Option<(ReadResults, Uploaded)>, Outcome> {
        if self.to_read.is_empty() {
            return Ok(Some(Default::default()));
        }
        let (node, tools) = (&*self.node, &self.tools);
        let reading = Reading {
            files: self.to_read.iter().map(FileToRead::of).collect(),
            rules,
            watcher: self.watcher.clone(),
            stripe: Stripe::WHOLE,
        };
        // Only the first reading is shared. Whatever goes wrong with it, one node alone then finds out.
        let partners = std::mem::take(&mut self.partners);
        if let ([file], Some(as_of), false) = (&self.to_read[..], self.as_of, partners.is_empty())
            && let Some(request) =
                stripes::Request::of(file, as_of, (self.rules_version, self.watcher.version()))
            && let Some(output) = request.read_with(&partners, node, tools, &reading, self.turn.take()).await
        {
            return Ok(Some(output));
        }
        reading.run(node, tools, self.turn.take()).await
    }
}
