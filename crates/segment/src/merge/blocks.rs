//! Copies a range of the block table, with its sidecars.

use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use spoor_store::Store;

use super::new_owners::NewOwners;
use super::renumber::Renumbering;
use super::{OpenInput, upload};
use crate::SegmentError;
use crate::codec::blocks::{Stored, read_blocks};
use crate::error::{Malformed, ensure};
use crate::key::Table;
use crate::output::BlocksOutput;
use crate::table::Frame;

const READ_BYTES: u64 = 8 << 20;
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
            let mut scan = input.tables.scan(Table::Blocks, old(share.start)..=old(share.end - 1));
            starts.push(async move { scan.fill(READ_BYTES).await.map(|()| (input, share, scan)) });
        }
    }
    let mut started = stream::iter(starts).buffered(INPUTS_AHEAD);
    while let Some((input, mut left, mut scan)) = started.try_next().await? {
        let corrupt = |malformed: Malformed| malformed.of(input.tables.meta.id);
        while !scan.has_ended() {
            while let Some((frame, heap)) = scan.pop() {
                copy_frame(&frame, &heap, &input.renumbering, &mut left, owners, &mut output)
                    .map_err(corrupt)?;
            }
            upload(store, output.output.take_objects()).await?;
            tokio::task::yield_now().await;
            scan.fill(READ_BYTES).await?;
        }
        ensure(left.is_empty(), "a block is missing").map_err(corrupt)?;
    }
    output.finish();
    Ok(())
}

fn copy_frame(
    frame: &Frame,
    heap: &Bytes,
    renumbering: &Renumbering,
    left: &mut Range<u32>,
    owners: Option<&NewOwners<'_>>,
    output: &mut BlocksOutput<'_>,
) -> Result<(), Malformed> {
    for mut block in read_blocks(frame)? {
        if let Some(number) = renumbering.new_number(block.number).filter(|number| left.contains(number)) {
            ensure(left.next() == Some(number), "a block is missing")?;
            owners.inspect(|owners| owners.rename(&mut block.info.file));
            let sidecar = block.sidecar.within(frame, heap)?.into();
            let prints = block.prints.as_ref().map(|it| it.within(frame, heap)).transpose()?;
            output.push(Stored { info: block.info, sidecar, prints: prints.unwrap_or_default().into() });
        }
    }
    Ok(())
}
