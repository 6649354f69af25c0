//! The envelope around everything that the catalog stores: version, checksum and compression.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::CatalogError;

const MAGIC: [u8; 3] = *b"SPC";
/// Each format only adds to the one before, so one decoder reads all.
const VERSION: u8 = 4;
/// Magic, version, checksum of the rest, uncompressed length.
const HEADER_BYTES: usize = 12;
const ZSTD_LEVEL: i32 = 1;
/// More than the fields that any type has gained.
const PADDING: [u8; 64] = [0; 64];
/// Begins a frame that every zstd decoder skips. Its length follows.
const SKIPPED_FRAME: [u8; 4] = 0x184D_2A50_u32.to_le_bytes();
/// So many of an object's first bytes hold its [label](seal_labelled).
pub const LABELLED_BYTES: u64 = 128;

pub fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("catalog types have no value that fails to encode").into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, CatalogError> {
    postcard::from_bytes(bytes).map_err(corrupt)
}

/// For a type that may gain fields at its end. Those that the bytes lack are zero, `false`, `None` or empty.
pub fn decode_grown<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, CatalogError> {
    decode(&[bytes, &PADDING].concat())
}

pub fn seal(value: &impl Serialize) -> Bytes {
    seal_after(VERSION, &[], value)
}

/// The label can be read from the object's first bytes, and so has a checksum of its own. [`unseal`] passes over it.
pub fn seal_labelled(label: &impl Serialize, value: &impl Serialize) -> Bytes {
    let label = encode(label);
    let (length, checksum) = (label.len() as u32 + 4, crc32fast::hash(&label));
    seal_after(
        VERSION,
        &[&SKIPPED_FRAME[..], &length.to_le_bytes(), &checksum.to_le_bytes(), &label].concat(),
        value,
    )
}

/// `None` if these first bytes of an object hold no sound one.
pub fn label_of<T: DeserializeOwned>(start: &[u8]) -> Option<T> {
    let (length, rest) = start.get(HEADER_BYTES..)?.strip_prefix(&SKIPPED_FRAME)?.split_first_chunk()?;
    let (checksum, label) = rest.get(..u32::from_le_bytes(*length) as usize)?.split_first_chunk()?;
    decode(label).ok().filter(|_| crc32fast::hash(label) == u32::from_le_bytes(*checksum))
}

/// An envelope with nothing in it, whose version is a [format](crate::format). Programs that know of no such thing take it
/// for the work of a later release, and not for damage.
pub fn seal_format(format: u16) -> Bytes {
    seal_after(format.try_into().expect("no format comes near 256"), &[], &())
}

/// `None` for any other envelope.
pub fn format_of(sealed: &[u8]) -> Option<u16> {
    match unpack(sealed) {
        Err(CatalogError::OfLaterRelease { format, .. }) => Some(format),
        _ => None,
    }
}

fn seal_after(version: u8, frame: &[u8], value: &impl Serialize) -> Bytes {
    let plain = encode(value);
    let length = u32::try_from(plain.len()).expect("no catalog object comes near 4 GiB").to_le_bytes();
    let packed = zstd::bulk::compress(&plain, ZSTD_LEVEL).expect("zstd compresses any input");
    let checksum = checksum(version, &[&length, frame, &packed]).to_le_bytes();
    [&MAGIC[..], &[version], &checksum, &length, frame, &packed].concat().into()
}

/// From format 3 on it covers the version, which one flipped bit would otherwise turn into an earlier one.
fn checksum(version: u8, parts: &[&[u8]]) -> u32 {
    let mut checksum = crc32fast::Hasher::new();
    if version >= 3 {
        checksum.update(&[version]);
    }
    parts.iter().for_each(|part| checksum.update(part));
    checksum.finalize()
}

pub fn unseal<T: DeserializeOwned>(sealed: &[u8]) -> Result<T, CatalogError> {
    decode(&unpack(sealed)?)
}

/// The encoded value, for callers that decode it without copying.
pub fn unpack(sealed: &[u8]) -> Result<Bytes, CatalogError> {
    if sealed.len() < HEADER_BYTES || sealed[..3] != MAGIC {
        return Err(corrupt("an object is not in the catalog's format"));
    }
    let word = |at: usize| u32::from_le_bytes([sealed[at], sealed[at + 1], sealed[at + 2], sealed[at + 3]]);
    if sealed[3] == 0 || word(4) != checksum(sealed[3], &[&sealed[8..]]) {
        return Err(corrupt("an object fails its checksum"));
    }
    if sealed[3] > VERSION {
        return Err(CatalogError::OfLaterRelease { format: sealed[3].into(), known: VERSION.into() });
    }
    zstd::bulk::decompress(&sealed[HEADER_BYTES..], word(8) as usize).map(Bytes::from).map_err(corrupt)
}

pub fn corrupt(cause: impl ToString) -> CatalogError {
    CatalogError::Corrupt(cause.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_format_is_not_taken_for_damage() {
        let mut sealed = seal(&"some text").to_vec();
        sealed[3] = VERSION + 1;
        let sum = checksum(sealed[3], &[&sealed[8..]]);
        sealed[4..8].copy_from_slice(&sum.to_le_bytes());
        let refusal = unseal::<String>(&sealed).unwrap_err().to_string();
        assert!(refusal.contains("a later release") && !refusal.contains("damaged"), "{refusal}");
    }

    #[test]
    fn a_label_is_read_as_it_was_written_or_not_at_all() {
        let label = [u64::MAX; 5];
        let sealed = seal_labelled(&label, &"some text");
        assert_eq!(unseal::<String>(&sealed).unwrap(), "some text");
        assert_eq!(label_of(&sealed[..sealed.len().min(LABELLED_BYTES as usize)]), Some(label));
        assert_eq!(label_of::<[u64; 5]>(&seal(&label)), None);
        for bit in 0..sealed.len() * 8 {
            let mut damaged = sealed.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            for start in [&damaged, &sealed[..bit / 8]] {
                assert!(label_of::<[u64; 5]>(start).is_none_or(|it| it == label), "bit {bit}");
            }
        }
    }

    #[test]
    fn any_flipped_bit_or_cut_is_an_error() {
        let value = vec!["some text".to_owned(); 9];
        let sealed = seal(&value);
        assert_eq!(unseal::<Vec<String>>(&sealed).unwrap(), value);
        for bit in 0..sealed.len() * 8 {
            let mut damaged = sealed.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(matches!(unseal::<Vec<String>>(&damaged), Err(CatalogError::Corrupt(_))), "bit {bit}");
            assert!(unseal::<Vec<String>>(&sealed[..bit / 8]).is_err());
        }
    }
}
