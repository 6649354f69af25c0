//! Lets a backup check this crate's objects.

use crate::{book, counting, erasure, triage};

/// False for the blobs of other registers, and for the index of IDs and the spans, which are made again if they are damaged.
pub fn blob_is_corrupt(register: &str, bytes: &[u8]) -> bool {
    let prefixes = [counting::REGISTER, erasure::PREFIX, triage::PAGES_PREFIX];
    (register == book::REGISTER || prefixes.iter().any(|it| register.starts_with(it)))
        && batch_is_corrupt(bytes)
}

/// Like those blobs, a batch is a row of zstd frames, each with its checksum.
pub fn batch_is_corrupt(bytes: &[u8]) -> bool {
    bytes.is_empty() || zstd::stream::copy_decode(bytes, std::io::sink()).is_err()
}

#[test]
fn a_changed_byte_in_a_later_frame_and_a_cut_are_noticed() {
    let sound = ["first", "second"].map(|it| crate::stored::pack(&it)).concat();
    let mut changed = sound.clone();
    changed[sound.len() - 6] ^= 1;
    for register in ["rules", "counting", "counting/1.2", "counting-pages/1.2", "triage/1.0"] {
        let is_corrupt = |bytes| blob_is_corrupt(register, bytes);
        assert_eq!([&sound, &changed, &sound[..9], &[]].map(is_corrupt), [false, true, true, true]);
    }
}
