//! A file that is being overwritten in place is the start of its next text and the end of its last. The line where they meet
//! was never written, so it is in neither. Such a version is proved by the two: this finds the end that the index has.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use spoor_model::SourceId;
use spoor_store::Reader;
use tokio::task::spawn_blocking;

use super::held_blocks::HeldBlocks;
use super::whole_copy::assemble;
use crate::node::Node;
use crate::pipeline::local::file::open;

/// From where on the file equals the copy of its key's indexed text. Reading backwards meets a writer that goes forwards.
pub(crate) async fn old_end(node: &Node, source: SourceId, root: &Path, key: &str) -> Option<u64> {
    let ledger = node.catalog.ledger();
    let entry = ledger.file(source, key).await.ok()?.filter(|it| it.is_listed() && it.facts.copied)?;
    let rows = HeldBlocks::of(node, &ledger, vec![&entry]).await.ok()?.take_undamaged(&entry)?;
    let index = Reader::from(node.config.index.clone());
    let (copy, path) = (Arc::new(assemble(&index, &entry, rows, false).await.ok()??), root.join(key));
    let (file, mut end) =
        (Arc::new(spawn_blocking(move || open(&path)).await.ok()?.ok()?), entry.file.version.size);
    for block in (0..copy.blocks.len()).rev() {
        let (old, file) = (copy.clone().read(block).await.ok()?, file.clone());
        let (length, start) = (old.len() as u64, end.saturating_sub(old.len() as u64));
        let compare = move || {
            let mut now = vec![0; (end - start) as usize];
            file.read_exact_at(&mut now, start).ok()?;
            Some(now.iter().rev().zip(old.iter().rev()).take_while(|(a, b)| a == b).count() as u64)
        };
        let shared = spawn_blocking(compare).await.ok()??;
        end -= shared;
        if shared < length {
            break;
        }
    }
    Some(end)
}
