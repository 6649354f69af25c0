//! Records the old lines that a hunt has found, unless a file's own commit has settled them or they have alerted before.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{Command, CommitError, FileEntry, FileOutcome, Ledger, Refusal, RegisterChange};
use spoor_lists::{Entry, OldLine, Progress};
use spoor_model::rotation::former_names;
use spoor_model::{FileId, ObjectKind, RuleInfo, TimeRange};

use crate::batch::{BatchWriter, Lineage, ListMatch, Listing, Recorded, Unrecorded, rule_hash};
use crate::error::{AlertsError, Result};
use crate::stored::{Backend, compute};

const FILES_PER_COMMIT: usize = 500;
const COMMITS_AT_ONCE: usize = 4;
const LOOKUPS_AT_ONCE: usize = 64;

type Unread = Vec<(TimeRange, String)>;

pub(super) struct Recording<'a> {
    pub backend: &'a Backend,
    pub rule: Arc<RuleInfo>,
    pub progress: &'a Progress,
    /// The hunt's targets.
    pub entries: &'a [&'a Entry],
}

/// Whose the lines of a file are by now.
enum Holder {
    File(Box<FileEntry>),
    /// A later version has taken some of them, and the others are in a rest that the search did not see.
    Rest,
    /// They have passed to a file whose commit settled them, or have left the index.
    Nobody,
}

