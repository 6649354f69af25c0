//! Compares what the store has with what the ledger has.

pub(super) mod first_looks;
mod growing_blobs;
pub(super) mod losses;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Bound;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use spoor_alerts::RuleBook;
use spoor_catalog::{
    Amend, Amendment, Command, CommitError, FileEntry, FileFacts, FileFailure, FileOutcome, Ledger,
    PublishedFile, Register, RestorationStep, SEVENTH,
};
use spoor_model::{FileId, FileRef, FileVersion, Seq, Source, SourceId, Tag, Timestamp, VersionId};
use spoor_store::{Abilities, ReadError, Reader, is_addressable, object_path};
use tokio::time::{Instant, timeout};

use self::first_looks::{EarlyLooks, Looked};
use super::absences::Absences;
use super::baseline::{Baseline, note_skipped_logs};
use super::census::Census;
use super::given_up::twins_of;
use super::history_end;
use super::lister::Lister;
use super::mapped::MappedLogs;
use super::migration::migrate;
use super::overflow_store::Run;
use super::page::{ListedFile, Page, fingerprint, uploaded_by};
use super::ranges::{Ranges, Scan};
use super::remote::{Order, duty, order};
use super::removal::can_have_been_removed;
use super::review::{Review, must_be_read_on_return};
use super::saved_ranges;
use super::series::{Outlook, Series};
use super::stalls::Stalls;
use super::unread_versions::{Findings, Look};
use super::waiting;
use crate::divisions::Takers;
use crate::failure::{
    Need, crashed_under_other_rules, failed_before, keeps_failing, need, reading_of, was_unreadable,
};
use crate::node::{Node, Place};
use crate::patience::{Patience, SILENT};
use crate::pipeline::{Known, has_drafts_name, may_be_mapped};
use crate::task::{Reason, Task};
use crate::versions::kept::KeptVersions;
use crate::views::Views;
use crate::witness::others_are_served;

pub(super) const REQUESTS_AT_ONCE: usize = 32;
const AMENDMENTS_PER_COMMIT: usize = 1_000;
/// Of a page's archived or denied files, this many are tried; all only if one of those can be read.
/// That ends a denial of the whole bucket sooner than `recheck`, which tries each in turn.
const UNREADABLE_SAMPLE: usize = 32;
/// A file whose reads hang must not keep its source from being listed.
const HEAD_PATIENCE: Duration = Duration::from_secs(5);
const CLOCK_PATIENCE: Duration = Duration::from_secs(5);
const OUTER_PATIENCE: Duration = Duration::from_secs(2);

pub(super) struct Reconciler {
    node: Arc<Node>,
    source: Arc<Source>,
    lister: Lister,
    reader: Reader,
    baseline: Baseline,
    /// Without one, nothing says that an object which is dated past the retention is new.
    has_baseline: bool,
    /// An earlier discoverer has marked the [end of history](history_end).
    has_only_new_files: bool,
    /// What marks it, while that is needed and not under way.
    end_of_history: Mutex<Option<Command>>,
    /// What the [census](super::census) knows this discoverer by, if one is needed.
    census_taker: Option<u64>,
    /// As [`saved_ranges::terms`] gives them.
    pub terms: Option<u64>,
    /// An entry has a version's ID, which may be before a listing has stored that its bucket keeps them.
    has_seen_ids: AtomicBool,
    absences: Mutex<Absences>,
    /// When that was last asked. All slow requests share the answer, or a slow store would get many more.
    others_served: tokio::sync::Mutex<Option<(Instant, bool)>>,
    mapped: Arc<MappedLogs>,
    blob_looks: growing_blobs::Looks,
    views: Arc<Views>,
    /// The fingerprints of the files that were last hidden under each key.
    hidden: Mutex<HashMap<String, Vec<u64>>>,
    /// The expired entries of excluded files that have had their turn to be brought back, with the commit before it.
    tried: Mutex<HashMap<FileId, Seq>>,
    /// One file may have waited under several names, and only the ledger tells that it has its gap already.
    recording: tokio::sync::Mutex<()>,
    /// Every wait goes through this, but for listings, which the lister watches.
    stalls: Stalls,
}

pub(super) struct Missing {
    pub tasks: Vec<Task>,
    /// The ledger held every commit that had been acknowledged by then.
    pub as_of: Instant,
}

pub(super) struct Scanned {
    pub missing: Missing,
    /// Those that cannot be read, since another node has a later file of their key.
    pub hidden: Vec<Task>,
    pub versions: Findings,
    /// The oldest date of the local files that were listed and went before they were opened, perhaps to another name.
    pub missed_since: Option<Timestamp>,
    pub fingerprints: Vec<u64>,
    pub skipped: u64,
    /// The age of the oldest draft that will be read if it lasts.
    pub oldest_draft: Option<Duration>,
    pub drafts: Vec<String>,
    pub merged_with_ledger: bool,
    pub rest_after: Option<String>,
    pub newest: Option<Timestamp>,
    pub grows_at_end: bool,
    pub series: Option<Series>,
    pub outlook: Outlook,
}

type Pair = (ListedFile, Option<FileEntry>);

fn text(error: impl ToString) -> String {
    error.to_string()
}

/// Takes a file that waited, and its key's entry. A later version there may lack its lines.
fn is_done(task: &Task, FileEntry { file, facts, .. }: &FileEntry) -> bool {
    !facts.unfinished && file.version.same_content(&task.version)
}

