//! Goes through a range of the block table with all that is stored of each block, checked.

use crate::codec::blocks::{Stored, read_blocks};
use crate::error::Malformed;
use crate::key::{Keys, Table};
use crate::table::{Scan, Tables};
use crate::{SegmentError, Sidecar};

const READ_BYTES: u64 = 8 << 20;
/// Short rows can name hundreds of times their own size.
const PRINTS_APART_BYTES: u64 = 32 << 20;

pub struct StoredBlocks<'a> {
    tables: &'a Tables,
    scan: Scan<'a>,
}

impl<'a> StoredBlocks<'a> {
    /// Makes the first read. Frames may hold blocks outside `numbers` too.
    pub async fn start(tables: &'a Tables, numbers: Keys) -> Result<Self, SegmentError> {
        let mut scan = tables.scan(Table::Blocks, numbers);
        scan.fill(READ_BYTES).await?;
        Ok(Self { tables, scan })
    }

    /// The next few that are wanted, with their numbers. `None` at the end.
    pub async fn next(
        &mut self,
        is_wanted: impl Fn(u32) -> bool,
    ) -> Result<Option<Vec<(u32, Stored)>>, SegmentError> {
        if self.scan.has_ended() {
            return Ok(None);
        }
        let (mut blocks, mut apart, mut apart_bytes) = (Vec::new(), Vec::new(), 0);
        while apart_bytes < PRINTS_APART_BYTES {
            let Some((frame, heap)) = self.scan.pop() else {
                self.scan.fill(READ_BYTES).await?;
                break;
            };
            let corrupt = |malformed: Malformed| malformed.of(self.tables.meta.id);
            for block in read_blocks(&frame).map_err(corrupt)?.into_iter().filter(|it| is_wanted(it.number)) {
                let sidecar = block.sidecar.within(&frame, &heap).map_err(corrupt)?.into();
                let prints = match block.prints {
                    Some(place) if place.is_apart_from(&frame) => {
                        apart_bytes += place.bytes();
                        apart.push((blocks.len(), place));
                        Box::default()
                    }
                    Some(place) => place.within(&frame, &heap).map_err(corrupt)?.into(),
                    None => Box::default(),
                };
                blocks.push((block.number, Stored { info: block.info, sidecar, prints }));
            }
        }
        let places = Vec::from_iter(apart.iter().map(|(_, place)| &**place));
        for ((at, _), prints) in apart.iter().zip(Sidecar::fetch_all(&self.tables.fetcher, &places).await?) {
            blocks[*at].1.prints = prints[..].into();
        }
        Ok(Some(blocks))
    }
}
