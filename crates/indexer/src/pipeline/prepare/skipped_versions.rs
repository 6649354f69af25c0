//! An object may be overwritten or deleted before it is read. If its bucket has kept those versions, each is indexed in turn, as
//! if it had been found in time.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{Command, FileEntry, FileFacts, FileFailure, FileOutcome, PublishedFile};
use spoor_model::{FileRef, FileVersion, VersionId};
use spoor_store::{KeyHistory, OldVersion, ReadError, Reader, object_path};

use crate::node::Node;
use crate::object_bytes::Object;
use crate::pipeline::admit::{Admitted, Turn, admit};
use crate::pipeline::fetch::origin::Origin;
use crate::pipeline::identity::{Context, Predecessor, has_two_times};
use crate::pipeline::index::crew::FileResult;
use crate::protocol::LeasedFile;
use crate::task::{Outcome, Reason, Task};
use crate::versions::fingerprint::displaced_gap;
use crate::versions::judged::was_read;
use crate::versions::kept::KeptVersions;
use crate::versions::owed::Judged;

/// One turn passes over no more, so that each ends soon and commits a version.
const VERSIONS_COMPARED: u64 = 64;
const BYTES_COMPARED: u64 = 256 << 20;
const COMPARISONS_AT_ONCE: usize = 4;
/// A denial may be that of a credential which is being renewed.
const DENIALS_UNTIL_GAP: usize = 3;

fn unavailable(error: impl ToString) -> ReadError {
    ReadError::Unavailable(error.to_string())
}

/// True if the file must be compared again: it is now an older version, or the ledger has misled it on whether its key's last text had gone.
/// `continues_own` says that it starts with its key's last text, and `read` which upload it has proved to be.
pub(crate) async fn go_back(
    context: &Context<'_>,
    file: &mut Admitted,
    continues_own: bool,
    read: Option<&VersionId>,
) -> Result<bool, ReadError> {
    let (Origin::Bucket(logs) | Origin::Skipped(logs)) = file.origin.clone() else { return Ok(false) };
    let (node, source, id) = (context.node, file.item.source.clone(), &file.item.file.version.id);
    // Others may have come between it and the upload of the same bytes that was expected.
    let is_another_upload = read.is_some() && read != id.as_ref();
    let is_due = match file.item.is_redone {
        true => is_another_upload && id.is_some(),
        false => is_another_upload || file.turn == Turn::Unknown,
    };
    if !is_due {
        return Ok(false);
    }
    let key = &file.item.file.key.clone();
    let current = FileVersion { id: read.or(id.as_ref()).cloned(), ..file.item.file.version.clone() };
    // Unlike a read of the current object, one by ID does not prove that the ledger has no later version.
    let unless_unproved = if file.is_skipped_version() { Err(ReadError::Changed) } else { Ok(false) };
    let Some(kept) = KeptVersions::of(node, &source) else { return unless_unproved };
    give_turn(file, &current, false);
    let is_skipped = file.is_skipped_version();
    if !is_skipped && kept.owed_from.is_some_and(|from| current.modified < from) {
        return Ok(false);
    }
    let mut judged = Judged::of(context.ledger, &kept, key).await.map_err(unavailable)?;
    let listed = match is_skipped {
        true => kept.open_history(&judged).await,
        false => kept.history(key, |it| judged.has_passed(it) || it.modified < judged.owed_from).await,
    };
    let history = match listed {
        // They stay owed, and discovery finds them once they can be listed.
        Err(ReadError::Denied(_)) => return unless_unproved,
        listed => listed?,
    };
    let is_current =
        |it: &FileVersion| it.same_content(&current) && (current.id.is_none() || it.id == current.id);
    let Some(at) = history.newest_first.iter().position(is_current) else { return unless_unproved };
    let current = &history.newest_first[at];
    judged.learn(context.ledger, source.id, &history.newest_first).await.map_err(unavailable)?;
    let mut owed = judged.owed(&history.newest_first, at);
    let is_owed = owed.pop_if(|it| it.same_content(current)).is_some();
    if !is_owed && is_skipped {
        return unless_unproved;
    }
    give_turn(file, current, is_skipped && history.was_deleted_after(current));
    // Another object may have taken the lines of its key's last text, or its entry may be a gap.
    let may_have_grown =
        continues_own || judged.last.is_none() || file.replaces.as_ref().is_some_and(|it| it.records() == 0);
    let outgrown =
        if may_have_grown { count_outgrown((node, &logs, key), &history, &owed, current).await? } else { 0 };
    owed.extend(is_skipped.then(|| current.clone()));
    let (next, refused) = first_readable(&logs, key, &owed[outgrown..]).await?;
    record_gaps(context, file, refused.iter().filter(|it| !judged.is_gap(it)), &history).await?;
    let goes_back = next.is_some_and(|it| it != current);
    if (is_skipped && next.is_none())
        || (goes_back && !make_new(context, file, next.unwrap_or(current)).await?)
    {
        return unless_unproved;
    }
    // They are the start of the very next version only.
    file.outgrown = if refused.is_empty() { owed[..outgrown].to_vec() } else { Vec::new() };
    let chosen = next.unwrap_or(current);
    file.predecessor = judged.last.clone().and_then(|version| {
        let was_overwritten = history.is_unbroken(&version, chosen)?;
        // The ledger agrees with that, unless the key has been deleted since.
        (!was_overwritten || history.was_deleted_after(chosen))
            .then_some(Predecessor { version, was_overwritten })
    });
    let Some(next) = next.filter(|_| goes_back) else {
        // A version that was found late has taken its key since it was read, which only its ID tells.
        let is_back = !is_owed && current.size > 0 && !file.item.is_redone && !judged.has_bytes_of(current);
        return Ok(
            is_back || file.predecessor.as_ref().is_some_and(|it| !(it.was_overwritten && continues_own))
        );
    };
    file.origin = Origin::Skipped(logs);
    give_turn(file, next, history.was_deleted_after(next));
    Ok(true)
}

