//! A record's *print* is all that a comparison needs of it. The index keeps those of each block that it does not copy, so that
//! a file's next version can tell which of its lines are saved.

use serde::{Deserialize, Serialize};
use spoor_model::Timestamp;
use spoor_records::{Record, TimeDoubt};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Dating {
    /// Its text says all of its time.
    Stated,
    /// Its time, or a part of that, follows from where it stands.
    Placed,
    None,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Print {
    pub(super) hash: u64,
    pub(super) time: Timestamp,
    pub(super) dating: Dating,
}

#[derive(Serialize, Deserialize)]
struct Times {
    /// With how many in a row have each.
    datings: Vec<(Dating, usize)>,
    /// Of nanoseconds.
    unit: i64,
    /// From each time to the next, starting at zero.
    steps: Vec<i64>,
}

type Hashes = Vec<[u8; 8]>;

/// Packed prints are their hashes and then their [`Times`]. If those are compressed, this comes first, where the number
/// of hashes would. That is never zero.
const COMPRESSED: u8 = 0;
/// Fewer do not pay for a compressor's tables.
const COMPRESSED_PRINTS_MIN: usize = 64;
/// A step, and a run of its own.
const TIME_BYTES_MAX: usize = 12;

impl Print {
    #[inline]
    pub fn of(record: &Record<'_>, text: &[u8]) -> Self {
        let dating = match record.time_doubt() {
            _ if !record.has_own_time() => Dating::None,
            Some(TimeDoubt::Inferred(_)) => Dating::Placed,
            _ if record.states_time() => Dating::Stated,
            _ => Dating::Placed,
        };
        Self { hash: xxh3_64(text), time: record.time(), dating }
    }

    /// Empty for none. Format 5 cannot read them compressed.
    pub fn pack(prints: &[Self], may_compress: bool) -> Vec<u8> {
        if prints.is_empty() {
            return Vec::new();
        }
        let mut unit = 1_000_000_000;
        for print in prints {
            while print.time.0 % unit != 0 {
                unit /= 10;
            }
        }
        let step = |last: &mut i64, print: &Self| {
            let time = print.time.0 / unit;
            Some(time.wrapping_sub(std::mem::replace(last, time)))
        };
        let hashes: Hashes = prints.iter().map(|it| it.hash.to_le_bytes()).collect();
        let times = Times {
            datings: prints
                .chunk_by(|a, b| a.dating == b.dating)
                .map(|it| (it[0].dating, it.len()))
                .collect(),
            unit,
            steps: prints.iter().scan(0, step).collect(),
        };
        let plain = postcard::to_stdvec(&times).expect("plain data always encodes");
        let (start, times) = match may_compress && prints.len() >= COMPRESSED_PRINTS_MIN {
            true => (vec![COMPRESSED], zstd::bulk::compress(&plain, 1).expect("the buffer is sized by zstd")),
            false => (Vec::new(), plain),
        };
        [postcard::to_extend(&hashes, start).expect("plain data always encodes"), times].concat()
    }

    pub(super) fn unpack(bytes: &[u8]) -> Option<Vec<Self>> {
        let compressed = bytes.strip_prefix(&[COMPRESSED]);
        let (hashes, times): (Hashes, _) = postcard::take_from_bytes(compressed.unwrap_or(bytes)).ok()?;
        let times = match compressed {
            Some(_) => &zstd::bulk::decompress(times, (hashes.len() + 2) * TIME_BYTES_MAX).ok()?,
            None => times,
        };
        let Times { datings, unit, steps } = postcard::from_bytes(times).ok()?;
        let datings = datings.into_iter().flat_map(|(dating, count)| std::iter::repeat_n(dating, count));
        let print = |time: &mut i64, ((hash, dating), step)| {
            *time = time.wrapping_add(step);
            Some(Self { hash: u64::from_le_bytes(hash), time: Timestamp(time.wrapping_mul(unit)), dating })
        };
        Some(hashes.into_iter().zip(datings).zip(steps).scan(0, print).collect())
    }
}

#[test]
fn prints_come_back_as_they_were_whatever_their_times() {
    for times in [&[i64::MAX, i64::MIN + 1, -7, 0][..], &[1_772_359_200_000_000_000, -3_000_000, 5_000_000]] {
        let datings = [Dating::Stated, Dating::Stated, Dating::None, Dating::Placed];
        let print = |(&time, dating): (&i64, _)| Print { hash: !time as u64, time: Timestamp(time), dating };
        let prints = Vec::from_iter(times.iter().zip(datings).map(print));
        for (repeats, may_compress) in [(1, false), (1, true), (100, false), (100, true)] {
            let prints = prints.repeat(repeats);
            assert_eq!(Print::unpack(&Print::pack(&prints, may_compress)), Some(prints));
        }
    }
}

#[test]
fn the_times_of_a_busy_log_take_next_to_nothing_and_format_5_keeps_its_bytes() {
    let print = |at: i64| Print { hash: 1, time: Timestamp::from_seconds(at / 100), dating: Dating::Stated };
    assert!(Print::pack(&Vec::from_iter((0..3000).map(print)), true).len() < 3000 * 8 + 300);
    let released = [1, 1, 0, 0, 0, 0, 0, 0, 0, 1, 0, 1, 0x80, 0xa8, 0xd6, 0xb9, 0x07, 1, 2];
    assert_eq!(Print::pack(&[print(100)], false), released);
    assert_eq!(Print::pack(&[print(100); 100], false)[0], 100);
}
