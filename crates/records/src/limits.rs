//! What no real log comes near. They keep time and memory bounded on hostile input.

/// A longer record is skipped, and leaves a gap.
pub const RECORD_BYTES: usize = 32 << 20;
/// What JSON nests deeper than this is one value: its text.
pub const NESTING: usize = 256;
/// As many values as JSON can fit in a record, so that none can be hidden behind others.
pub const FIELDS: usize = RECORD_BYTES / 2;
/// A file that expands by more than this is refused, once it has passed [`EXPANSION_FREE_BYTES`].
pub const EXPANSION_RATIO: u64 = 1000;
pub const EXPANSION_FREE_BYTES: u64 = 256 << 20;
/// Compression inside compression, with UTF-16 counting as a layer.
pub const LAYERS: usize = 4;
/// The base-2 logarithm of the largest zstd window, which is also zstd's own default limit.
pub const ZSTD_WINDOW_LOG: u32 = 27;
/// What a Parquet file's columns may hold at once: the dictionary and one page of each.
pub const PARQUET_MEMORY_BYTES: usize = 1 << 30;
pub const PARQUET_FOOTER_BYTES: usize = 64 << 20;
/// Of groups in a Parquet schema, where a list or a map is two.
pub const PARQUET_NESTING: usize = 128;
/// A header names at most this many columns; later ones are numbered.
pub const COLUMNS: usize = 4096;
/// Text is decoded through this many layers of each encoding.
pub const DECODED_LAYERS: usize = 8;
/// Decoding stops once it has made so many times a record's bytes beyond the free ones, or the most.
pub const DECODED_RATIO: usize = 32;
/// However much the others have used, each value may make so many times its own bytes.
pub const DECODED_OWN_RATIO: usize = 4;
pub const DECODED_FREE_BYTES: usize = 64 << 10;
pub const DECODED_BYTES: usize = 4 * RECORD_BYTES;
