//! A few of a text's lines, by which a later version shows how much of that text it has.

use serde::{Deserialize, Serialize};
use spoor_model::Timestamp;

/// The nanoseconds that times are commonly multiples of.
const UNITS: [u64; 3] = [1_000_000_000, 1_000_000, 1_000];

/// A record, as a sketch knows it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinePrint {
    /// Zero if it states none.
    pub time: Timestamp,
    /// A hash.
    pub text: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Packed", into = "Packed")]
pub struct Sketch {
    pub records: u64,
    /// How many of them state their time.
    pub dated: u64,
    /// The sum of a hash of each of those, with its time.
    pub sum: u64,
    /// The first and the last of those, or of all if there are none.
    pub first: LinePrint,
    pub last: LinePrint,
    pub before_last: LinePrint,
    /// A fair sample of the same.
    pub spread: Vec<LinePrint>,
    /// Some more with the latest times, which a trimmed log or a sliding window keeps.
    pub latest: Vec<LinePrint>,
}

impl Sketch {
    pub fn lines(&self) -> impl Iterator<Item = LinePrint> {
        [self.first, self.last, self.before_last]
            .into_iter()
            .chain(self.spread.iter().chain(&self.latest).copied())
    }
}

/// Every file has a sketch, so its times are stored as small numbers.
#[derive(Serialize, Deserialize)]
struct Packed {
    records: u64,
    dated: u64,
    sum: [u8; 8],
    earliest: i64,
    unit: u64,
    ends: [PackedLine; 3],
    spread: Vec<PackedLine>,
    latest: Vec<PackedLine>,
}

type PackedLine = (u64, [u8; 4]);

impl From<Sketch> for Packed {
    fn from(sketch: Sketch) -> Self {
        let earliest = sketch.lines().map(|line| line.time.0).min().unwrap_or_default();
        let divides =
            |unit: &u64| sketch.lines().all(|it| it.time.0.abs_diff(earliest).is_multiple_of(*unit));
        let unit = UNITS.into_iter().find(divides).unwrap_or(1);
        let pack = |line: LinePrint| (line.time.0.abs_diff(earliest) / unit, line.text.to_le_bytes());
        Self {
            records: sketch.records,
            dated: sketch.dated,
            sum: sketch.sum.to_le_bytes(),
            earliest,
            unit,
            ends: [sketch.first, sketch.last, sketch.before_last].map(pack),
            spread: sketch.spread.into_iter().map(pack).collect(),
            latest: sketch.latest.into_iter().map(pack).collect(),
        }
    }
}

impl From<Packed> for Sketch {
    fn from(Packed { records, dated, sum, earliest, unit, ends, spread, latest }: Packed) -> Self {
        let unpack = |(units, text): PackedLine| LinePrint {
            time: Timestamp(earliest.saturating_add_unsigned(units.saturating_mul(unit))),
            text: u32::from_le_bytes(text),
        };
        let [first, last, before_last] = ends.map(unpack);
        let (spread, latest) =
            (spread.into_iter().map(unpack).collect(), latest.into_iter().map(unpack).collect());
        Self { records, dated, sum: u64::from_le_bytes(sum), first, last, before_last, spread, latest }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn a_sketch_is_stored_exactly_and_small() {
        let of_times = |times: Vec<i64>| {
            let lines = Vec::from_iter(times.iter().map(|&it| LinePrint { time: Timestamp(it), text: !0 }));
            let (spread, latest) = (lines[..16].to_vec(), lines[16..].to_vec());
            Sketch {
                records: 5_000,
                dated: 5_000,
                before_last: lines[26],
                sum: !0,
                first: lines[0],
                last: lines[27],
                spread,
                latest,
            }
        };
        let five_minutes =
            |unit: i64| (0..28).map(move |n| (1_800_000_000 + n * 10) * 1_000_000_000 + n % 2 * unit);
        let extremes = [i64::MIN, i64::MAX - 1].repeat(14);
        for (times, most) in
            [(five_minutes(0).collect(), 206), (five_minutes(1_000_000).collect(), 242), (extremes, 375)]
        {
            let sketch = of_times(times);
            let stored = codec::encode(&sketch);
            assert!(stored.len() <= most, "{}", stored.len());
            assert_eq!(codec::decode::<Sketch>(&stored).unwrap(), sketch);
        }
    }
}