impl Reconciler {
    pub async fn new(
        node: Arc<Node>,
        source: Arc<Source>,
        stalls: Stalls,
        has_failed_for: Duration,
    ) -> Result<Self, String> {
        let terms = saved_ranges::terms(&node.catalog.latest(), &source);
        let (snapshot, lister) = (node.catalog.latest(), Lister::of(&node, &source)?);
        let reader = node.reader(Place::of(&source)).map_err(text)?;
        stalls.watch(migrate(&node, &source)).await.map_err(text)?;
        let patience = node.config.absence_patience;
        let baseline = stalls
            .watch(Baseline::load(&node, &node.catalog.latest(), &source, has_failed_for > patience))
            .await?;
        note_skipped_logs(&node, &source, &lister, &stalls).await?;
        // A list of the old files tells as much.
        let goes_by_dates = !matches!(baseline, Baseline::Listed(_));
        let has_only_new_files = goes_by_dates && history_end::is_marked(&snapshot, &source);
        let mark = (goes_by_dates && !has_only_new_files).then(|| history_end::mark(&snapshot, &source));
        Ok(Self {
            has_baseline: snapshot.register(&super::baseline::register_name(&source.name)).is_some(),
            has_only_new_files,
            census_taker: mark.is_some().then(|| node.environment.random()),
            end_of_history: Mutex::new(mark),
            views: node.views(&source.url),
            blob_looks: Default::default(),
            hidden: Default::default(),
            tried: Default::default(),
            recording: Default::default(),
            mapped: Arc::new(MappedLogs::new(source.url.clone().into())),
            node,
            source,
            lister,
            reader,
            baseline,
            terms,
            has_seen_ids: false.into(),
            absences: Mutex::new(Absences::new(patience)),
            others_served: Default::default(),
            stalls,
        })
    }

    pub fn page_files(&self) -> usize {
        self.lister.page_files()
    }

    /// Those that an earlier discoverer saved, if there are any.
    pub async fn ranges(&self) -> Result<Ranges, String> {
        let loaded = self.stalls.watch(saved_ranges::load(&self.node, self.source.id, self.terms)).await?;
        let Some((saved, saved_at)) = loaded else {
            return Ok(Ranges::new(self.page_files(), Instant::now()));
        };
        // Their ages go by the store's clock, which any listing tells.
        self.lister.page("", Some(""), Instant::now()).await?;
        let store_time = self.node.time_at(Place::of(&self.source)).to;
        let saved = if saved_at <= store_time { saved } else { saved.unlisted() };
        Ok(Ranges::restored(self.page_files(), saved, store_time.since(saved_at), Instant::now()))
    }

    pub fn awaits_end_of_history(&self) -> bool {
        self.end_of_history.lock().is_some()
    }

    pub async fn mark_end_of_history(self: Arc<Self>) {
        let Some(mark) = self.end_of_history.lock().take() else { return };
        if self.commit(mark.clone()).await.is_err() {
            *self.end_of_history.lock() = Some(mark);
        }
    }

    /// An excluded file that has changed keeps its entry, so only this keeps listings from offering it again.
    pub fn note_done(&self, task: &Task) {
        if let Some(id) = task.rechecks.filter(|_| self.lister.excludes(&task.key)) {
            self.tried.lock().insert(id, task.found_by);
        }
    }

    pub fn is_stalled(&self) -> bool {
        self.lister.is_stalled()
    }

    pub async fn scan(&self, scan: &Scan) -> Result<Scanned, String> {
        let review = self.review();
        if scan.seen.is_none() {
            self.views.ask_all_again();
        }
        let began = Instant::now();
        let page = self.lister.page(&scan.after, scan.through.as_deref(), scan.due).await?;
        if let Some(other) = &page.better_seen_by {
            self.give_way(self.views.complaint(other))?;
        }
        let is_unseen = |file: &&ListedFile| {
            scan.last_listing.as_ref().is_none_or(|last| last.binary_search(&file.fingerprint()).is_err())
        };
        let early = self.look_early(page.files.iter().filter(is_unseen).collect()).await;
        let mut fingerprints: Vec<u64> = page.files.iter().map(ListedFile::fingerprint).collect();
        fingerprints.sort_unstable();
        let newest = page.files.iter().map(|file| file.version.modified).max();
        let grows_at_end = page.files.last().map(|file| file.version.modified) == newest;
        let keys = page.files.iter().map(|file| file.key.as_str());
        let store_time = self.node.time_at(Place::of(&self.source)).to;
        let series = Series::of(keys, store_time, Instant::now());
        let ends = page.files.first().zip(page.rest_after.as_ref());
        let outlook =
            ends.and_then(|(first, last)| Outlook::of(&first.key, last, store_time)).unwrap_or_default();
        // Where files were only added, looking those up is enough.
        let seen = scan
            .seen
            .as_ref()
            .filter(|seen| seen.iter().all(|print| fingerprints.binary_search(print).is_ok()));
        let through = page.rest_after.as_deref().or(scan.through.as_deref());
        let unlisted = match scan.only_new_files {
            true => BTreeSet::new(),
            false => self.not_in_census(&page.files, Some((&page, (&scan.after, through)))).await?,
        };
        let has_landed = |file: &ListedFile| scan.only_new_files || unlisted.contains(&file.key);
        let mut files = page.files;
        let duplicates = self.duplicates_to_check(&files).await?;
        let filled = self.filled_further(&files).await?;
        files.retain(|file| seen.is_none_or(|seen| seen.binary_search(&file.fingerprint()).is_err()));
        let as_of = Instant::now();
        let pairs = match seen {
            Some(_) if files.is_empty() => Vec::new(),
            Some(_) => self.look_up(&self.ledger().await?, files).await?,
            None => {
                let keys = (Bound::Excluded(&*scan.after), through.map_or(Bound::Unbounded, Bound::Included));
                self.merge(files, keys, review).await?
            }
        };
        let (blocked, mut pairs): (_, Vec<_>) =
            pairs.into_iter().partition(|(file, _)| file.obstacle.is_some());
        self.record_obstacles(blocked).await?;
        self.record_too_old(&pairs, has_landed).await?;
        // Trying those may take long, and is left to the duty of rechecking.
        pairs.retain(|(file, entry)| !entry.as_ref().is_some_and(|it| keeps_failing(it, &file.version)));
        self.look_at_growing_blobs(&mut pairs, began).await;
        let Looked { mut tasks, missed } =
            self.tasks(pairs, has_landed, scan.last_listing.as_deref(), &early).await;
        let unfound = BTreeSet::from_iter(missed.iter().map(|it| fingerprint(&it.key, &it.version)));
        fingerprints.retain(|it| !unfound.contains(it));
        tasks.extend(duplicates.into_iter().chain(filled));
        let mut versions = match seen {
            Some(_) => Findings::default(),
            None => self.look_at_versions(scan, through, &tasks).await,
        };
        tasks.append(&mut versions.tasks);
        Ok(Scanned {
            missing: Missing { tasks, as_of },
            hidden: self.newly_hidden(page.hidden).await?,
            versions,
            missed_since: missed.iter().map(|it| it.waits_from).min(),
            merged_with_ledger: seen.is_none(),
            fingerprints,
            skipped: page.skipped.len() as u64,
            oldest_draft: page.young_drafts.iter().map(|(_, age)| *age).max(),
            drafts: page.drafts,
            rest_after: page.rest_after,
            newest,
            grows_at_end,
            series,
            outlook,
        })
    }