/// With those before it that the bucket keeps and will not give.
async fn first_readable<'v>(
    logs: &Reader,
    key: &str,
    versions: &'v [FileVersion],
) -> Result<(Option<&'v FileVersion>, Vec<FileVersion>), ReadError> {
    let (mut refused, mut denials) = (Vec::new(), 0);
    for version in versions {
        let Some(old) = OldVersion::of(logs, object_path(key), version) else { continue };
        loop {
            match old.range(0..1).await {
                Ok(_) => return Ok((Some(version), refused)),
                Err(ReadError::Denied(_)) if denials < DENIALS_UNTIL_GAP => denials += 1,
                Err(error @ ReadError::Unavailable(_)) => return Err(error),
                Err(_) => break refused.push(version.clone()),
            }
        }
    }
    Ok((None, refused))
}

/// A version that was listed and cannot be read is a failed file. It stays owed, so discovery tries it again.
async fn record_gaps(
    context: &Context<'_>,
    file: &Admitted,
    versions: impl Iterator<Item = &FileVersion>,
    history: &KeyHistory,
) -> Result<(), ReadError> {
    let FileRef { source, ref key, .. } = *file.item.file;
    let gap = |version: &FileVersion| {
        let (id, key) = displaced_gap(source, key, version);
        let outcome = FileOutcome::Failed(match history.is_deleted && *version == history.newest_first[0] {
            true => FileFailure::DeletedUnread,
            false => FileFailure::OverwrittenUnread,
        });
        let facts = FileFacts { reading: file.item.reading, ..FileFacts::default() };
        let (file, log) = (FileRef { id, source, key, version: version.clone() }, Some(Default::default()));
        (id, PublishedFile { file, replaces: None, outcome, facts, alerts: Vec::new(), log })
    };
    let files = Vec::from_iter(BTreeMap::from_iter(versions.map(gap)).into_values());
    if files.is_empty() {
        return Ok(());
    }
    tracing::warn!(source = file.item.source.name, key, "versions that its bucket keeps cannot be read");
    let publish = Command::Publish { files, segments: Vec::new(), alerts: Vec::new() };
    context.node.catalog.commit(publish).await.map(drop).map_err(unavailable)
}

fn give_turn(file: &mut Admitted, version: &FileVersion, was_deleted: bool) {
    file.turn = Turn::HasCome { was_deleted };
    let is_history = file.is_skipped_version() && version.written_by() < file.item.source.added_at;
    let item = Arc::make_mut(&mut file.item);
    item.historical |= is_history;
    let own = Arc::make_mut(&mut item.file);
    if own.version.same_content(version) {
        own.version.id.clone_from(&version.id);
    } else {
        own.version.clone_from(version);
        own.rank_after(file.replaces.as_ref().map(|it| &it.file));
    }
}

