//! The saved rules: one blob, named by one register, replaced by compare-and-swap.

mod copies;
mod earlier;
mod edition;
mod erasing;
mod history;
mod save;
mod sync;
mod with_lists;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use spoor_catalog::{Catalog, Register, RegisterUpdate, SIXTH, Snapshot};
use spoor_lists::{List, Lists};
use spoor_model::{Environment, LogSource, ObjectId, RuleInfo, Seq, SourceId, Timestamp};
use spoor_rules::{Allowance, Refusal, Rule, RuleKind, RuleSet, SavePoint};
use spoor_store::Store;
use tokio::sync::Mutex;

pub(crate) use self::copies::loss;
use self::edition::Edition;
pub use self::edition::SaveOutcome;
pub(crate) use self::history::Period;
pub(crate) use self::save::{Ending, KeptRules, RuleVersions, SavePlace};
pub use self::sync::{Folder, SyncPlan};
use self::with_lists::WithLists;
use crate::error::{AlertsError, Result};
use crate::stored::{Backend, compute, decode, encode};
use crate::{FormerNames, Lineage, Numbering, Recorded};

pub(crate) const REGISTER: &str = "rules";
/// A file's name is repeated for each of its documents, so of a longer one only the end is.
const SHOWN_NAME_BYTES: usize = 512;
/// Of a reason or a title. No ID is longer.
const BRIEF_BYTES: usize = 200;

/// The text of a YAML file, which may hold several rules.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleFile {
    /// Only for reporting.
    #[serde(default)]
    pub name: String,
    pub text: String,
}

