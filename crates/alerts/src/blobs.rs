//! Tells a backup whether one of this crate's blobs is corrupt.

use spoor_model::ObjectId;

use crate::{book, counting, lookup};

/// False for the blobs of other registers.
pub fn blob_is_corrupt(register: &str, value: &[u8], blob: ObjectId, bytes: &[u8]) -> bool {
    match register.split('/').next() {
        // Rows of zstd frames, each with its checksum.
        Some(book::REGISTER | counting::REGISTER | counting::PAGES_REGISTER) => {
            bytes.is_empty() || zstd::stream::copy_decode(bytes, std::io::sink()).is_err()
        }
        Some(lookup::REGISTER) => lookup::run_is_corrupt(value, blob, bytes),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::stored::pack;

    #[test]
    fn a_changed_byte_in_a_later_frame_and_a_cut_are_noticed() {
        let sound = [pack(&"first"), pack(&"second")].concat();
        let mut changed = sound.clone();
        changed[sound.len() - 6] ^= 1;
        for register in ["rules", "counting", "counting/1.2", "counting-pages/1.2"] {
            let is_corrupt = |bytes| blob_is_corrupt(register, &[], ObjectId { born: 1, random: 1 }, bytes);
            assert_eq!([&sound, &changed, &sound[..9], &[]].map(is_corrupt), [false, true, true, true]);
        }
    }
}