    /// Until a bucket is known to keep versions, it is asked only where files land, and a failure counts for nothing.
    async fn look_at_versions(&self, scan: &Scan, through: Option<&str>, found: &[Task]) -> Findings {
        let Some(kept) = KeptVersions::of(&self.node, &self.source) else { return Findings::default() };
        let is_on = kept.is_on() || self.has_seen_ids.load(Relaxed);
        // Reading an overwrite tells as much, and the next may take its place while this waits for an answer.
        let is_about_to_show = scan.seen.is_some() && found.iter().any(|it| it.overwrites);
        if !is_on && (is_about_to_show || (through.is_some() && scan.last_listing.is_none())) {
            return Findings::default();
        }
        let look = Look { node: &self.node, kept, is_on, lister: &self.lister, logs: &self.reader, through };
        let found = look.after(scan.versions_after.as_ref().unwrap_or(&scan.after)).await;
        if is_on || found.failure.is_none() {
            found
        } else {
            Findings { stopped_at: None, failure: None, ..found }
        }
    }

    /// The keys of the files that are dated before their source, and that its first listing lacked. If they are a page's,
    /// this may be that listing, and is recorded.
    async fn not_in_census(
        &self,
        files: &[ListedFile],
        page: Option<(&Page, (&str, Option<&str>))>,
    ) -> Result<BTreeSet<String>, String> {
        let is_old = |file: &&ListedFile| self.baseline.is_dated_before(file);
        let is_of_use = page.is_some() || files.iter().any(|it| is_old(&it));
        let Some(taker) = self.census_taker.filter(|_| is_of_use) else { return Ok(BTreeSet::new()) };
        let (ledger, mut keys) = (self.ledger().await?, BTreeSet::new());
        let mut own = Census::of(&ledger, self.source.id, &self.stalls);
        if let Some((page, range)) = page
            && let Some(addition) = own.extend(page, range, taker).await?
        {
            self.stalls.watch(self.node.catalog.commit(addition)).await.map_err(text)?;
        }
        for mut census in [own].into_iter().chain(Census::of_parent(&ledger, &self.source, &self.stalls)) {
            for file in files {
                if is_old(&file) && census.lacks(file).await? {
                    keys.insert(file.key.clone());
                }
            }
        }
        Ok(keys)
    }

    /// Only a node that has a file can follow it through rotations. This one goes on if no other takes the source.
    fn give_way(&self, cause: String) -> Result<(), String> {
        let (catalog, duty) = (&self.node.catalog, duty(self.source.id));
        self.stalls.decline(&duty, &cause);
        let is_known = catalog.declined().iter().any(|it| it.duty == duty && it.node == catalog.me().address);
        if is_known && catalog.owns(&duty) { Ok(()) } else { Err(cause) }
    }

    /// A link or copy must take over the lines of an original that has lost them, though it has not changed itself.
    async fn duplicates_to_check(&self, files: &[ListedFile]) -> Result<Vec<Task>, String> {
        let (source, snapshot) = (self.source.id, self.node.catalog.latest());
        let has_any = snapshot.source(source).is_some_and(|state| state.totals.files_duplicate > 0);
        let Some((first, last)) = files.first().zip(files.last()).filter(|_| has_any) else {
            return Ok(Vec::new());
        };
        let check = |entry: FileEntry| async move {
            let listed = files.binary_search_by(|file| file.key.cmp(&entry.file.key)).map(|at| &files[at]);
            let listed = listed.ok().filter(|file| file.version.same_content(&entry.file.version));
            let (file, original) = listed.zip(entry.facts.duplicate_of)?;
            let now = self.file(&original.key).await.ok().flatten();
            // An earlier release could take a log for a link to itself.
            let has_changed =
                now.is_none_or(|now| now.version.etag != original.etag) || original.key == file.key;
            let rechecks = Some(entry.file.id);
            has_changed.then(|| Task { rechecks, ..Task::of(entry.file, self.baseline.reason_for(file)) })
        };
        let keys = (Bound::Included(&*first.key), Bound::Included(&*last.key));
        let (mut duplicates, mut tasks) = (self.ledger().await?.duplicate_files(source, keys), Vec::new());
        while let Some(entry) = self.stalls.watch(duplicates.try_next()).await.map_err(text)? {
            tasks.extend(check(entry).await);
        }
        Ok(tasks)
    }

