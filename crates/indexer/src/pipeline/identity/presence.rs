//! Asks the store whether a file still has an entry's text. The ledger lags behind it.

use object_store::ObjectStoreExt;
use spoor_catalog::{FileOutcome, Mark};
use spoor_model::{FileVersion, Timestamp};
use spoor_store::{ReadError, object_path};

use super::earlier::Earlier;
use super::sections::lengths_in;
use super::subject::{Context, Seen, Subject, blocking};
use crate::pipeline::fetch::origin::Origin;
use crate::pipeline::local::folder::Stat;
use crate::pipeline::local::old_logs::has_drafts_name;
use crate::pipeline::text::marks::Marker;
use crate::versions::kept::KeptVersions;

/// How much of a changed file is compared.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Proof {
    WholeText,
    /// Enough if nothing is taken from a text that is present, and a live log may be large.
    Head,
    /// Likewise, and a file under a draft's name counts, though it shows no lines.
    HeadOrDraft,
}

/// Whether the entry was last read from this inode. A deleted file's number is soon given to another.
pub(super) fn has_inode_of(earlier: &Earlier, file: &Stat) -> bool {
    earlier.entry.file.version.etag.inode() == file.version.etag.inode()
        && earlier.stream().and_then(|it| it.identity).is_none_or(|it| it == file.identity)
}

/// `None` unless the source has such a file.
pub(super) async fn look(subject: &Subject<'_>, key: &str) -> Result<Option<Seen>, ReadError> {
    if key.starts_with("../") || subject.exclusions.contain(key) {
        return Ok(None);
    }
    let key = key.to_owned();
    match (&subject.origin, subject.folder.clone()) {
        (_, Some(folder)) => {
            let seen = |stat: Stat, key| Seen {
                key,
                version: stat.version.clone(),
                stat: Some(stat),
                readable_bytes: None,
            };
            blocking(move || folder.stat(&key).ok().map(|stat| seen(stat, key))).await
        }
        (Origin::Bucket(reader) | Origin::Skipped(reader), None) => {
            match reader.store().head(&object_path(&key)).await.map_err(ReadError::from) {
                Ok(meta) => {
                    let modified = Timestamp(meta.last_modified.timestamp_nanos_opt().unwrap_or_default());
                    let version = FileVersion::new(meta.e_tag.unwrap_or_default(), meta.size, modified);
                    Ok(Some(Seen::object(key, version)))
                }
                Err(ReadError::Missing) => Ok(None),
                Err(error) => Err(error),
            }
        }
        _ => Ok(None),
    }
}

/// The file, other than the subject's, that starts with the entry's text.
pub(super) async fn holder_of(
    context: &Context<'_>,
    subject: &Subject<'_>,
    earlier: &Earlier,
    proof: Proof,
) -> Result<Option<Seen>, ReadError> {
    let entry = &earlier.entry;
    let is_whole =
        matches!(entry.outcome, FileOutcome::Indexed { .. } | FileOutcome::Expired) && !earlier.is_rest();
    let is_overwritten = entry.facts.overwritten || earlier.is_overwritten;
    if !is_whole || is_overwritten || (subject.folder.is_none() && earlier.name == subject.file.key) {
        return Ok(None);
    }
    let has_its_key = !entry.facts.gone && !entry.is_displaced();
    let named = match look(subject, &earlier.name).await {
        // What cannot be looked at has not been seen to leave.
        Err(ReadError::Denied(_) | ReadError::Archived) if has_its_key => {
            return Ok(Some(Seen::object(earlier.name.clone(), entry.file.version.clone())));
        }
        Err(ReadError::Denied(_) | ReadError::Archived) => None,
        named => named?,
    };
    let is_its_inode = |file: &Seen| file.stat.as_ref().is_some_and(|stat| has_inode_of(earlier, stat));
    let mut files = Vec::new();
    if !named.as_ref().is_some_and(is_its_inode) {
        let names = other_names(subject, earlier).await?;
        for key in names.into_iter().filter(|it| proof == Proof::HeadOrDraft || !has_drafts_name(it)) {
            files.extend(look(subject, &key).await?.filter(is_its_inode));
        }
    }
    files.extend(named.filter(|file| has_its_key || is_its_inode(file)));
    for file in files.into_iter().filter(|file| file.key != subject.file.key) {
        if file.version.same_content(&entry.file.version) {
            return Ok(Some(file));
        }
        match has_text(context, subject, earlier, &file, proof).await? {
            Some(false) => {}
            // Only the version that was read is known to have it. So a copy of that is looked at again, until this one can be.
            None if file.stat.is_none() => {
                return Ok(Some(Seen::object(file.key, entry.file.version.clone())));
            }
            Some(true) | None => return Ok(Some(file)),
        }
    }
    Ok(None)
}

