//! Copies a range of the block table, with its sidecars and prints.

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_store::Store;

use super::new_owners::NewOwners;
use super::{OpenInput, upload};
use crate::SegmentError;
use crate::error::ensure;
use crate::output::BlocksOutput;
use crate::read::stored::StoredBlocks;

const INPUTS_AHEAD: usize = 8;

/// `numbers` are the output's.
pub async fn copy_blocks(
    inputs: &[OpenInput],
    numbers: Range<u32>,
    owners: Option<&NewOwners<'_>>,
    mut output: BlocksOutput<'_>,
    store: &Store,
) -> Result<(), SegmentError> {
    let mut starts = Vec::new();
    for input in inputs {
        let own = &input.renumbering.output;
        let share = own.start.max(numbers.start)..own.end.min(numbers.end);
        if !share.is_empty() {
            let old = |new| input.renumbering.old_number(new).into();
            let start = StoredBlocks::start(&input.tables, old(share.start)..=old(share.end - 1));
            starts.push(async move { start.await.map(|blocks| (input, share, blocks)) });
        }
    }
    let mut started = stream::iter(starts).buffered(INPUTS_AHEAD);
    while let Some((input, share, mut blocks)) = started.try_next().await? {
        let present = |is: bool| ensure(is, "a block is missing").map_err(|it| it.of(input.tables.meta.id));
        let new_number = |old| input.renumbering.new_number(old).filter(|new| share.contains(new));
        let mut left = share.clone();
        while let Some(some) = blocks.next(|old| new_number(old).is_some()).await? {
            for (old, mut block) in some {
                present(left.next() == new_number(old))?;
                owners.inspect(|owners| owners.rename(&mut block.info.file));
                output.push(block);
            }
            upload(store, output.output.take_objects()).await?;
            tokio::task::yield_now().await;
        }
        present(left.is_empty())?;
    }
    output.finish();
    Ok(())
}