    /// The logs that have new lines though their version is the ledger's.
    async fn filled_further(&self, files: &[ListedFile]) -> Result<Vec<Task>, String> {
        let now = self.node.time_at(Place::of(&self.source)).from;
        let is_watched = |file: &&ListedFile| self.is_local() && may_be_mapped(&file.key, &file.version, now);
        let (mut files, mapped) =
            (Vec::from_iter(files.iter().filter(is_watched).cloned()), self.mapped.clone());
        if !files.is_empty() {
            let now = Instant::now();
            let sift =
                move || Vec::from_iter(files.into_iter().filter(|it| mapped.may_have_changed(it, now)));
            files = self.stalls.watch(tokio::task::spawn_blocking(sift)).await.map_err(text)?;
        }
        if files.is_empty() {
            return Ok(Vec::new());
        }
        self.with_other_digests(self.look_up(&self.ledger().await?, files).await?).await
    }

    /// Those that have their entries' versions, and other bytes.
    async fn with_other_digests(&self, pairs: Vec<Pair>) -> Result<Vec<Task>, String> {
        let mapped = self.mapped.clone();
        let known =
            pairs.iter().filter_map(|(file, entry)| Some((file.key.clone(), Known::of(entry.as_ref()?))));
        let known = known.collect();
        let recheck = move |(file, entry): Pair| {
            let entry = entry.filter(|it| it.is_listed() && it.file.version.same_content(&file.version))?;
            let rechecks = Some(entry.file.id);
            let differs = mapped.differs_from(&file, entry.facts.digest?);
            differs.then(|| Task { rechecks, ..Task::of(entry.file, Reason::Fresh) })
        };
        let tasks = tokio::task::spawn_blocking(|| pairs.into_iter().filter_map(recheck).collect());
        Ok(self.look_at(tasks.await.map_err(text)?, known, &EarlyLooks::new()).await.tasks)
    }

    /// The files that waited under an earlier discoverer, and have not been indexed since.
    pub async fn inherited(&self, note: &Register, has_failed_for: Duration) -> Result<Vec<Task>, String> {
        let give_up = has_failed_for > self.node.config.absence_patience;
        let tasks = self.stalls.watch(waiting::read(&self.node, self.source.id, note, give_up)).await?;
        let ledger = &self.ledger().await?;
        let if_waiting = |task: Task| async move {
            let entry = self.stalls.watch(ledger.file(self.source.id, &task.key)).await.map_err(text)?;
            Ok::<_, String>((!entry.is_some_and(|it| is_done(&task, &it))).then_some(task))
        };
        let tasks: Vec<_> =
            stream::iter(tasks).map(if_waiting).buffered(REQUESTS_AT_ONCE).try_collect().await?;
        let tasks = Vec::from_iter(tasks.into_iter().flatten());
        // Their ages go by the store's clock, which any reply tells.
        if let Some(first) = tasks.first() {
            let _ = timeout(CLOCK_PATIENCE, self.file(&first.key)).await;
        }
        Ok(tasks)
    }

    /// The run's files that are still wanted, and have not been indexed since.
    pub async fn not_in_ledger(&self, run: &Run) -> Result<Vec<Task>, String> {
        let (review, mut tasks) = (self.review(), BTreeMap::<_, Vec<_>>::new());
        for file in run.files(&self.node, &self.stalls).await {
            let task = file.into_task(self.source.id, run.extent.as_of);
            if !self.lister.excludes(&task.key) && !review.was_too_old(&task.version) {
                tasks.entry(task.key.clone()).or_default().push(task);
            }
        }
        let keys = (Bound::Excluded(&*run.extent.after), Bound::Included(&*run.extent.through));
        let mut entries = self.ledger().await?.entries(self.source.id, keys);
        while let Some(entry) = self.stalls.watch(entries.try_next()).await.map_err(text)? {
            if let Some(versions) = tasks.get_mut(&*entry.file.key) {
                versions.retain(|task| !is_done(task, &entry));
            }
        }
        Ok(tasks.into_values().flatten().collect())
    }

    /// Those that a listing would have shown, and whose version neither the ledger nor the store has. One `overwrites` if its
    /// key has a later one.
    pub async fn without_entry(&self, tasks: Vec<Task>) -> Result<Vec<Task>, String> {
        let ledger = &self.ledger().await?;
        let check = |task: Task| async move {
            let (told, is_told) = (&task.version, task.version.etag != Tag::Unknown);
            let held = ledger.file(self.source.id, &task.key).await.map_err(text)?.map(|it| it.file.version);
            // A message need not give a size, and under one key the ETag says enough.
            if held.as_ref().is_some_and(|it| !is_told || it.etag == told.etag)
                || self.lister.leaves_out(&task.key).await.map_err(text)?
            {
                return Ok(Vec::new());
            }
            let present = self.current_version(task.key.to_string()).await?.map(|it| it.version);
            let lacks_it = present.as_ref().is_none_or(|now| is_told && now.etag != told.etag);
            Ok(Vec::from_iter(lacks_it.then_some(Task { overwrites: present.is_some(), ..task })))
        };
        stream::iter(tasks)
            .map(|task| self.stalls.watch(check(task)))
            .buffered(REQUESTS_AT_ONCE)
            .try_concat()
            .await
    }

    /// Looks at these keys alone.
    /// Under `new_keys`, a file that the ledger lacks has landed since a listing, whatever its date.
    pub async fn inspect(
        &self,
        keys: Vec<String>,
        mut new_keys: BTreeSet<String>,
    ) -> Result<Missing, String> {
        let as_of = Instant::now();
        let files = stream::iter(keys).map(|key| self.current_version(key)).buffered(REQUESTS_AT_ONCE);
        let files = async {
            let files = Vec::from_iter(files.try_collect::<Vec<_>>().await?.into_iter().flatten());
            Ok((self.look_early(files.iter().collect()).await, files))
        };
        let ((early, files), ledger) = tokio::try_join!(files, self.ledger())?;
        new_keys.extend(self.not_in_census(&files, None).await?);
        let pairs = self.look_up(&ledger, files).await?;
        // One that is indexed in another version stays pending, which keeps those lines and shows in the lag.
        let is_blocked = |(file, entry): &Pair| {
            file.obstacle.is_some()
                && entry.as_ref().is_none_or(|entry| entry.outcome == FileOutcome::Forgotten)
        };
        let (blocked, mut pairs): (_, Vec<_>) = pairs.into_iter().partition(is_blocked);
        self.record_obstacles(blocked).await?;
        self.look_at_growing_blobs(&mut pairs, as_of).await;
        let (new, others) = pairs.into_iter().partition(|(file, _)| new_keys.contains(&file.key));
        let mut tasks = self.tasks(new, |_| true, Some(&[]), &early).await.tasks;
        tasks.extend(self.tasks(others, |_| false, None, &early).await.tasks);
        Ok(Missing { tasks, as_of })
    }