impl Recording<'_> {
    /// Takes all the lines that a search found. Gives the times of those that must be hunted again.
    pub async fn record(&self, lines: Vec<OldLine>) -> Result<Unread> {
        let mut by_file = BTreeMap::<_, Vec<OldLine>>::new();
        for line in lines {
            by_file.entry((line.file.source, line.file.key.clone(), line.file.id)).or_default().push(line);
        }
        let mut files = Vec::from_iter(by_file.into_values());
        files.iter_mut().for_each(|lines| lines.sort_unstable_by_key(|line| line.record));
        let commits = Vec::from_iter(files.chunks(FILES_PER_COMMIT).map(|files| self.record_files(files)));
        stream::iter(commits).buffered(COMMITS_AT_ONCE).try_concat().await
    }

    async fn record_files(&self, files: &[Vec<OldLine>]) -> Result<Unread> {
        loop {
            let (command, unread) = self.prepare(files).await?;
            let Some(command) = command else { return Ok(unread) };
            let registers = vec![self.progress.update(RegisterChange::Keep)];
            let is_still_wanted = Command::Transact { registers, alerts: Vec::new() };
            match self.backend.catalog.commit(Command::Together(vec![is_still_wanted, command])).await {
                Ok(_) => return Ok(unread),
                Err(CommitError::Refused(
                    Refusal::FilesChanged(_) | Refusal::UnknownSource(_) | Refusal::Fenced(_),
                )) => {}
                // The list has been removed, or another node has gone ahead. This one's progress will be refused too.
                Err(CommitError::Refused(Refusal::RegisterChanged(_))) => return Ok(unread),
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Uploads the alerts that are owed according to the latest ledger.
    async fn prepare(&self, files: &[Vec<OldLine>]) -> Result<(Option<Command>, Unread)> {
        let (ledger, rule) = (self.backend.catalog.ledger(), rule_hash(&self.rule.id));
        let lookups = Vec::from_iter(files.iter().map(|lines| holder_of(&ledger, &lines[0])));
        let holders: Vec<_> = stream::iter(lookups).buffered(LOOKUPS_AT_ONCE).try_collect().await?;
        let time_of = |lines: &[OldLine]| {
            lines.iter().fold(TimeRange::EMPTY, |all, it| all.hull(TimeRange::at(it.time)))
        };
        let (mut owed, mut lineages, mut unread) = (Vec::new(), Vec::new(), Unread::new());
        for (lines, holder) in files.iter().zip(holders) {
            let file = match holder {
                Holder::File(file) => file,
                Holder::Rest => {
                    unread
                        .push((time_of(lines), format!("{} changed while it was hunted", lines[0].file.key)));
                    continue;
                }
                Holder::Nobody => continue,
            };
            let matches = self.matches_in(&ledger, &file, lines);
            let Some(first) = matches.first() else { continue };
            let mut lineage = Lineage { source: first.source.name.clone(), ..Lineage::default() };
            if file.facts.stream.as_ref().is_none_or(|stream| stream.matched.contains(&rule)) {
                lineage.batches.extend(&file.alerts);
                lineage.names.extend(file.facts.stream.iter().flat_map(|stream| stream.alerted_as.clone()));
                lineage.names.insert(file.name().to_owned());
            }
            lineages.push(lineage);
            owed.push((file, matches, time_of(lines)));
        }
        let histories = Recorded::read(self.backend, &lineages, former_names).await?;
        let object = self.backend.new_object();
        let (batch, hunted, unread) = compute(move || {
            let (mut writer, mut unrecorded) = (BatchWriter::default(), Unrecorded::default());
            let mut hunted = BTreeMap::<FileId, _>::new();
            for ((file, matches, time), recorded) in owed.into_iter().zip(histories) {
                if recorded.is_damaged {
                    unread.push((time, format!("the earlier alerts of {} cannot be read", file.name())));
                    continue;
                }
                hunted.insert(file.id_of_blocks(), file.as_hunted());
                matches
                    .into_iter()
                    .filter_map(|it| unrecorded.sift(it, &recorded))
                    .for_each(|it| writer.push_listed(it));
            }
            unrecorded.finish().for_each(|it| writer.push_listed(it));
            (writer.finish(object), hunted, unread)
        })
        .await?;
        let Some(batch) = batch else { return Ok((None, unread)) };
        self.backend.upload(ObjectKind::Alerts, object, batch.bytes).await?;
        let files = batch.files.iter().map(|id| hunted[id].clone()).collect();
        Ok((Some(Command::RecordHunt { files, alerts: batch.meta, rule }), unread))
    }

    /// For the entries that are newer than the file's commit.
    fn matches_in(&self, ledger: &Ledger, file: &FileEntry, lines: &[OldLine]) -> Vec<ListMatch> {
        let Some(state) = ledger.snapshot().source(file.file.source) else { return Vec::new() };
        let pairs = lines
            .iter()
            .flat_map(|line| line.targets.iter().map(move |&at| (line, self.entries[at as usize])));
        let matched = |(line, entry): (&OldLine, &Entry)| ListMatch {
            rule: self.rule.clone(),
            listing: Listing::new(entry, entry.rank().id, line.time_guessed),
            source: state.source.clone(),
            file: line.file.clone(),
            generation: file.facts.generation,
            record: line.record,
            time: line.time,
            historical: true,
            alerts: true,
            raw: line.raw.clone(),
        };
        pairs.filter(|(_, entry)| entry.added.revision > file.facts.lists_version).map(matched).collect()
    }
}

async fn holder_of(
    ledger: &Ledger,
    OldLine { file, .. }: &OldLine,
) -> std::result::Result<Holder, AlertsError> {
    let has_lines = |entry: &FileEntry| matches!(entry.outcome, FileOutcome::Indexed { .. });
    if let Some(entry) = ledger.entry_of(file).await?.filter(has_lines) {
        return Ok(Holder::File(entry.into()));
    }
    let is_its_rest = |entry: &FileEntry| {
        has_lines(entry)
            && (entry.file.version.modified == file.version.modified || file.may_be_start_of(&entry.file))
            && entry.facts.stream.as_ref().is_none_or(|stream| stream.is_rest)
    };
    let has_rest = ledger.displaced(file.source, &file.key).await?.iter().any(is_its_rest);
    Ok(if has_rest { Holder::Rest } else { Holder::Nobody })
}
