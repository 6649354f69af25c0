//! The hash of a [`Mark`], in a form that can be stored and taken up again with only the text's last bytes.
//!
//! Stored marks are XXH3, whose crate keeps its state private. So this follows XXH3's specification for inputs of over
//! 240 bytes, and a test holds it to the crate's results.

use serde::{Deserialize, Serialize};
use spoor_catalog::Mark;

/// XXH3 takes its input in stripes of this size, and the last of them only when it is asked for the hash.
pub(crate) const STRIPE_BYTES: usize = 64;
const STRIPES_PER_BLOCK: u64 = 16;
const SHORT_INPUT_BYTES: u64 = 240;
const PRIME_32: u64 = 0x9e37_79b1;
const PRIME_64: u64 = 0x9e37_79b1_85eb_ca87;
/// The specification's default.
const SECRET: &[u8; 192] = b"\
    \xb8\xfe\x6c\x39\x23\xa4\x4b\xbe\x7c\x01\x81\x2c\xf7\x21\xad\x1c\xde\xd4\x6d\xe9\x83\x90\x97\xdb\
    \x72\x40\xa4\xa4\xb7\xb3\x67\x1f\xcb\x79\xe6\x4e\xcc\xc0\xe5\x78\x82\x5a\xd0\x7d\xcc\xff\x72\x21\
    \xb8\x08\x46\x74\xf7\x43\x24\x8e\xe0\x35\x90\xe6\x81\x3a\x26\x4c\x3c\x28\x52\xbb\x91\xc3\x00\xcb\
    \x88\xd0\x65\x8b\x1b\x53\x2e\xa3\x71\x64\x48\x97\xa2\x0d\xf9\x4e\x38\x19\xef\x46\xa9\xde\xac\xd8\
    \xa8\xfa\x76\x3f\xe3\x9c\x34\x3f\xf9\xdc\xbb\xc7\xc7\x0b\x4f\x1d\x8a\x51\xe0\x4b\xcd\xb4\x59\x31\
    \xc8\x9f\x7e\xc9\xd9\x78\x73\x64\xea\xc5\xac\x83\x34\xd3\xeb\xc3\xc5\x81\xa0\xff\xfa\x13\x63\xeb\
    \x17\x0d\xdd\x51\xb7\xf0\xda\x49\xd3\x16\x55\x26\x29\xd4\x68\x9e\x2b\x16\xbe\x58\x7d\x47\xa1\xfc\
    \x8f\xf8\xb8\xd1\x7a\xd0\x31\xce\x45\xcb\x3a\x8f\x95\x16\x04\x28\xaf\xd7\xfb\xca\xbb\x4b\x40\x7e";

/// It holds none of the text.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Accumulators([u64; 8]);

pub(crate) struct RunningHash {
    accumulators: Accumulators,
    bytes: u64,
    /// The text's last `STRIPE_BYTES`.
    end: Vec<u8>,
}

fn word(bytes: &[u8], lane: usize) -> u64 {
    u64::from_le_bytes(bytes.as_chunks().0[lane])
}

impl Accumulators {
    fn add(&mut self, stripe: &[u8], secret: &[u8]) {
        for lane in 0..8 {
            let keyed = word(stripe, lane) ^ word(secret, lane);
            self.0[lane ^ 1] = self.0[lane ^ 1].wrapping_add(word(stripe, lane));
            self.0[lane] = self.0[lane].wrapping_add((keyed & 0xffff_ffff) * (keyed >> 32));
        }
    }

    fn scramble(&mut self) {
        for (lane, sum) in self.0.iter_mut().enumerate() {
            *sum = (*sum ^ (*sum >> 47) ^ word(&SECRET[128..], lane)).wrapping_mul(PRIME_32);
        }
    }
}

impl Default for RunningHash {
    fn default() -> Self {
        let accumulators = Accumulators([
            0xc2b2_ae3d,
            PRIME_64,
            0xc2b2_ae3d_27d4_eb4f,
            0x1656_67b1_9e37_79f9,
            0x85eb_ca77_c2b2_ae63,
            0x85eb_ca77,
            0x27d4_eb2f_1656_67c5,
            PRIME_32,
        ]);
        Self { accumulators, bytes: 0, end: Vec::new() }
    }
}

impl RunningHash {
    /// As it stood after a text of so many `bytes`, which had this `end`.
    pub fn resume(accumulators: Accumulators, bytes: u64, end: [u8; STRIPE_BYTES]) -> Self {
        Self { accumulators, bytes, end: end.into() }
    }

    pub fn accumulators(&self) -> Accumulators {
        self.accumulators
    }

    pub fn add(&mut self, text: &[u8]) {
        let stripes_in = |bytes: u64| bytes.saturating_sub(1) / STRIPE_BYTES as u64;
        let (first, start) = (stripes_in(self.bytes), self.bytes - self.end.len() as u64);
        self.bytes += text.len() as u64;
        self.end.extend_from_slice(text);
        for stripe in first..stripes_in(self.bytes) {
            let (at, nth) = ((stripe * STRIPE_BYTES as u64 - start) as usize, stripe % STRIPES_PER_BLOCK);
            self.accumulators
                .add(&self.end[at..][..STRIPE_BYTES], &SECRET[8 * nth as usize..][..STRIPE_BYTES]);
            if nth == STRIPES_PER_BLOCK - 1 {
                self.accumulators.scramble();
            }
        }
        self.end.drain(..self.end.len().saturating_sub(STRIPE_BYTES));
    }

    /// `None` for a short text, which XXH3 hashes in another way.
    pub fn mark(&self) -> Option<Mark> {
        if self.bytes <= SHORT_INPUT_BYTES {
            return None;
        }
        let mut last = self.accumulators;
        last.add(&self.end, &SECRET[121..]);
        let keyed = |lane: usize| u128::from(last.0[lane] ^ word(&SECRET[11..], lane));
        let mut hash = self.bytes.wrapping_mul(PRIME_64);
        for lane in [0usize, 2, 4, 6] {
            let product = keyed(lane) * keyed(lane + 1);
            hash = hash.wrapping_add(product as u64 ^ (product >> 64) as u64);
        }
        hash = (hash ^ (hash >> 37)).wrapping_mul(0x1656_6791_9e37_79f9);
        Some(Mark { bytes: self.bytes, hash: hash ^ (hash >> 32) })
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn it_gives_the_hash_of_the_whole_text_wherever_it_was_stored() {
        let text = Vec::from_iter((0..3_200u64).map(|at| xxh3_64(&at.to_le_bytes()) as u8));
        for stored_at in 241..2_100 {
            let mut first = RunningHash::default();
            text[..stored_at].chunks(stored_at % 97 + 1).for_each(|piece| first.add(piece));
            for length in [0, 1, 63, 64, 1_025].map(|more| stored_at + more) {
                let end = *text[..stored_at].last_chunk().unwrap();
                let mut resumed = RunningHash::resume(first.accumulators(), stored_at as u64, end);
                resumed.add(&text[stored_at..length]);
                assert_eq!(
                    resumed.mark(),
                    Some(Mark { bytes: length as u64, hash: xxh3_64(&text[..length]) })
                );
            }
        }
    }
}