    async fn current_version(&self, key: String) -> Result<Option<ListedFile>, String> {
        let head = tokio::select! {
            biased;
            head = self.file(&key) => head,
            true = self.is_overtaken(&key) => Err(ReadError::Unavailable(SILENT.into())),
        };
        match head {
            // The fault may be this object's own, which must not fail those that are looked at with it.
            Err(error @ ReadError::Unavailable(_)) => {
                self.lister.listed_file(&key).await?.map(Some).ok_or_else(|| text(error))
            }
            // The listing gives its version, and reading it will give the cause.
            Err(ReadError::Denied(_) | ReadError::Archived) => self.lister.listed_file(&key).await,
            Ok(None) => Ok(self.lister.listed_file(&key).await?.map(|mut file| {
                if self.absences.lock().has_lasted(file.fingerprint(), Instant::now()) {
                    file.obstacle
                        .get_or_insert("it is listed, but the store says that it is not there".into());
                }
                file
            })),
            other => other.map_err(text),
        }
    }

    /// Takes as long as a request for the key may, and says whether other files are then served.
    async fn is_overtaken(&self, key: &str) -> bool {
        let began = Instant::now();
        tokio::time::sleep(HEAD_PATIENCE).await;
        let mut last = self.others_served.lock().await;
        match *last {
            Some((asked, are_served)) if asked > began => are_served,
            _ => {
                let asked = Instant::now();
                last.insert((
                    asked,
                    Box::pin(others_are_served(&self.node, &self.reader, self.source.id, key)).await,
                ))
                .1
            }
        }
    }

    async fn file(&self, key: &str) -> Result<Option<ListedFile>, ReadError> {
        self.stalls.watch(self.lister.file(key)).await
    }

    async fn ledger(&self) -> Result<Ledger, String> {
        self.stalls.watch(self.node.catalog.confirmed_ledger()).await.map_err(text)
    }

    async fn look_up(&self, ledger: &Ledger, files: Vec<ListedFile>) -> Result<Vec<Pair>, String> {
        let pair = |file: ListedFile| async move {
            let entry = self.stalls.watch(ledger.file(self.source.id, &file.key)).await;
            entry.map(|entry| (file, entry)).map_err(text)
        };
        stream::iter(files).map(pair).buffered(REQUESTS_AT_ONCE).try_collect().await
    }

    fn is_local(&self) -> bool {
        Abilities::of(&self.source.url).is_file_system
    }

    fn review(&self) -> Review {
        let snapshot = self.node.catalog.latest();
        Review {
            retained_from: snapshot.source(self.source.id).map_or(Timestamp::MIN, |state| state.expired_by()),
            dates_hold: !self.is_local(),
            listed_after: snapshot.seq(),
        }
    }

    /// Walks the ledger beside the sorted listing, holding no more than the page, and brings its entries up to date.
    async fn merge(
        &self,
        files: Vec<ListedFile>,
        keys: (Bound<&str>, Bound<&str>),
        review: Review,
    ) -> Result<Vec<Pair>, String> {
        let ledger = self.ledger().await?;
        let takers = Takers::of(&self.node, ledger.snapshot(), &self.source)?;
        let mut entries = ledger.entries(self.source.id, keys);
        let (mut given_up, mut excluded) = (Vec::new(), Vec::new());
        let state = ledger.snapshot().source(self.source.id);
        if state.is_none_or(|it| it.restoration_step() != Some(RestorationStep::Reading)) {
            *self.tried.lock() = HashMap::new();
        }
        let mut pairs: Vec<Pair> = files.into_iter().map(|file| (file, None)).collect();
        let (mut at, mut amendments) = (0, Vec::new());
        while let Some(entry) = self.stalls.watch(entries.try_next()).await.map_err(text)? {
            self.has_seen_ids.fetch_or(entry.file.version.id.is_some(), Relaxed);
            if takers.await_handover_of(entry.name()) {
                continue;
            }
            let key = &entry.file.key;
            at += pairs[at..].iter().take_while(|(file, _)| file.key < *key).count();
            let in_denied_folder = pairs[..at]
                .last()
                .is_some_and(|(file, _)| file.obstacle.is_some() && key.starts_with(&file.key));
            let is_denied_link = || {
                let folder = format!("{key}/");
                pairs
                    .binary_search_by(|(file, _)| file.key.cmp(&folder))
                    .is_ok_and(|at| pairs[at].0.obstacle.is_some())
            };
            let in_denied_folder = in_denied_folder || (self.is_local() && is_denied_link());
            let pair = pairs.get_mut(at).filter(|(file, _)| file.key == *key);
            let change = review.of(&entry, pair.as_ref().map(|(file, _)| file));
            // It was indexed before it was excluded, so a longer retention brings it back.
            let may_return = entry.outcome == FileOutcome::Expired
                && !entry.is_displaced()
                && self.lister.excludes(key)
                && takers.find(key).is_none();
            let was_tried = |since| self.tried.lock().get(&entry.file.id).is_some_and(|it| *it >= since);
            if may_return
                && state.is_some_and(|it| it.is_restoring(&entry) && !was_tried(it.bound_moved_back))
            {
                excluded.push(entry.clone());
            }
            let is_only_unseen = |change: &Amend| match change {
                Amend::Gone(true) => in_denied_folder || self.lister.excludes(key),
                Amend::Forget => may_return,
                _ => false,
            };
            // Lines that could never be read are lost with their file, and answers say so until that is dismissed.
            let is_lost = was_unreadable(&entry)
                && entry.is_unread()
                && entry.file.version.etag != Tag::Unknown
                && is_addressable(entry.name())
                && !self.lister.excludes(entry.name());
            let change = match change {
                Some(Amend::Forget) if is_lost => {
                    (entry.is_denied() && !self.may_be_unmounted(&entry).await?).then_some(Amend::Gone(true))
                }
                Some(Amend::Forget) if self.may_be_unmounted(&entry).await? => None,
                None if entry.went_unread() && self.lister.excludes(entry.name()) => Some(Amend::Forget),
                other => other,
            };
            // Excluding a cut file accepts the loss of its end, as it does that of a failed one.
            let is_excused = entry.facts.cut_short.is_some() && self.lister.excludes(key);
            let change =
                if is_excused == entry.facts.excused { change } else { Some(Amend::Excuse(is_excused)) };
            // A listing may be older than the file, or a bucket's may lie. Forgetting a failed file ends its gap, an
            // expired one would come back as new, and one that is gone may be dismissed.
            let needs_proof = match (&change, &entry.outcome) {
                (Some(Amend::Forget), FileOutcome::Failed { .. }) => !entry.is_displaced(),
                (Some(Amend::Forget | Amend::Gone(true)), _) => {
                    pair.is_none() && !self.is_local() && !entry.is_displaced()
                }
                _ => false,
            };
            amendments.extend(
                change
                    .filter(|change| !is_only_unseen(change))
                    .map(|change| (entry.amend(self.unless_owed(change, &entry)), needs_proof)),
            );
            match (pair, takers.find(entry.name())) {
                (Some((_, found)), _) => *found = Some(entry),
                (None, Some(taker)) if entry.records() > 0 && !entry.is_displaced() => {
                    given_up.push((entry, taker))
                }
                _ => {}
            }
            if given_up.len() == AMENDMENTS_PER_COMMIT {
                self.let_go(&ledger, std::mem::take(&mut given_up)).await?;
            }
            if amendments.len() == AMENDMENTS_PER_COMMIT {
                self.amend(std::mem::take(&mut amendments)).await?;
            }
        }
        self.amend(amendments).await?;
        self.let_go(&ledger, given_up).await?;
        pairs.extend(self.still_there(excluded).await?);
        Ok(pairs)
    }

