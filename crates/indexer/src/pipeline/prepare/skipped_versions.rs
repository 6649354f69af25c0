//! An object may be overwritten or deleted before it is read. If its bucket has kept those versions, each is indexed in turn, as
//! if it had been found in time.

use std::future::ready;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{CatalogError, FileEntry, FileFailure, FileOutcome, Ledger};
use spoor_model::{FileVersion, Timestamp, VersionId};
use spoor_store::{OldVersion, ReadError, Reader, Versions, object_path};

use crate::kept_versions::{KeptVersions, had_its_turn, is_same_upload};
use crate::node::Node;
use crate::object_bytes::Object;
use crate::pipeline::admit::{Admitted, Turn, admit};
use crate::pipeline::fetch::origin::Origin;
use crate::pipeline::identity::{Context, has_two_times};
use crate::pipeline::index::crew::FileResult;
use crate::protocol::LeasedFile;
use crate::task::{Outcome, Reason, Task};

/// One turn passes over no more, so that each ends soon and commits a version.
const VERSIONS_COMPARED: u64 = 64;
const BYTES_COMPARED: u64 = 256 << 20;
const COMPARISONS_AT_ONCE: usize = 4;

fn unavailable(error: impl ToString) -> ReadError {
    ReadError::Unavailable(error.to_string())
}

/// True if the file is now an older version than it was. `continues_own` says that it starts with its key's last text, and `read`
/// which upload it has proved to be.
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
    let known = last_known(context.ledger, file).await.map_err(unavailable)?;
    let retained_from = context.ledger.snapshot().source(source.id).map(|it| it.retained_from);
    let since = match &known {
        Some(known) if known.id.is_some() => Some(known.modified),
        _ if file.item.historical => None,
        _ => kept.since.and(kept.since.max(retained_from).max(known.as_ref().map(|it| it.modified))),
    };
    let is_too_early = |it: &FileVersion| since.is_none_or(|since| it.modified.seconds() < since.seconds());
    if is_too_early(&current) && !file.is_skipped_version() {
        return Ok(false);
    }
    let is_known = |it: &FileVersion| {
        // The known one may have expired.
        known.as_ref().is_some_and(|known| is_same_upload(known, it))
            || (is_too_early(it) && it.id != current.id)
    };
    let Versions { newest_first, last_deleted, .. } = match kept.after((node, &source), key, is_known).await {
        Err(ReadError::Denied(cause)) => {
            // Most new keys have had no other version.
            if known.is_some() && read.is_none() {
                tracing::warn!(
                    source.name,
                    key,
                    cause,
                    "versions that were overwritten unread are not found"
                );
            }
            return unless_unproved;
        }
        listed => listed?,
    };
    let is_current =
        |it: &FileVersion| it.same_content(&current) && (current.id.is_none() || it.id == current.id);
    let Some(at) = newest_first.iter().position(is_current) else { return unless_unproved };
    let was_deleted = |it: &FileVersion| last_deleted >= Some(it.modified);
    let (current, is_skipped) = (&newest_first[at], file.is_skipped_version());
    give_turn(file, current, is_skipped && was_deleted(current));
    let says_more = |it: &&FileVersion| {
        it.size > 0 && !it.same_content(current) && known.as_ref().is_none_or(|known| !it.same_content(known))
    };
    let owed = Vec::from_iter(newest_first[at..].iter().rev().filter(says_more).cloned());
    let outgrown =
        if continues_own { count_outgrown((context.node, &logs, key), &owed, current).await? } else { 0 };
    for version in &owed[outgrown..] {
        if let Some(old) = OldVersion::of(&logs, object_path(key), version)
            && old.can_be_read().await?
            && make_new(context, file, version).await?
        {
            file.origin = Origin::Skipped(logs);
            give_turn(file, version, was_deleted(version));
            return Ok(true);
        }
    }
    Ok(false)
}

fn give_turn(file: &mut Admitted, version: &FileVersion, was_deleted: bool) {
    file.turn = Turn::HasCome { was_deleted };
    let own = Arc::make_mut(&mut Arc::make_mut(&mut file.item).file);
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
    owed: &[FileVersion],
    current: &FileVersion,
) -> Result<usize, ReadError> {
    let scheduler = &node.config.scheduler;
    let most = (BYTES_COMPARED / current.size.max(1)).clamp(1, VERSIONS_COMPARED) as usize;
    let is_outgrown = |at: usize| async move {
        Object { scheduler, logs, key, version: owed.get(at + 1).unwrap_or(current) }
            .goes_on_from(&owed[at])
            .await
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

/// The last version of its key that has had its turn, here or in the source that had the key before.
async fn last_known(ledger: &Ledger, file: &Admitted) -> Result<Option<FileVersion>, CatalogError> {
    let (source, key) = (file.item.source.id, &file.item.file.key);
    let entries = match &file.replaces {
        Some(own) if had_its_turn(own) => vec![own.clone()],
        Some(_) => ledger.displaced(source, key).await?,
        None => file.plan.sources().filter(|it| it.file.source != source).cloned().collect(),
    };
    let order = |it: &FileEntry| -> (Timestamp, _) { (it.file.version.modified, it.facts.generation) };
    Ok(entries.into_iter().filter(had_its_turn).max_by_key(order).map(|it| it.file.version))
}

/// A bucket renames, compresses and joins objects by writing another and deleting them. Gives what to record in place of a
/// deleted version's lines, if a later object has them all or may have.
pub(crate) async fn if_it_lives_on(
    context: &Context<'_>,
    file: &Admitted,
    result: &FileResult,
) -> Result<Option<FileOutcome>, ReadError> {
    let is_alone = file.turn == Turn::HasCome { was_deleted: true } && file.plan.sources().next().is_none();
    let Some(opening) = result.opening.filter(|_| is_alone && result.read.is_ok()) else { return Ok(None) };
    let (ledger, own) = (context.ledger, &file.item.file);
    let is_later =
        |it: &FileEntry| it.name() != own.key && it.file.version.written_by() >= own.version.modified;
    for lead in ledger.leads(own.source, opening.clue()).await.map_err(unavailable)? {
        let heir = ledger.follow(own.source, &lead).await.map_err(unavailable)?.filter(is_later);
        if heir.and_then(|it| it.facts.stream).is_some_and(|it| it.mark == result.mark) {
            return Ok(Some(FileOutcome::Forgotten));
        }
    }
    let Some(row) = result.first_row.as_ref().filter(|_| has_two_times(result.findings.stated)) else {
        return Ok(None);
    };
    let gap = FileOutcome::Failed(FileFailure::DeletedUnread);
    Ok(row.holders(context, &file.subject(context.node)).await?.iter().any(is_later).then_some(gap))
}
