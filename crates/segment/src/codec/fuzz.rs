//! Checksums stop damage before it reaches a decoder. These tests go behind them: whatever the bytes, a
//! decoder neither panics nor gives a list that its callers could trip over.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use spoor_model::{ObjectId, TimeRange, Timestamp};
use spoor_records::Sections;

use super::blocks::{read_blocks, read_zones};
use super::entries::EntryReader;
use crate::key::Table;
use crate::lists::bits::BitWriter;
use crate::lists::postings::{Coding, ListCodec, Postings};
use crate::table::{Extent, Frame, FrameParser, SectorWriter, write_frame};

const OBJECT: ObjectId = ObjectId { born: 0, random: 7 };
const HEAP: Extent = Extent { segment: OBJECT, object: OBJECT, range: 0..1 << 20 };

/// Mostly small bytes, which pass for lengths and counts.
fn junk(random: &mut StdRng) -> Vec<u8> {
    let shift = random.random_range(0..8);
    let mut bytes = vec![0u8; random.random_range(1..400)];
    bytes.fill_with(|| random.random::<u8>() >> random.random_range(0..=shift));
    bytes
}

fn frame(last_key: u128, body: &[u8]) -> Frame {
    Frame { keys: 0..=last_key, body: body.to_vec().into(), heap: HEAP }
}

#[test]
fn entries_of_junk_are_refused_or_valid() {
    let (mut random, mut lists) = (StdRng::seed_from_u64(1), 0);
    for _ in 0..20_000 {
        // Sound keys, so that the junk is read as postings.
        let mut body = BitWriter::default();
        body.put_gamma(8);
        body.put(0, 7);
        (1..8).for_each(|_| body.put_rice(0, 0));
        junk(&mut random).into_iter().for_each(|byte| body.put(byte.into(), 8));
        let span = TimeRange { from: Timestamp(random.random()), to: Timestamp(random.random()) };
        let table = if random.random() { Table::Terms } else { Table::Ipv4 };
        let coding =
            [Coding::Format1, Coding::WithoutSections, Coding::WithSections, Coding::WithFinerSections]
                [random.random_range(0..4)];
        let codec = ListCodec::new(table, random.random::<u32>() >> random.random_range(7..32), span, coding);

        let mut entries = EntryReader::default();
        let _ = entries.open(&frame(random.random(), &junk(&mut random)));
        entries.open(&frame(7, body.bytes())).unwrap();
        let mut postings = Postings::default();
        while !entries.keys().is_empty() && entries.read(&codec, &mut postings).is_ok() {
            assert!(postings.blocks.iter().chain([&codec.blocks]).is_sorted_by(|a, b| a < b));
            assert!(
                postings.sections.len() <= postings.blocks.len()
                    && !postings.sections.contains(&Sections::NONE)
            );
            lists += usize::from(postings.blocks.len() > 1);
            postings.clear();
        }
    }
    assert!(lists > 10_000, "{lists}");
}

#[test]
fn blocks_and_zones_of_junk_are_refused_or_valid() {
    let (mut random, mut decoded) = (StdRng::seed_from_u64(2), 0);
    for _ in 0..20_000 {
        // One row, which names its file.
        let plain = [vec![1, 1], junk(&mut random)].concat();
        for block in read_blocks(&frame(0, &zstd::bulk::compress(&plain, 1).unwrap())).unwrap_or_default() {
            assert!(
                !matches!(&block.sidecar.place, super::candidate::Place::Heap(extent) if extent.len() > 0 && extent.range.end > HEAP.range.end)
                    && block.info.raw.start <= block.info.raw.end
            );
            decoded += 1;
        }
        assert!(read_blocks(&frame(0, &plain)).is_err());
        assert!(read_zones(&frame(0, &plain)).map_or(1, Iterator::count) == 1);
    }
    assert!(decoded > 100, "{decoded}");
}

#[test]
fn sealed_sectors_of_junk_are_refused_or_valid() {
    let (mut random, mut parsed) = (StdRng::seed_from_u64(3), 0);
    for _ in 0..5000 {
        let (mut object, mut position) = (Vec::new(), 0);
        let mut sectors = SectorWriter::new(&mut object, OBJECT.random);
        for _ in 0..8 {
            let mut stored = Vec::new();
            write_frame(&mut stored, &(5..=9), 3..40, &junk(&mut random));
            stored[random.random_range(0..6)] = random.random();
            sectors.write(position, &stored);
            position += stored.len() as u64;
        }
        sectors.finish(position);
        for frame in FrameParser::default().feed(&object, 0, &HEAP).unwrap_or_default() {
            assert!(!frame.keys.is_empty() && frame.heap.range.end <= HEAP.range.end);
            parsed += 1;
        }
    }
    assert!(parsed > 1000, "{parsed}");
}