    /// Excluding a version that could not be fetched ends its gap. If its bucket keeps it, it is owed again once that is undone.
    fn unless_owed(&self, change: Amend, entry: &FileEntry) -> Amend {
        let is_kept = || {
            KeptVersions::of(&self.node, &self.source)
                .is_some_and(|it| it.is_on() || entry.file.version.id.is_some())
        };
        let is_put_off = change == Amend::Forget
            && entry.is_unread()
            && entry.outcome.failure().is_some_and(FileFailure::is_unfetched)
            && self.lister.excludes(entry.name())
            && self.node.catalog.format() >= SEVENTH
            && is_kept();
        if is_put_off { Amend::PutOff } else { change }
    }

    /// Of files that no listing shows. Only reading one that has changed tells whether it still has the entry's text.
    async fn still_there(&self, entries: Vec<FileEntry>) -> Result<Vec<Pair>, String> {
        let ask = |entry: FileEntry| async move {
            let FileRef { key, version, .. } = entry.file.clone();
            match self.stalls.watch(self.reader.range(&object_path(&key), 0..1, Some(&version.etag))).await {
                Err(ReadError::Missing) => Ok(Vec::new()),
                Err(error @ ReadError::Unavailable(_)) => Err(text(error)),
                _ => Ok(vec![(
                    ListedFile { key, landed_by: uploaded_by(&version), version, obstacle: None },
                    Some(entry),
                )]),
            }
        };
        let with_text = entries.into_iter().filter(|it| it.file.version.size > 0);
        stream::iter(Vec::from_iter(with_text)).map(ask).buffered(REQUESTS_AT_ONCE).try_concat().await
    }

    async fn may_be_unmounted(&self, FileEntry { file, facts, .. }: &FileEntry) -> Result<bool, String> {
        if !self.is_local() || self.lister.excludes(&file.key) {
            return Ok(false);
        }
        let written = Some(file.version.modified).filter(|it| *it <= self.node.environment.now());
        let (source, key) = (self.source.clone(), file.key.clone());
        let seen = written.unwrap_or(Timestamp::MIN).max(source.added_at);
        let folders: Vec<_> = serde_json::from_slice(&facts.checksums).unwrap_or_default();
        let look = move || !can_have_been_removed(Path::new(&source.url), &key, seen, &folders);
        self.stalls.watch(tokio::task::spawn_blocking(look)).await.map_err(text)
    }

    /// Takes entries with the places of their files in other sources. Those that an earlier release let both sources
    /// index are moved by no new version.
    async fn let_go(
        &self,
        ledger: &Ledger,
        given_up: Vec<(FileEntry, (SourceId, String))>,
    ) -> Result<(), String> {
        let twins = |(entry, (taker, key)): (FileEntry, (SourceId, String))| async move {
            self.stalls.watch(twins_of(ledger, &entry, taker, &key)).await.map_err(text)
        };
        let tasks: Vec<_> = stream::iter(given_up).map(twins).buffered(REQUESTS_AT_ONCE).try_concat().await?;
        for tasks in tasks.chunk_by(|a, b| a.source == b.source) {
            // The order stands if nobody waits for it.
            let _ = timeout(OUTER_PATIENCE, order(&self.node, tasks[0].source, Order::Redo(tasks.to_vec())))
                .await;
        }
        Ok(())
    }