/// How many of the first versions are each the start of the next, and so need not be indexed. A log that only grows may be
/// uploaded faster than its versions could be indexed in turn.
async fn count_outgrown(
    (node, logs, key): (&Node, &Reader, &str),
    history: &KeyHistory,
    owed: &[FileVersion],
    current: &FileVersion,
) -> Result<usize, ReadError> {
    let scheduler = &node.config.scheduler;
    let most = (BYTES_COMPARED / current.size.max(1)).clamp(1, VERSIONS_COMPARED) as usize;
    let is_outgrown = |at: usize| async move {
        let version = owed.get(at + 1).unwrap_or(current);
        // After a deletion the same lines may be new events.
        Ok(history.is_unbroken(&owed[at], version) == Some(true)
            && Object { scheduler, logs, key, version }.goes_on_from(&owed[at]).await?)
    };
    let verdicts = stream::iter(0..owed.len().min(most)).map(is_outgrown).buffered(COMPARISONS_AT_ONCE);
    verdicts.try_take_while(|is| ready(Ok(*is))).try_fold(0, |count, _| ready(Ok(count + 1))).await
}

/// Where a file was only to be indexed again, this version is admitted in its place. False if its key is no longer wanted.
async fn make_new(
    context: &Context<'_>,
    file: &mut Admitted,
    version: &FileVersion,
) -> Result<bool, ReadError> {
    if !file.item.is_redone {
        return Ok(true);
    }
    let task = Task { reason: Reason::Fresh, rechecks: None, ..file.leased.task.clone() };
    let leased =
        LeasedFile { task: Task { version: version.clone(), ..task.clone() }, ..file.leased.clone() };
    match admit(context.node, context.ledger, vec![leased]).await.remove(0) {
        Ok(new) => {
            // The commit is refused if the entry that the listing went by has changed.
            let (position, replaces) = (file.position, file.replaces.take());
            *file = Admitted { position, replaces, leased: LeasedFile { task, ..new.leased }, ..new };
            Ok(true)
        }
        Err(Outcome::Stale) => Ok(false),
        Err(_) => Err(unavailable("a version that was skipped cannot be read yet")),
    }
}

/// A bucket renames, compresses and joins objects by writing another and deleting them. Gives what to record in place of a
/// deleted version's lines, if a later object has them all or may have.
pub(crate) async fn if_it_lives_on(
    context: &Context<'_>,
    file: &Admitted,
    result: &FileResult,
) -> Result<Option<FileOutcome>, ReadError> {
    let (is_alone, is_dated) = (file.plan.sources().next().is_none(), has_two_times(result.findings.stated));
    // One that goes on from its key's last text is as a rule read before the object that it became, but not if it was denied.
    let may_be_moved = file.turn == Turn::HasCome { was_deleted: true } && (is_alone || is_dated);
    let Some(opening) = result.opening.filter(|_| may_be_moved && result.read.is_ok()) else {
        return Ok(None);
    };
    let (ledger, own) = (context.ledger, &file.item.file);
    let is_later =
        |it: &FileEntry| it.name() != own.key && it.file.version.written_by() >= own.version.modified;
    for lead in ledger.leads(own.source, opening.clue()).await.map_err(unavailable)? {
        let Some(heir) = ledger.follow(own.source, &lead).await.map_err(unavailable)?.filter(is_later) else {
            continue;
        };
        if heir.facts.stream.as_ref().is_some_and(|it| it.mark == result.mark)
            || (is_dated && has_become(context, file, &heir).await?)
        {
            return Ok(Some(FileOutcome::Forgotten));
        }
    }
    let Some(row) = result.first_row.as_ref().filter(|_| is_alone && is_dated) else { return Ok(None) };
    let gap = FileOutcome::Failed(FileFailure::DeletedUnread);
    Ok(row.holders(context, &file.subject(context.node)).await?.iter().any(is_later).then_some(gap))
}

/// Whether a deleted version only grew until its key was deleted, and that other object has been read with those last bytes. It may
/// have grown itself since.
async fn has_become(context: &Context<'_>, file: &Admitted, heir: &FileEntry) -> Result<bool, ReadError> {
    let (node, FileRef { key, version, .. }) = (context.node, &*file.item.file);
    let (Origin::Skipped(logs), Some(kept)) = (&file.origin, KeptVersions::of(node, &file.item.source))
    else {
        return Ok(false);
    };
    let history = kept.history(key, |it| it.id == version.id).await?;
    let grown = history.newest_first.iter().find(|it| history.is_unbroken(version, it) == Some(true));
    let last = grown.unwrap_or(version);
    let as_moved = FileRef { key: heir.name().into(), version: last.clone(), ..heir.file };
    let was_moved = (heir.records() > 0 && heir.file.version.same_content(last))
        || was_read(context.ledger, &as_moved).await.map_err(unavailable)?;
    let last = Object { scheduler: &node.config.scheduler, logs, key, version: last };
    Ok(was_moved && (grown.is_none() || last.goes_on_from(version).await?))
}
