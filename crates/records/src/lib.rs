//! Turns log files into blocks of records with fields and times. Synchronous; knows no store.
//!
//! ```text
//! file --codec--> bytes --framing--> Block of raw records --formats--> fields --decode--> readings
//!                                                                      `--dating--> event time
//! ```
//!
//! Each folder is a layer, and uses only those above it here. `crates/model/tests/imports.rs` holds them to that.
//!
//! | Layer | Knows |
//! |---|---|
//! | `text` | how to find things in bytes |
//! | `codec` | compression, character sets and Parquet |
//! | `time` | how times are written, and where they lie in UTC |
//! | `encodings` | how to take percent signs, escapes and the like off a text |
//! | `shape` | what a source's settings and a file's head say of its records |
//! | `table` | how one record's fields are kept, whatever its format |
//! | `formats` | how each format fills a table |
//! | `decode` | the records and encoded texts inside a record's values |
//! | `record` | a run of records, and a record that parses itself when asked |
//! | `dating` | which time is a record's |
//! | `framing` | where records begin and end. It parses some, to tell a page of records from one event |
//! | `file` | whole files, and the way back into them |
//!
//! [`read_file`] streams a file as blocks when it is indexed. [`BlockReader`] gives any one of them back
//! from a range of the file and the block's sidecar, or just some of its sections after [`narrow`].
//! [`Parser`] turns a raw record into a [`Record`].

mod codec;
mod dating;
mod decode;
mod edition;
mod encodings;
mod error;
mod file;
mod formats;
mod framing;
pub mod limits;
mod record;
mod shape;
mod table;
mod text;
mod time;

pub use codec::{FILL_BYTES_MIN, Sections, is_damaged, starts_as_parquet, text_in, text_of};
pub use dating::WallClock;
pub use edition::{Difference, Framing, Trace};
pub use encodings::{Hidden, composed, find_hidden};
pub use error::ReadError;
pub use file::*;
pub use record::block::{Block, OwnedBlock, RawRecord};
pub use record::field_names::{FieldName, FieldNames};
pub use record::field_set::{FieldSet, Sighted};
pub use record::nodes::{HeadedText, RecordNodes};
pub use record::ports::port_length;
pub use record::schemas::{PerSchema, SchemaId};
pub use record::spaced_bytes::{HASH_BYTES_MIN, find_spaced_bytes, likely_spaces};
pub use record::{Parser, Record};
pub use table::Value;
pub use table::nodes::Kind;
pub use table::path::FieldPath;
pub use table::view::Field;
pub use text::vector;
pub use time::{FirstTimes, TimeDoubt};