    /// Takes each with whether the store must confirm that its file is not there.
    async fn amend(&self, amendments: Vec<(Amendment, bool)>) -> Result<(), String> {
        let confirm = |(amendment, needs_proof): (Amendment, bool)| async move {
            let now = || self.stalls.watch(self.lister.file_even_if_denied(&amendment.key));
            (!needs_proof || matches!(now().await, Ok(None))).then_some(amendment)
        };
        let confirmed = stream::iter(amendments).map(confirm).buffered(REQUESTS_AT_ONCE);
        let files: Vec<_> = confirmed.filter_map(std::future::ready).collect().await;
        if files.is_empty() {
            return Ok(());
        }
        self.commit(Command::Amend { source: self.source.id, files }).await
    }

    /// What cannot be read is a failed file, so that answers say that they lack it.
    async fn record_obstacles(&self, blocked: Vec<Pair>) -> Result<(), String> {
        let fail = |(ListedFile { key, version, obstacle, .. }, entry): Pair| {
            if entry.as_ref().is_some_and(|entry| entry.outcome != FileOutcome::Forgotten) {
                return None;
            }
            Some(self.unread(
                key,
                version,
                FileOutcome::Failed(FileFailure::Unreadable { cause: obstacle? }),
                entry,
            ))
        };
        let files: Vec<_> = blocked.into_iter().filter_map(fail).collect();
        if files.is_empty() {
            return Ok(());
        }
        self.commit(Command::Publish { files, segments: Vec::new(), alerts: Vec::new() }).await
    }

    /// Whether a file that the ledger lacks has landed since its source was added, whatever its date.
    fn is_known_new(&self, file: &ListedFile, has_landed: bool) -> bool {
        self.has_baseline
            && !self.baseline.names(file)
            && (has_landed
                || self.has_only_new_files
                || (self.baseline.rules_out(file) && file.landed_by < self.source.added_at))
    }

    /// Only its entry tells an old object from a new one that its store misdates, or from one that is written again, as
    /// when its storage class is changed.
    async fn record_too_old(
        &self,
        pairs: &[Pair],
        has_landed: impl Fn(&ListedFile) -> bool,
    ) -> Result<(), String> {
        let review = self.review();
        let is_unknown = |(file, entry): &&Pair| {
            entry.is_none()
                && self.has_baseline
                && review.is_too_old(file)
                && !self.is_known_new(file, has_landed(file))
        };
        let expire = |(file, _): &Pair| {
            let mut file = self.unread(file.key.clone(), file.version.clone(), FileOutcome::Expired, None);
            // The catalog refuses it if the bound has moved back since.
            file.facts.read_as_of = Some(review.listed_after);
            file
        };
        let files = Vec::from_iter(pairs.iter().filter(is_unknown).map(expire));
        if files.is_empty() {
            return Ok(());
        }
        // After a refusal too, the next listing would take them for new.
        let publish = Command::Publish { files, segments: Vec::new(), alerts: Vec::new() };
        self.stalls.watch(self.node.catalog.commit(publish)).await.map(drop).map_err(text)
    }

    fn unread(
        &self,
        key: String,
        version: FileVersion,
        outcome: FileOutcome,
        entry: Option<FileEntry>,
    ) -> PublishedFile {
        let mut file =
            FileRef { id: FileId(self.node.environment.random()), source: self.source.id, key, version };
        file.rank_after(entry.as_ref().map(|it| &it.file));
        PublishedFile {
            file,
            replaces: entry.map(|entry| entry.file.id),
            outcome,
            facts: FileFacts {
                reading: reading_of(&self.node.catalog.latest(), &self.source),
                ..FileFacts::default()
            },
            alerts: Vec::new(),
            log: None,
        }
    }

    /// A refusal means that somebody else was quicker, and the next sweep looks again.
    async fn commit(&self, command: Command) -> Result<(), String> {
        match self.stalls.watch(self.node.catalog.commit(command)).await {
            Ok(_) | Err(CommitError::Refused(_)) => Ok(()),
            Err(error) => Err(text(error)),
        }
    }

