//! Answers for an entry without a mark whether a file starts with its text. Releases before 0.3.0 stored no marks, and nothing
//! else in the comparison asks which release an entry is of.

use std::io::Read;
use std::sync::Arc;

use spoor_store::ReadError;

use super::earlier::Earlier;
use super::sections::{Checksums, lengths_in};
use super::subject::{Context, Seen, Subject, unavailable};
use crate::pipeline::fetch::held_blocks::HeldBlocks;
use crate::pipeline::text::marks::Marker;

/// Fills in their checksums, whether they are copied, and whether the subject starts with them.
pub(super) async fn compare(
    context: &Context<'_>,
    subject: &Subject<'_>,
    file: &Seen,
    entries: &mut [Earlier],
) -> Result<(), ReadError> {
    let mut unmarked =
        Vec::from_iter(entries.iter_mut().filter(|it| !it.is_compared && it.stream().is_none()));
    if unmarked.is_empty() {
        return Ok(());
    }
    let of_rows = unmarked.iter().map(|it| &it.entry).collect();
    let mut held = HeldBlocks::of(context.node, context.ledger, of_rows).await.map_err(unavailable)?;
    for earlier in &mut unmarked {
        held.require_settled(&earlier.entry).map_err(unavailable)?;
        earlier.is_copied = earlier.entry.records() > 0 && held.may_have_copy(&earlier.entry);
        earlier.checksums = Checksums::of(&earlier.entry, held.take_rows(&earlier.entry)).map(Arc::new);
    }
    let all = Vec::from_iter(unmarked.iter().map(|it| it.checksums.clone()));
    let lengths = subject.read_text(context.tools, file, move |text| lengths_in(text, &all)).await?;
    for (at, earlier) in unmarked.into_iter().enumerate() {
        let old = &earlier.entry.file.version;
        let is_same_inode = old.etag.inode().is_some_and(|it| Some(it) == file.version.etag.inode());
        earlier.whole = match lengths.as_ref().and_then(|it| it[at]) {
            None if old.same_content(&file.version) => Some(u64::MAX),
            None if earlier.name == file.key || is_same_inode => {
                length_as_stored(context, subject, file, earlier).await?
            }
            length => length,
        };
    }
    Ok(())
}

/// An earlier release decoded some files otherwise, or not at all.
async fn length_as_stored(
    context: &Context<'_>,
    subject: &Subject<'_>,
    file: &Seen,
    earlier: &Earlier,
) -> Result<Option<u64>, ReadError> {
    let digest = Checksums::digest_of(&earlier.entry).map(Arc::new);
    let Some(checksums) = digest.or(earlier.checksums.clone()) else { return Ok(None) };
    let found = subject.read(context.tools, file, |stored| lengths_in(stored, &[Some(checksums)])[0]).await?;
    let Some(bytes) = found.flatten() else { return Ok(None) };
    let decode = move |stored: &mut dyn Read| Marker::stopping_at([u64::MAX]).read(&mut stored.take(bytes));
    Ok(subject.read(context.tools, file, decode).await?.map(|text| text.mark().bytes))
}

/// For a gap to keep, since it has no rows.
pub(super) fn checksums_of(earlier: &Earlier) -> Vec<u8> {
    earlier.checksums.as_deref().and_then(|it| postcard::to_stdvec(it).ok()).unwrap_or_default()
}
