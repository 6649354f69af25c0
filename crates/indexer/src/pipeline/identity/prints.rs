//! A record's *print* is all that a comparison needs of it. The index keeps those of each block that it does not copy, so that
//! a file's next version can tell which of its lines are saved.

use serde::{Deserialize, Serialize};
use spoor_model::{FileRef, Timestamp};
use spoor_records::{Record, TimeDoubt};
use xxhash_rust::xxh3::xxh3_64;

/// Whether the record's time comes from its text, and not from its file's date.
pub fn has_own_time(record: &Record<'_>, file: &FileRef) -> bool {
    !record.is_aside()
        && match record.time_doubt() {
            None => true,
            Some(TimeDoubt::FromFile) => false,
            Some(_) => record.time() != file.version.modified,
        }
}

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
struct Packed {
    hashes: Vec<[u8; 8]>,
    /// With how many in a row have each.
    datings: Vec<(Dating, usize)>,
    /// Of nanoseconds.
    unit: i64,
    /// From each time to the next, starting at zero.
    steps: Vec<i64>,
}

impl Print {
    #[inline]
    pub fn of(record: &Record<'_>, text: &[u8], file: &FileRef) -> Self {
        let dating = match record.time_doubt() {
            _ if !has_own_time(record, file) => Dating::None,
            Some(TimeDoubt::Inferred(_)) => Dating::Placed,
            _ if record.states_time() => Dating::Stated,
            _ => Dating::Placed,
        };
        Self { hash: xxh3_64(text), time: record.time(), dating }
    }

    /// Empty for none.
    pub fn pack(prints: &[Self]) -> Vec<u8> {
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
        let packed = Packed {
            hashes: prints.iter().map(|it| it.hash.to_le_bytes()).collect(),
            datings: prints
                .chunk_by(|a, b| a.dating == b.dating)
                .map(|it| (it[0].dating, it.len()))
                .collect(),
            unit,
            steps: prints.iter().scan(0, step).collect(),
        };
        postcard::to_stdvec(&packed).expect("plain data always encodes")
    }

    pub(super) fn unpack(bytes: &[u8]) -> Option<Vec<Self>> {
        let Packed { hashes, datings, unit, steps } = postcard::from_bytes(bytes).ok()?;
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
        assert_eq!(Print::unpack(&Print::pack(&prints)), Some(prints));
    }
}
