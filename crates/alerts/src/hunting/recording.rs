//! Records the old lines that a hunt has found, unless a file's own commit has settled them or they have alerted before.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{
    Command, CommitError, FileEntry, FileOutcome, HuntedFile, Ledger, Refusal, RegisterChange, Snapshot,
};
use spoor_lists::{Entry, List, OldLine, Progress};
use spoor_model::rotation::former_names;
use spoor_model::{FileRef, ObjectId, ObjectKind, RuleInfo, TimeRange};
use spoor_rules::Match;

use super::overlap::shown_elsewhere;
use crate::batch::{
    BatchWriter, Ceded, Lineage, Listing, MatchedLine, Numbering, Recorded, log_of, rule_hash,
};
use crate::error::{AlertsError, Result};
use crate::stored::{Backend, compute};

const FILES_PER_COMMIT: usize = 500;
const COMMITS_AT_ONCE: usize = 4;
const LOOKUPS_AT_ONCE: usize = 64;

type Unread = Vec<(TimeRange, String)>;

pub(super) struct Recording<'a> {
    pub backend: &'a Backend,
    pub list: &'a List,
    pub progress: &'a Progress,
    /// The hunt's targets.
    pub entries: &'a [&'a Entry],
}

/// Whose the lines of a file are by now.
pub(super) enum Holder {
    File(Box<FileEntry>),
    /// A later version has taken some of them, and the others are in a rest that the search did not see.
    Rest,
    /// They have passed to a file whose commit settled them, or have left the index.
    Nobody,
}

struct Owed {
    listing: Listing,
    line: OldLine,
    /// False if another file shows the line too. It is recorded all the same, or its file's next version would alert.
    alerts: bool,
}

/// A file's history finds its matches in a batch by name. So files that could be taken for each other never share one.
struct Draft {
    object: ObjectId,
    writer: BatchWriter,
    files: Vec<HuntedFile>,
    names: BTreeSet<String>,
    former_names: BTreeSet<String>,
}

impl Draft {
    fn place<'a>(file: &FileEntry, drafts: &'a mut Vec<Self>, backend: &Backend) -> &'a mut Self {
        let (names, former) = (names_of(file), BTreeSet::from_iter(former_names(file.name())));
        let fits = |it: &Self| {
            it.names.is_disjoint(&names)
                && it.names.is_disjoint(&former)
                && it.former_names.is_disjoint(&names)
        };
        let at = drafts.iter().position(fits).unwrap_or(drafts.len());
        if at == drafts.len() {
            let (files, names, former_names) = Default::default();
            let writer = BatchWriter::in_format(backend.catalog.format());
            drafts.push(Self { object: backend.new_object(), writer, files, names, former_names });
        }
        let draft = &mut drafts[at];
        draft.files.push(file.as_hunted(draft.object));
        draft.names.extend(names);
        draft.former_names.extend(former);
        draft
    }
}

fn names_of(file: &FileEntry) -> BTreeSet<String> {
    let earlier = file.facts.stream.iter().flat_map(|stream| stream.alerted_as.clone());
    earlier.chain([file.name().to_owned()]).collect()
}

fn by_file(lines: Vec<OldLine>) -> Vec<Vec<OldLine>> {
    let mut by_file = BTreeMap::<_, Vec<OldLine>>::new();
    for line in lines {
        by_file.entry((line.file.source, line.file.key.clone(), line.file.id)).or_default().push(line);
    }
    let mut files = Vec::from_iter(by_file.into_values());
    files.iter_mut().for_each(|lines| lines.sort_unstable_by_key(|line| line.record));
    files
}