impl RuleFile {
    /// As a [`SavedRule`] has it.
    pub fn shown_name(&self) -> String {
        match self.name.ceil_char_boundary(self.name.len().saturating_sub(SHOWN_NAME_BYTES)) {
            0 => self.name.clone(),
            start => format!("…{}", &self.name[start..]),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedRule {
    pub file: String,
    /// None if the rule was refused before its ID could be read.
    pub id: Option<String>,
    #[serde(flatten)]
    pub outcome: SaveOutcome,
}

impl SavedRule {
    /// About what it takes in memory.
    pub fn bytes(&self) -> usize {
        let text = match &self.outcome {
            SaveOutcome::Updated { replaced: text, .. } | SaveOutcome::Refused { reason: text, .. } => {
                text.len()
            }
            _ => 0,
        };
        size_of::<Self>() + self.file.len() + self.id.as_ref().map_or(0, String::len) + text
    }

    pub fn make_brief(&mut self) {
        if let SaveOutcome::Updated { replaced: text, .. } | SaveOutcome::Refused { reason: text, .. } =
            &mut self.outcome
            && text.len() > BRIEF_BYTES
        {
            *text = format!("{}…", &text[..text.floor_char_boundary(BRIEF_BYTES)]);
        }
    }

    /// What the outcomes of these files can take, once they are made brief.
    pub fn most_bytes_in_brief(files: &[RuleFile]) -> usize {
        let each =
            |file: &RuleFile| size_of::<Self>() + file.name.len().min(SHOWN_NAME_BYTES) + 2 * BRIEF_BYTES;
        files.iter().map(|file| spoor_rules::most_results(&file.text) * each(file)).sum()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedRule {
    #[serde(flatten)]
    pub info: Arc<RuleInfo>,
    pub kind: Option<RuleKind>,
    pub enabled: bool,
    /// A filter has no effect on lines of this time or later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires: Option<Timestamp>,
    pub logsource: LogSource,
    pub saved_at: Timestamp,
    /// The sources whose records can reach it. If there are none it cannot fire.
    pub fed_by: Vec<String>,
    /// Its kind of log is never recognised, so only a source with that `logsource` can feed it.
    pub needs_logsource: bool,
    /// Why it does not run.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    /// What its query probably does not mean, though it runs.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hints: Vec<String>,
    /// The folder that it is synced from.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<String>,
    /// How far it has come, if it is scheduled and enabled. Left empty for the node to fill in.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub progress: Option<crate::ScheduleStatus>,
}

#[derive(Clone, Debug, Default)]
pub struct Saving {
    /// The IDs of the saved rules that may be overwritten. None for any.
    pub replace: Option<Vec<String>>,
    /// The versions that were edited, by ID. A rule that has been changed or removed since is refused.
    pub versions: BTreeMap<String, u32>,
    /// If the saved rules are lost, these take their place.
    pub replace_lost: bool,
    /// Saved rules to remove in the same commit. They stay if any document is refused, since it may be their new text.
    pub remove: BTreeSet<String>,
}

/// One node's view of the rules. Clones share their cache.
#[derive(Clone)]
pub struct RuleBook(Arc<Shared>, Option<Guard>);

/// Sees the rules before and after a change that is about to be committed, and may say why it is forbidden. `adopted`
/// has the IDs of those that get another origin.
pub type Guard = fn(before: &RuleSet, after: &RuleSet, adopted: &BTreeSet<&String>) -> Option<String>;

/// Up to where nobody needs the earlier rules any more.
type CountedThrough = fn(&Snapshot) -> SavePlace;

/// How long a file of a source may have waited to be indexed: one where files have been landing, and any.
/// `None` if that is not known.
pub type IndexingLag = Arc<dyn Fn(SourceId) -> [Option<Duration>; 2] + Send + Sync>;

struct Shared {
    backend: Backend,
    lists: Lists,
    with_lists: Mutex<WithLists>,
    counted_through: CountedThrough,
    indexing_lag: IndexingLag,
    /// Held while reading, so that one read serves all.
    newest: Mutex<Newest>,
    /// Saves this node's own changes from racing each other.
    changing: Mutex<()>,
    /// Held from loading a save's rules to its end, since each save may take as much memory as all saved rules.
    loading: Arc<Mutex<()>>,
}

/// The newest edition read, with the register's version and first blob then.
#[derive(Default)]
struct Newest {
    version: Option<Seq>,
    blob: Option<ObjectId>,
    edition: Arc<Edition>,
    /// The one that this node is saving, with its bytes. Others may see its commit before the saver does.
    saving: Option<(Bytes, Weak<Edition>)>,
}

impl Newest {
    fn is_of(&self, register: &Register) -> bool {
        self.blob.is_some_and(|blob| register.blobs.contains(&blob))
    }
}

/// What a change does if no copy of the saved rules can be read.
#[derive(Clone, Copy, PartialEq)]
enum IfLost {
    Fail,
    Replace,
}

impl RuleBook {
    /// For reading. Unlike [`crate::Alerts::rules`], it knows nothing of counting, so its saves drop no earlier rules.
    pub fn new(catalog: Catalog, store: Store, environment: Environment) -> Self {
        Self::over(
            Backend::new(catalog, store, environment),
            |_| SavePlace::default(),
            Arc::new(|_| [None; 2]),
        )
    }

    /// The commit that last changed the rules.
    pub fn version_in(snapshot: &Snapshot) -> Option<Seq> {
        snapshot.register(REGISTER).map(|it| it.version)
    }

    pub(crate) fn over(backend: Backend, counted_through: CountedThrough, indexing_lag: IndexingLag) -> Self {
        let (with_lists, newest, changing, loading) = Default::default();
        let lists = Lists::new(backend.catalog.clone(), backend.store().clone(), backend.environment.clone())
            .with_store_clock(backend.store_clock.clone());
        Self(
            Arc::new(Shared {
                backend,
                lists,
                with_lists,
                counted_through,
                indexing_lag,
                newest,
                changing,
                loading,
            }),
            None,
        )
    }

    pub fn lists(&self) -> &Lists {
        &self.0.lists
    }

    /// For a job that took so long, and was refused since a list has gained entries meanwhile.
    pub async fn ask_hunts_to_wait(&self, took: Duration) -> Result<()> {
        crate::list_fence::ask_for_time(&self.0.backend, took).await
    }

    /// The same book, for someone whose changes have to pass the guard.
    pub fn guarded(&self, guard: Guard) -> Self {
        Self(self.0.clone(), Some(guard))
    }

    /// The rules as of this snapshot or later. No I/O unless they have changed.
    pub async fn for_snapshot(&self, snapshot: &Snapshot) -> Result<RuleSet> {
        let (_, edition) = self.edition(snapshot).await?;
        if edition.set.rules().iter().all(Rule::is_bound) {
            Ok(edition.set.clone())
        } else {
            self.with_lists().await
        }
    }

    /// Likewise without their lists, for whoever matches no line with them. A damaged list then stands in nobody's way.
    pub async fn as_written(&self, snapshot: &Snapshot) -> Result<RuleSet> {
        Ok(self.edition(snapshot).await?.1.set.clone())
    }

    /// The rules under which a shard counts that has come so far.
    pub(crate) async fn period_after(&self, snapshot: &Snapshot, place: SavePlace) -> Result<Period> {
        let (version, edition) = self.edition(snapshot).await?;
        compute(move || edition.period_after(version.unwrap_or_default(), place)).await
    }

    /// The saved rules, for [`Self::decode`] in another process.
    pub async fn encoded(&self, snapshot: &Snapshot) -> Result<Bytes> {
        let (_, edition) = self.edition(snapshot).await?;
        compute(move || edition.to_bytes().into()).await
    }

    pub fn decode(bytes: &[u8]) -> Result<RuleSet> {
        Ok(Edition::read(bytes, &Edition::default())?.set)
    }

    pub(crate) fn backend(&self) -> &Backend {
        &self.0.backend
    }

    /// One for each lineage, for [`crate::BatchWriter::push`].
    pub async fn recorded(&self, lineages: &[Lineage], former_names: FormerNames) -> Result<Vec<Recorded>> {
        Recorded::read(&self.0.backend, lineages, former_names).await
    }

    /// The IDs of the rules that were added or changed at this time or later, sorted.
    pub async fn saved_since(&self, snapshot: &Snapshot, time: Timestamp) -> Result<Vec<String>> {
        let (_, edition) = self.edition(snapshot).await?;
        Ok(edition.pages.iter().filter(|(_, page)| page.saved_at >= time).map(|(id, _)| id.clone()).collect())
    }

    /// For the batches of one commit.
    pub fn numbering(&self) -> Numbering {
        Numbering::new(self.0.backend.clone())
    }

    async fn edition(&self, snapshot: &Snapshot) -> Result<(Option<Seq>, Arc<Edition>)> {
        let (mut outcome, mut read) =
            (self.edition_of(snapshot).await, snapshot.register(REGISTER).map(|it| it.version));
        // Nothing pins the copies, so a slow node may look for those of rules that have since been saved anew.
        while let Err(AlertsError::RulesLost(_)) = outcome {
            let snapshot = self.0.backend.catalog.confirmed().await?;
            let newest = snapshot.register(REGISTER).map(|it| it.version);
            if newest <= read {
                break;
            }
            (outcome, read) = (self.edition_of(&snapshot).await, newest);
        }
        outcome
    }

    async fn edition_of(&self, snapshot: &Snapshot) -> Result<(Option<Seq>, Arc<Edition>)> {
        let mut newest = self.0.newest.lock().await;
        if let Some(register) = snapshot.register(REGISTER).filter(|it| Some(it.version) > newest.version) {
            if !newest.is_of(register) {
                let (bytes, earlier) =
                    (copies::read(&self.0.backend, register).await?, newest.edition.clone());
                newest.edition = match newest.saving.take_if(|it| it.0 == bytes).and_then(|it| it.1.upgrade())
                {
                    Some(own) => own,
                    None => Arc::new(compute(move || Edition::read(&bytes, &earlier)).await??),
                };
            }
            (newest.version, newest.blob) = (Some(register.version), register.blobs.first().copied());
        }
        Ok((newest.version, newest.edition.clone()))
    }

    /// Applies `change` to the newest edition, again if someone else got there first. None means no change.
    async fn change<T: Send + 'static>(
        &self,
        if_lost: IfLost,
        change: impl Fn(&Edition) -> Result<(Option<Edition>, T)> + Send + Sync + 'static,
    ) -> Result<T> {
        let (_turn, backend, change) = (self.0.changing.lock().await, &self.0.backend, Arc::new(change));
        loop {
            let (snapshot, change) = (backend.catalog.confirmed().await?, change.clone());
            let (expected, edition) = match self.edition(&snapshot).await {
                Err(AlertsError::RulesLost(_)) if if_lost == IfLost::Replace => {
                    (snapshot.register(REGISTER).map(|register| register.version), Arc::default())
                }
                read => read?,
            };
            let (guard, before) = (self.1, edition.clone());
            let guarded_change = move || {
                let (next, answer) = change(&edition)?;
                match guard
                    .zip(next.as_ref())
                    .and_then(|(guard, next)| guard(&edition.set, &next.set, &next.adopted_since(&edition)))
                {
                    Some(reason) => Err(AlertsError::Forbidden(reason)),
                    None => Ok((next, answer)),
                }
            };
            let (next, answer) = compute(guarded_change).await??;
            let Some(mut next) = next else { return Ok(answer) };
            next.earlier_texts.make_room(backend).await?;
            let has_ending = before.set.has_windows_that_wait();
            // The lag comes first, so that a file which it no longer shows is before the save.
            let waited_for = snapshot.sources().filter(|_| has_ending).map(|it| it.source.id);
            let lags = BTreeMap::from_iter(waited_for.map(|id| (id, (self.0.indexing_lag)(id)[0])));
            let latest =
                if has_ending { backend.catalog.confirmed().await? } else { backend.catalog.latest() };
            let point = SavePoint { commit: latest.seq(), batch: latest.alert_position() };
            let counted_through = (self.0.counted_through)(&latest);
            let ending = has_ending.then(|| Ending::of(&latest, lags));
            let mut others = self.reserve_lists(&latest, [&before.set, &next.set]).await?;
            let (bytes, edition) = compute(move || {
                let edition =
                    next.succeeding((&before, expected.unwrap_or_default()), point, ending, counted_through);
                (Bytes::from(edition.to_bytes()), Arc::new(edition))
            })
            .await?;
            others.extend(crate::schedules::registers_for(
                &edition.set,
                &backend.catalog.latest(),
                backend.shared_time(),
                backend.catalog.format(),
            ));
            others.extend(crate::sighted::registers_for(&edition.set, &backend.catalog.latest()));
            self.0.newest.lock().await.saving = Some((bytes.clone(), Arc::downgrade(&edition)));
            if let Some((version, blob)) = copies::write(backend, bytes, expected, others).await? {
                let mut newest = self.0.newest.lock().await;
                if Some(version) > newest.version {
                    *newest = Newest { version: Some(version), blob: Some(blob), edition, saving: None };
                }
                return Ok(answer);
            }
        }
    }

    /// Saves every rule that can be saved, in one commit, and says what became of each, in order.
    pub async fn add(&self, files: Vec<RuleFile>) -> Result<Vec<SavedRule>> {
        self.save(files, Saving::default()).await
    }

    pub async fn save(&self, files: Vec<RuleFile>, mut saving: Saving) -> Result<Vec<SavedRule>> {
        let if_lost = if saving.replace_lost { IfLost::Replace } else { IfLost::Fail };
        let turn = self.0.loading.clone().lock_owned().await;
        let saved = match self.as_written(&*self.0.backend.catalog.confirmed().await?).await {
            Err(AlertsError::RulesLost(_)) if if_lost == IfLost::Replace => RuleSet::default(),
            read => read?,
        };
        let format = self.0.backend.catalog.format();
        let (mut documents, turn) = compute(move || (load_files(&files, &saved, format), turn)).await?;
        self.refuse_unusable(&mut documents).await?;
        let rules: Vec<Rule> = documents.iter().filter_map(|(_, rule)| rule.as_ref().ok().cloned()).collect();
        if rules.len() < documents.len() {
            saving.remove.clear();
        }
        let to_remove = saving.remove.clone();
        let now = self.0.backend.shared_time();
        let outcomes = self.change(if_lost, move |edition| {
            let _also_if_the_caller_has_left = &turn;
            let (next, outcomes) = edition.with_saving(&rules, &saving, now)?;
            let is_change = |it: &SaveOutcome| {
                matches!(it, SaveOutcome::Added { .. } | SaveOutcome::Updated { .. } | SaveOutcome::Removed)
            };
            Ok((outcomes.iter().any(is_change).then_some(next), outcomes))
        });
        let mut outcomes = outcomes.await?.into_iter();
        let report = |(file, document): (String, std::result::Result<Rule, Refusal>)| match document {
            Ok(rule) => Some(SavedRule { file, id: Some(rule.info().id.clone()), outcome: outcomes.next()? }),
            Err(Refusal { rule, reason }) => {
                Some(SavedRule { file, id: rule, outcome: SaveOutcome::Refused { reason, exists: false } })
            }
        };
        let mut saved = Vec::from_iter(documents.into_iter().filter_map(report));
        let removal = |(id, outcome)| SavedRule { file: String::new(), id: Some(id), outcome };
        saved.extend(to_remove.into_iter().zip(outcomes).map(removal));
        Ok(saved)
    }

    /// Removes all of them or none. Their alerts stay.
    pub async fn remove(&self, ids: impl IntoIterator<Item = String>) -> Result<()> {
        let ids: BTreeSet<String> = ids.into_iter().collect();
        self.change(IfLost::Fail, move |edition| Ok((Some(edition.without(&ids)?), ()))).await
    }

    /// The saved YAML of one rule, and its version.
    pub async fn text(&self, id: &str) -> Result<(String, u32)> {
        let (_, edition) = self.edition(&*self.0.backend.catalog.confirmed().await?).await?;
        let text = edition.pages.get(id).and_then(|page| Some((page.text.clone()?, page.version)));
        text.ok_or_else(|| AlertsError::no_rule(id))
    }

    /// The folder that a rule is synced from.
    pub async fn origin(&self, snapshot: &Snapshot, id: &str) -> Result<Option<String>> {
        Ok(self.edition(snapshot).await?.1.origins.get(id).cloned())
    }

    /// That of any version, also of a removed rule. None if it is not kept.
    pub async fn text_of_version(&self, id: &str, version: u32) -> Result<Option<String>> {
        let (_, edition) = self.edition(&*self.0.backend.catalog.confirmed().await?).await?;
        match edition.pages.get(id).filter(|page| page.version == version).and_then(|page| page.text.clone())
        {
            None => edition.earlier_texts.get(&self.0.backend, id, version).await,
            present => Ok(present),
        }
    }

    /// The IDs of the saved rules that cannot run, as when this release reads them more strictly.
    pub async fn broken(&self, snapshot: &Snapshot) -> Result<Vec<String>> {
        Ok(self.edition(snapshot).await?.1.broken())
    }

    /// In order of ID.
    pub async fn list(&self) -> Result<Vec<ListedRule>> {
        let snapshot = self.0.backend.catalog.confirmed().await?;
        let (_, edition) = self.edition(&snapshot).await?;
        let sources =
            snapshot.sources().map(|it| Ok((it.source.clone(), recognised(&snapshot, it.source.id)?.1)));
        let sources: Vec<_> = sources.collect::<Result<_>>()?;
        let (lists, now) = (List::all(&snapshot)?, self.0.backend.shared_time());
        compute(move || {
            let describe = |(id, loaded): (&String, &std::result::Result<Rule, Refusal>)| {
                let (page, rule) = (&edition.pages[id], loaded.as_ref().ok());
                let feeds = |(source, seen): &&(Arc<_>, Vec<_>)| {
                    rule.is_some_and(|it| edition.set.is_fed(it, source, seen))
                };
                let mut hints = rule.map(Rule::hints).unwrap_or_default();
                hints.extend(edition.change_of_meaning(id));
                let is_named = |list: &&List| rule.is_some_and(|it| it.lists().iter().any(|(name, _)| *name == list.name));
                hints.extend(lists.iter().filter(is_named).filter_map(|list| list.warning(now)));
                let is_unknown = |name: &&String| !name.starts_with('_') && !sources.iter().any(|(it, _)| it.names().any(|it| it == *name));
                let unknown = rule.iter().flat_map(|it| it.sources()).filter(is_unknown);
                hints.extend(unknown.map(|name| format!("Its `sources` has `{name}`, and no source is named so.")));
                let mapped = sources.iter().filter(feeds).find(|(it, _)| !it.settings.field_map.is_empty());
                if mapped.is_some() && rule.is_some_and(Rule::differs_from_its_search) {
                    hints.push(
                        "It was saved before 0.3.0, and so reads its fields through a source's field map, which a search \
                         does not. Once its query is changed, it reads them as a search does."
                            .to_owned(),
                    );
                }
                ListedRule {
                    info: rule
                        .map_or_else(|| unreadable(id, page.version).into(), |rule| rule.info().clone()),
                    kind: rule.map(Rule::kind),
                    enabled: rule.is_none_or(Rule::is_enabled),
                    expires: rule.and_then(Rule::expires),
                    logsource: rule.map(|rule| rule.logsource().clone()).unwrap_or_default(),
                    saved_at: page.saved_at,
                    origin: edition.origins.get(id).cloned(),
                    progress: None,
                    fed_by: sources.iter().filter(feeds).map(|(source, _)| source.name.clone()).collect(),
                    needs_logsource: rule.is_some_and(|rule| edition.set.needs_logsource(rule)),
                    error: edition.problem(id).map(|refusal| refusal.reason.clone()),
                    hints,
                }
            };
            edition.loaded.iter().map(describe).collect()
        })
        .await
    }

    /// The kinds of log that a source has been seen to hold.
    pub fn recognised(snapshot: &Snapshot, source: SourceId) -> Result<Vec<LogSource>> {
        Ok(recognised(snapshot, source)?.1)
    }

    /// Remembers the kinds of log that a source has held, for [`ListedRule::fed_by`]. No I/O unless one is new.
    pub async fn note_recognised(&self, source: SourceId, seen: &[LogSource]) -> Result<()> {
        // Records choose these names, so a hostile file must not be able to grow the catalog.
        const MAX_KINDS: usize = 500;
        loop {
            let (expected, known) = recognised(&self.0.backend.catalog.latest(), source)?;
            let new = seen.iter().filter(|kind| !known.contains(kind) && encode(kind).len() < 256);
            let all: Vec<&LogSource> = known.iter().chain(new).take(MAX_KINDS).collect();
            if all.len() == known.len() {
                return Ok(());
            }
            let update = RegisterUpdate::set(recognised_register(source), expected, encode(&all));
            if self.0.backend.transact(vec![update], Vec::new()).await?.is_some() {
                return Ok(());
            }
        }
    }
}

fn recognised_register(source: SourceId) -> String {
    format!("recognised/{}", source.0)
}

fn recognised(snapshot: &Snapshot, source: SourceId) -> Result<(Option<Seq>, Vec<LogSource>)> {
    match snapshot.register(&recognised_register(source)) {
        Some(register) => Ok((Some(register.version), decode(&register.value)?)),
        None => Ok((None, Vec::new())),
    }
}

fn unreadable(id: &str, version: u32) -> RuleInfo {
    RuleInfo {
        id: id.to_owned(),
        title: String::new(),
        level: Default::default(),
        tags: Vec::new(),
        author: None,
        version,
    }
}

/// Every document with the name of its file. Of two rules with one ID, the later is refused.
fn load_files(
    files: &[RuleFile],
    saved: &RuleSet,
    format: u16,
) -> Vec<(String, std::result::Result<Rule, Refusal>)> {
    let allowance = Allowance::default();
    let load = |file: &RuleFile| {
        let mut documents = spoor_rules::load_over(file.text.as_bytes(), &allowance, |id| saved.get(id));
        if documents.is_empty() {
            documents.push(Err(Refusal { rule: None, reason: "the file holds no rule".to_owned() }));
        }
        documents.into_iter().map(|document| (file.shown_name(), document)).collect::<Vec<_>>()
    };
    // One after another, or every thread would pass the allowance's check before any has spent of it.
    let mut documents: Vec<_> = files.iter().flat_map(load).collect();
    let mut first_seen: HashMap<String, String> = HashMap::new();
    for (file, document) in &mut documents {
        let Ok(id) = document.as_ref().map(|rule| rule.info().id.clone()) else { continue };
        if let Some(first) = first_seen.get(&id) {
            *document = Err(Refusal { reason: format!("a rule in {first} has the same ID"), rule: Some(id) });
        } else if format < SIXTH
            && let Some(what) = document.as_ref().ok().and_then(Rule::needs_sixth_format)
        {
            *document =
                Err(Refusal { reason: AlertsError::needs_sixth_format(what).to_string(), rule: Some(id) });
        } else {
            first_seen.insert(id, file.clone());
        }
    }
    documents
}