/// For a gone object with whose text the subject starts. Its bucket's delete marker tells whether the subject was there first.
pub(super) async fn was_deleted_after(
    context: &Context<'_>,
    subject: &Subject<'_>,
    earlier: &Earlier,
) -> Result<bool, ReadError> {
    let (written, read) = (&subject.file.version, &earlier.entry.file.version);
    let may_be_moved = earlier.whole.is_some() && read.id.is_some() && !earlier.name.starts_with("../");
    let Some(kept) = KeptVersions::of(context.node, &subject.source).filter(|_| may_be_moved) else {
        return Ok(false);
    };
    match kept.history(&earlier.name, |it| it.id == read.id).await {
        Ok(history) => Ok(history.was_deleted_after(written)),
        Err(ReadError::Denied(_)) => Ok(false),
        Err(error) => Err(error),
    }
}

/// The names that its inode may have now.
async fn other_names(subject: &Subject<'_>, earlier: &Earlier) -> Result<Vec<String>, ReadError> {
    let Some((folder, inode)) = subject.folder.clone().zip(earlier.entry.file.version.etag.inode()) else {
        return Ok(Vec::new());
    };
    let name = earlier.name.clone();
    let mut names = blocking(move || folder.names_near(&name, inode)).await?;
    names.retain(|it| *it != earlier.name);
    Ok(names)
}

/// `None` if the file cannot be read.
async fn has_text(
    context: &Context<'_>,
    subject: &Subject<'_>,
    earlier: &Earlier,
    file: &Seen,
    proof: Proof,
) -> Result<Option<bool>, ReadError> {
    match (earlier.stream(), earlier.checksums.clone()) {
        (Some(stream), _) => {
            let mark = stream.head.filter(|_| proof != Proof::WholeText).unwrap_or(stream.mark);
            starts_with(context, subject, file, mark).await
        }
        (None, Some(checksums)) => {
            let read = subject.read_text(context.tools, file, |text| lengths_in(text, &[Some(checksums)]));
            Ok(unless_unreadable(read.await)?.map(|lengths| lengths[0].is_some()))
        }
        // Nothing tells, so a file that has not shrunk is believed to have grown.
        (None, None) => Ok(Some(file.version.size > earlier.entry.file.version.size)),
    }
}

/// `None` if the file cannot be read.
pub(super) async fn starts_with(
    context: &Context<'_>,
    subject: &Subject<'_>,
    file: &Seen,
    mark: Mark,
) -> Result<Option<bool>, ReadError> {
    let read = move |text: &mut dyn std::io::Read| {
        Marker::stopping_at([mark.bytes]).read_text(text).has_passed(mark)
    };
    unless_unreadable(subject.read_text(context.tools, file, read).await)
}

/// Another file's troubles must not fail the subject. One that changes meanwhile has the subject looked at again.
pub(super) fn unless_unreadable<T>(read: Result<Option<T>, ReadError>) -> Result<Option<T>, ReadError> {
    match read {
        Err(ReadError::Denied(_) | ReadError::Archived) => Ok(None),
        Err(ReadError::Missing) => Err(ReadError::Changed),
        read => read,
    }
}
