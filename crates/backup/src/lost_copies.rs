//! A segment of copies that the index has lost is dropped once its files have moved on, and only gaps are left of it.
//! An earlier backup may then have the last copy of those lines.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{CatalogError, FileEntry, Lead, Ledger};
use spoor_model::SegmentId;
use spoor_model::rotation::{former_names, previous_generation};

const LOOKUPS_AT_ONCE: usize = 64;
const GENERATIONS_BACK: usize = 16;

/// The segments of the `earlier` ledger with copies of texts that are gaps now.
pub(crate) async fn lost_copies(now: &Ledger, earlier: &Ledger) -> Result<BTreeSet<SegmentId>, CatalogError> {
    let troubled = Vec::from_iter(now.snapshot().sources().map(|state| now.troubled_files(state.source.id)));
    let gaps = stream::iter(troubled)
        .flatten()
        .try_filter(|it| std::future::ready(it.is_gap() && !it.facts.dismissed));
    gaps.map_ok(|gap| copies_of(gap, earlier)).try_buffered(LOOKUPS_AT_ONCE).boxed().try_concat().await
}

async fn copies_of(gap: FileEntry, earlier: &Ledger) -> Result<BTreeSet<SegmentId>, CatalogError> {
    let generations = std::iter::successors(Some(gap.name().to_owned()), |name| previous_generation(name));
    let mut names = BTreeSet::from_iter(generations.take(GENERATIONS_BACK).chain(former_names(gap.name())));
    names.extend(gap.facts.stream.as_ref().and_then(|it| it.first_name.clone()));
    let mut segments = BTreeSet::new();
    for name in names {
        let entry = earlier.follow(gap.file.source, &Lead { name, stream: gap.stream_id() }).await?;
        let copied = entry.filter(|it| it.records() > 0 && (it.facts.copied || it.facts.copy_is_apart));
        for id in copied.map(|it| it.segments).unwrap_or_default() {
            segments.extend(earlier.live_segment(id).await?);
        }
    }
    Ok(segments)
}