impl Recording<'_> {
    /// How many alerts [`Self::record`] would raise.
    pub async fn count(&self, lines: Vec<OldLine>) -> Result<u64> {
        let (ledger, mut count) = (self.backend.catalog.ledger(), 0);
        for files in by_file(lines).chunks(FILES_PER_COMMIT) {
            let (owed, _) = self.owed(&ledger, files).await?;
            count += owed.iter().flat_map(|(_, new)| new).filter(|it| it.alerts).count() as u64;
        }
        Ok(count)
    }

    /// Takes all the lines that a search found. Gives the times of those that must be hunted again.
    pub async fn record(&self, lines: Vec<OldLine>) -> Result<Unread> {
        let files = by_file(lines);
        let commits = Vec::from_iter(files.chunks(FILES_PER_COMMIT).map(|files| self.record_files(files)));
        stream::iter(commits).buffered(COMMITS_AT_ONCE).try_concat().await
    }

    async fn record_files(&self, files: &[Vec<OldLine>]) -> Result<Unread> {
        loop {
            let (mut commands, unread) = self.prepare(files).await?;
            if commands.is_empty() {
                return Ok(unread);
            }
            let registers = vec![self.progress.update(RegisterChange::Keep)];
            commands.insert(0, Command::Transact { registers, alerts: Vec::new() });
            match self.backend.catalog.commit(Command::Together(commands)).await {
                Ok(_) => return Ok(unread),
                Err(CommitError::Refused(
                    Refusal::FilesChanged(_)
                    | Refusal::UnknownSource(_)
                    | Refusal::Fenced(_)
                    | Refusal::AlertedMeanwhile,
                )) => {}
                // The list has been removed, or another node has gone ahead. This one's progress will be refused too.
                Err(CommitError::Refused(Refusal::RegisterChanged(_))) => return Ok(unread),
                Err(error) => return Err(error.into()),
            }
        }
    }

    async fn owed(
        &self,
        ledger: &Ledger,
        files: &[Vec<OldLine>],
    ) -> Result<(Vec<(Box<FileEntry>, Vec<Owed>)>, Unread)> {
        let rule = self.list.rule();
        let lookups = Vec::from_iter(files.iter().map(|lines| holder_of(ledger, &lines[0])));
        let holders: Vec<_> = stream::iter(lookups).buffered(LOOKUPS_AT_ONCE).try_collect().await?;
        let (mut owed, mut lineages, mut unread) = (Vec::new(), Vec::new(), Unread::new());
        let held = files.iter().zip(&holders).filter_map(|(lines, holder)| match holder {
            Holder::File(file) => Some((&**file, &lines[..])),
            _ => None,
        });
        let is_settled =
            |file: &FileEntry| self.entries.iter().all(|it| it.added.revision <= file.facts.listed.version);
        let mut are_shown = shown_elsewhere(ledger.snapshot(), &Vec::from_iter(held), is_settled).into_iter();
        for (lines, holder) in files.iter().zip(holders) {
            match holder {
                Holder::File(file) => {
                    let matches = self.matches_in(&file, lines, &are_shown.next().unwrap_or_default());
                    if let Some(state) =
                        ledger.snapshot().source(file.file.source).filter(|_| !matches.is_empty())
                    {
                        lineages.push(lineage_of(&file, &state.source.name, &rule));
                        owed.push((file, matches));
                    }
                }
                Holder::Rest => {
                    let time =
                        lines.iter().fold(TimeRange::EMPTY, |all, it| all.hull(TimeRange::at(it.time)));
                    unread.push((time, format!("{} changed while it was hunted", lines[0].file.key)));
                }
                Holder::Nobody => {}
            }
        }
        let histories = Recorded::read(self.backend, &lineages, former_names).await?;
        let new = move || {
            let all = owed.into_iter().zip(histories);
            all.map(|((file, matches), recorded)| (file, unrecorded(matches, &recorded, &rule))).collect()
        };
        Ok((compute(new).await?, unread))
    }

    /// Uploads the alerts that are owed according to the latest ledger.
    async fn prepare(&self, files: &[Vec<OldLine>]) -> Result<(Vec<Command>, Unread)> {
        let (ledger, rule) = (self.backend.catalog.ledger(), Arc::new(self.list.rule()));
        let (owed, unread) = self.owed(&ledger, files).await?;
        let (backend, snapshot, list) = (self.backend.clone(), ledger.snapshot().clone(), self.list.clone());
        let hash = rule_hash(&rule.id);
        let batches = compute(move || {
            let mut drafts = Vec::<Draft>::new();
            for (file, new) in owed {
                if !new.is_empty() {
                    let writer = &mut Draft::place(&file, &mut drafts, &backend).writer;
                    new.into_iter().for_each(|Owed { listing, line, alerts }| {
                        push(writer, &snapshot, (&list, &rule), (listing, alerts), (&file, &line))
                    });
                }
            }
            Vec::from_iter(
                drafts.into_iter().filter_map(|mut it| Some((it.writer.finish(it.object)?, it.files))),
            )
        })
        .await?;
        if batches.is_empty() {
            return Ok((Vec::new(), unread));
        }
        let mut numbering = Numbering::new(self.backend.clone());
        let (mut files, mut alerts, mut uploads) = (Vec::new(), Vec::new(), Vec::new());
        for (batch, of_batch) in batches {
            let batch = numbering.number(batch).await?;
            uploads.push(self.backend.upload(ObjectKind::Alerts, batch.meta.object, batch.bytes));
            files.extend(of_batch);
            alerts.push(batch.meta);
        }
        stream::iter(uploads).buffer_unordered(LOOKUPS_AT_ONCE).try_collect::<()>().await?;
        let record = Command::RecordHunt { files, alerts, rule: hash };
        Ok(([record].into_iter().chain(numbering.command()).collect(), unread))
    }

    /// For the entries that are newer than the file's commit.
    fn matches_in(&self, file: &FileEntry, lines: &[OldLine], are_shown: &[bool]) -> Vec<Owed> {
        let pairs = (lines.iter().zip(are_shown))
            .flat_map(|it| it.0.targets.iter().map(move |&at| (self.entries[at as usize], it)));
        let later = pairs.filter(|(entry, _)| entry.added.revision > file.facts.listed.version);
        let owed = |(entry, (line, is_shown)): (&Entry, (&OldLine, &bool))| Owed {
            listing: Listing::new(entry, entry.rank().id, line.time_guessed),
            line: line.clone(),
            alerts: !is_shown,
        };
        later.map(owed).collect()
    }
}