    /// `has_landed` says that an earlier listing lacked a file. `seen` has the sorted fingerprints of all that the last found.
    async fn tasks(
        &self,
        pairs: Vec<Pair>,
        has_landed: impl Fn(&ListedFile) -> bool,
        seen: Option<&[u64]>,
        early: &EarlyLooks,
    ) -> Looked {
        let (mut tasks, mut unreadable, snapshot) = (Vec::new(), Vec::new(), self.node.catalog.latest());
        let Some(state) = snapshot.source(self.source.id) else { return Looked::default() };
        let under = |retained_from| Review { retained_from, ..self.review() };
        let (review, former_review) = (under(state.retained_from), state.once_retained_from.map(under));
        let store_time = self.node.time_at(Place::of(&self.source)).from;
        let (rules_saved, reading) = (RuleBook::version_in(&snapshot), reading_of(&snapshot, &self.source));
        let (mut known, mut redated) = (HashMap::new(), HashMap::new());
        for (file, entry) in pairs {
            let held = entry.as_ref().filter(|entry| entry.is_listed()).map(|entry| &entry.file.version);
            let grown = held.filter(|held| self.is_local() && held.etag.has_grown_to(&file.version.etag));
            let waits_from =
                file.version.modified.min(file.landed_by).min(grown.map_or(Timestamp::MAX, |it| it.modified));
            let overwrites = grown.is_none() && held.is_some_and(|held| !held.same_content(&file.version));
            let entry_now = entry.as_ref().filter(|entry| entry.file.version.same_content(&file.version));
            let has_expired = entry_now.is_some_and(|entry| entry.outcome == FileOutcome::Expired);
            let is_due = |entry: &&FileEntry| {
                state.must_restore(entry) || crashed_under_other_rules(entry, rules_saved)
            };
            let rechecks = entry_now.filter(is_due).map(|entry| entry.file.id);
            let need = match rechecks {
                Some(_) => Need::Indexing,
                None if entry_now.is_some_and(must_be_read_on_return) => Need::IndexingIfReadable,
                None => need(entry.as_ref(), &file.version, reading),
            };
            // Its store's clock may have been behind.
            let is_known_new = || {
                entry_now.is_none()
                    && (held.is_some()
                        || seen.is_some_and(|seen| seen.binary_search(&file.fingerprint()).is_err())
                        || self.is_known_new(&file, has_landed(&file)))
            };
            let uploaded_again =
                entry_now.filter(|it| need == Need::Nothing && it.was_uploaded_again(&file.version));
            // A version that came between the two is read first, and the key must then be looked at again.
            let overwrites = overwrites || uploaded_again.is_some();
            redated.extend(uploaded_again.map(|it| (file.key.clone(), it.file.clone())));
            let list = match need {
                Need::Nothing if uploaded_again.is_some() => &mut unreadable,
                Need::Nothing => continue,
                _ if review.is_too_old(&file) && !is_known_new() => continue,
                _ if has_expired && (Review { dates_hold: true, ..review }).is_too_old(&file) => continue,
                Need::Indexing => &mut tasks,
                Need::IndexingIfReadable => &mut unreadable,
            };
            // Its lines are no lag, since they were left out on purpose.
            let was_left_out = has_expired || former_review.is_some_and(|it| it.is_too_old(&file));
            let waits_from = if was_left_out { store_time } else { waits_from };
            let reason = match entry_now {
                // Its rows name the version that they are read from.
                Some(entry) if uploaded_again.is_some() || must_be_read_on_return(entry) => {
                    Reason::rebuild(entry)
                }
                _ if was_left_out => Reason::Historical,
                Some(entry) if entry.facts.kept.is_some() => Reason::reindex(entry),
                Some(entry) if failed_before(entry, reading.version) => Reason::Historical,
                // No list of old files has those that were skipped when it was made.
                None if self.is_local()
                    && has_drafts_name(&file.key)
                    && file.landed_by < self.source.added_at =>
                {
                    Reason::Historical
                }
                None if (has_landed(&file) || self.has_only_new_files) && !self.baseline.names(&file) => {
                    Reason::Fresh
                }
                // The list of old files knows only its bytes, and other bytes have been there since.
                _ if overwrites && !self.is_local() && file.version.written_by() > self.source.added_at => {
                    Reason::Fresh
                }
                _ => self.baseline.reason_for(&file),
            };
            known
                .extend(entry.iter().filter(|_| self.is_local()).map(|it| (file.key.clone(), Known::of(it))));
            list.push(Task {
                glimpse: self.blob_looks.glimpse(&file.key, &file.version),
                source: self.source.id,
                key: file.key.into(),
                version: file.version,
                reason,
                waits_from,
                overwrites,
                rechecks,
                start: None,
                born: None,
                found_by: snapshot.seq(),
            });
        }
        unreadable.sort_by_cached_key(|_| self.node.environment.random());
        let others = unreadable.split_off(unreadable.len().min(UNREADABLE_SAMPLE));
        let mut readable = self.readable(unreadable).await;
        if !readable.is_empty() {
            readable.extend(self.readable(others).await);
        }
        tasks.extend(self.unless_only_redated(readable, &redated).await);
        self.tell_outer_sources(&tasks).await;
        let mut looked = self.look_at(tasks, known, early).await;
        // The ledger accounts for these versions, so none of their lines is owed.
        looked.tasks.iter_mut().filter(|it| it.rechecks.is_some()).for_each(|it| it.glimpse = None);
        looked
    }

    /// A source that has all this one's files too saves each first, and may take hours to find it by itself.
    async fn tell_outer_sources(&self, tasks: &[Task]) {
        let (snapshot, fresh) =
            (self.node.catalog.latest(), || tasks.iter().filter(|it| it.reason == Reason::Fresh));
        let pairs = if fresh().next().is_some() { snapshot.overlaps() } else { Vec::new() };
        for pair in pairs.into_iter().filter(|it| it.inner.source.id == self.source.id && it.is_repeat()) {
            let keys = Order::Inspect(fresh().map(|task| pair.prefix() + &task.key).collect());
            let _ = timeout(OUTER_PATIENCE, order(&self.node, pair.outer.source.id, keys)).await;
        }
    }

    /// A new storage class moves an object's date in Google Cloud. Its ID shows that it is the write that was indexed.
    async fn unless_only_redated(
        &self,
        readable: Vec<(Task, Option<VersionId>)>,
        indexed: &HashMap<String, FileRef>,
    ) -> Vec<Task> {
        let (mut tasks, mut amendments) = (Vec::new(), Vec::new());
        let (store, may_redate) = (self.reader.abilities(), self.node.catalog.format() >= SEVENTH);
        for (task, id) in readable {
            let is_it =
                |it: &&FileRef| may_redate && store.are_of_one_write(it.version.id.as_ref(), id.as_ref());
            match indexed.get(&*task.key).filter(is_it) {
                Some(FileRef { key, id, .. }) => {
                    let change = Amend::Redate(task.version.modified);
                    amendments.push((Amendment { key: key.clone(), id: *id, change }, false))
                }
                None => tasks.push(task),
            }
        }
        // If it fails, the next sweep asks again.
        let _ = self.amend(amendments).await;
        tasks
    }

    /// Each with the ID that its store gives it.
    async fn readable(&self, tasks: Vec<Task>) -> Vec<(Task, Option<VersionId>)> {
        let probe = |task: Task| async move {
            let path = object_path(&task.key);
            let read = |range| self.reader.range_and_version(&path, range, Some(&task.version.etag));
            let byte = Patience::after(2).read(0..1, read).await.ok()?;
            Some((task, byte.id))
        };
        stream::iter(tasks)
            .map(probe)
            .buffered(REQUESTS_AT_ONCE)
            .filter_map(std::future::ready)
            .collect()
            .await
    }
}
