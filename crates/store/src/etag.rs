//! Whether some bytes are those of a version, by the MD5 that its store gave for it. That of an upload in parts to S3 is the
//! MD5 of the parts' MD5s.

use std::cmp::Reverse;
use std::io;

use md5::{Digest, Md5};
use spoor_model::FileVersion;

/// An ETag tells how many parts there were, but not their size. Each size costs one pass of MD5.
const PART_SIZES_MAX: usize = 16;

pub struct EtagCheck {
    digest: Vec<u8>,
    is_in_parts: bool,
    position: u64,
    /// For each size of parts, the hash of the present part and that of the earlier ones' hashes.
    tries: Vec<(u64, Md5, Md5)>,
}

/// Those in whole MiB or MB that give so many parts, roundest first, and the even split.
fn part_sizes(size: u64, parts: u64) -> Vec<u64> {
    let least = size.div_ceil(parts);
    let most = if parts == 1 { least } else { (size - 1) / (parts - 1) };
    let in_units = |unit: u64| (least.div_ceil(unit)..=most / unit).map(move |count| (count, unit));
    let mut sizes = Vec::from_iter(in_units(1 << 20).chain(in_units(1_000_000)));
    let roundness = |count: u64| {
        let fives = (1..).map(|power| 5u64.pow(power)).take_while(|it| count.is_multiple_of(*it));
        fives.last().unwrap_or(1) << count.trailing_zeros()
    };
    sizes.sort_by_key(|(count, _)| Reverse(roundness(*count)));
    sizes.into_iter().map(|(count, unit)| count * unit).take(PART_SIZES_MAX).chain([least]).collect()
}

impl EtagCheck {
    /// `None` if its store gives no MD5.
    pub fn of(version: &FileVersion) -> Option<Self> {
        Self::of_etag(&version.md5.map_or(version.etag.text(), |it| hex::encode(it).into()), version.size)
    }

    fn of_etag(etag: &str, size: u64) -> Option<Self> {
        let mut halves = etag.trim_matches('"').splitn(2, '-');
        let digest = hex::decode(halves.next()?).ok().filter(|it| it.len() == 16 && size > 0)?;
        let parts = halves.next().map(str::parse::<std::num::NonZeroU64>).transpose().ok()?;
        let sizes = part_sizes(size, parts.map_or(1, u64::from));
        let tries = sizes.into_iter().map(|size| (size, Md5::new(), Md5::new())).collect();
        Some(Self { digest, is_in_parts: parts.is_some(), position: 0, tries })
    }

    /// False proves nothing: the parts may have had other sizes, and under KMS an ETag is no hash.
    pub fn fits(self) -> bool {
        self.tries.into_iter().any(|(_, part, all)| {
            let last = part.finalize();
            (if self.is_in_parts { all.chain_update(last).finalize() } else { last })[..] == self.digest[..]
        })
    }
}

impl io::Write for EtagCheck {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        for (size, part, all) in &mut self.tries {
            let (mut rest, mut at) = (bytes, self.position);
            while !rest.is_empty() {
                if at > 0 && at.is_multiple_of(*size) {
                    all.update(std::mem::take(part).finalize());
                }
                let (next, later) = rest.split_at(rest.len().min((*size - at % *size) as usize));
                part.update(next);
                (rest, at) = (later, at + next.len() as u64);
            }
        }
        self.position += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn bytes_fit_the_etag_of_any_usual_upload_and_no_other_bytes_do() {
    let bytes = Vec::from_iter((0..2_200_000u32).map(|n| (n % 251) as u8));
    let in_parts = |bytes: &[u8], size| {
        let hashes = Vec::from_iter(bytes.chunks(size).flat_map(Md5::digest));
        format!("\"{}-{}\"", hex::encode(Md5::digest(&hashes)), hashes.len() / 16)
    };
    for bytes in [&bytes[..], &bytes[..2 << 20]] {
        let etags = [1 << 20, 1_000_000, 8 << 20].map(|size| in_parts(bytes, size));
        for etag in etags.iter().chain([&hex::encode(Md5::digest(bytes))]) {
            let fits = |first| {
                let mut check = EtagCheck::of_etag(etag, bytes.len() as u64).unwrap();
                for piece in [&[first][..]].into_iter().chain(bytes[1..].chunks(700_001)) {
                    io::Write::write_all(&mut check, piece).unwrap();
                }
                check.fits()
            };
            assert!(fits(0) && !fits(1), "{etag}");
        }
    }
}
