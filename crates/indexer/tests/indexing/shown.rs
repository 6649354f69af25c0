//! What a search for every line of a local source would find.

use std::path::Path;

use spoor_model::FIRST_ASIDE;
use spoor_records::{BlockReader, own_records};
use spoor_segment::SegmentReader;
use spoor_store::Reader;

use crate::cluster::Cluster;

#[derive(Debug, Default)]
pub struct Shown {
    /// Each with its file's key.
    pub lines: Vec<(String, String)>,
    /// Lines that a count includes, but that are not in their files any more.
    pub unreadable: usize,
    /// Some file has failed, or is cut short.
    pub has_gap: bool,
}

pub async fn shown(cluster: &Cluster, root: &Path) -> Shown {
    let (snapshot, index) =
        (cluster.node().catalog.confirmed().await.unwrap(), Reader::from(cluster.index.clone()));
    let mut shown =
        Shown { has_gap: snapshot.sources().any(|state| state.gap().is_some()), ..Shown::default() };
    for segment in snapshot.segments() {
        let reader = SegmentReader::new(index.clone(), &segment.meta).unwrap();
        let blocks = reader.blocks_of(|id| !segment.hidden.contains(&id), segment.meta.time).await.unwrap();
        for block in blocks.into_iter().filter(|block| block.info.first_record < FIRST_ASIDE) {
            let (info, sidecar) = (&block.info, block.sidecar.read(&index).await.unwrap());
            let file = std::fs::read(root.join(&info.file.key)).unwrap_or_default();
            let raw = file.get(info.raw.start as usize..info.raw.end as usize).unwrap_or_default();
            match BlockReader::default().open(info, raw, &sidecar) {
                Ok(opened) => shown.lines.extend(
                    opened
                        .records()
                        .map(|it| (info.file.key.clone(), String::from_utf8_lossy(it.bytes).into())),
                ),
                Err(_) => shown.unreadable += own_records(info).unwrap() as usize,
            }
        }
    }
    shown
}