/// Empty if the list has never matched in the file.
fn lineage_of(file: &FileEntry, source: &str, rule: &RuleInfo) -> Lineage {
    let mut lineage = Lineage { source: source.to_owned(), ..Lineage::default() };
    if file.facts.stream.as_ref().is_none_or(|stream| stream.matched.contains(&rule_hash(&rule.id))) {
        lineage.batches.extend(&file.alerts);
        lineage.names = names_of(file);
    }
    lineage
}

/// A file may hold equal lines of which only some have alerted, so they are set against the recorded
/// ones one for one. If those are lost without a trace, it alerts: a historical alert twice loses nothing, and pages nobody.
fn unrecorded(matches: Vec<Owed>, recorded: &Recorded, rule: &RuleInfo) -> Vec<Owed> {
    let claim = |Owed { listing, line, .. }: &Owed| {
        Some((
            recorded.as_recorded(&listing.subject(rule), &String::from_utf8_lossy(&line.raw))?,
            line.record,
        ))
    };
    let claims = Vec::from_iter(matches.iter().map(claim));
    let unfounded = recorded.unfounded(claims.iter().flatten().copied().collect(), &Ceded::default());
    let new = matches
        .into_iter()
        .zip(claims)
        .filter(|(_, claim)| claim.is_none_or(|it| unfounded.binary_search(&it).is_ok()));
    new.map(|(matched, _)| matched).collect()
}

/// With the ID that indexing would have given it.
pub(super) fn push(
    writer: &mut BatchWriter,
    snapshot: &Snapshot,
    (list, rule): (&List, &Arc<RuleInfo>),
    (listing, alerts): (Listing, bool),
    (file, line): (&FileEntry, &OldLine),
) {
    let Some(state) = snapshot.source(file.file.source) else { return };
    let origin = file.facts.stream.as_ref().and_then(|it| it.origin.as_ref());
    let log = log_of(&state.source, origin.map_or(file.name(), |(key, _)| key));
    let (group, tallies) = (listing.group(list, None), Vec::new());
    let matched =
        Match { rule, alerts, is_time_guessed: line.time_guessed, group, tallies, combination: None };
    let line = MatchedLine {
        source: &state.source,
        file: &FileRef { key: file.name().to_owned(), ..file.file.clone() },
        generation: file.facts.generation,
        origin,
        log: (line.has_own_time && TimeRange::ALL.contains(line.time)).then_some(&log),
        record: line.record,
        time: line.time,
        historical: true,
        raw: &line.raw,
    };
    writer.push_listed(listing, matched, line);
}

pub(super) async fn holder_of(
    ledger: &Ledger,
    OldLine { file, .. }: &OldLine,
) -> std::result::Result<Holder, AlertsError> {
    let has_lines = |entry: &FileEntry| matches!(entry.outcome, FileOutcome::Indexed { .. });
    if let Some(entry) = ledger.entry_of(file).await?.filter(has_lines) {
        return Ok(Holder::File(entry.into()));
    }
    let is_its_rest = |entry: &FileEntry| {
        has_lines(entry)
            && entry.file.version.modified == file.version.modified
            && entry.facts.stream.as_ref().is_none_or(|stream| stream.is_rest)
    };
    let has_rest = ledger.displaced(file.source, &file.key).await?.iter().any(is_its_rest);
    Ok(if has_rest { Holder::Rest } else { Holder::Nobody })
}
