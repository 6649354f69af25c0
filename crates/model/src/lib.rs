//! The nouns that every other crate shares. Nothing here does I/O.

mod alert;
mod environment;
mod file;
mod gap;
pub mod names;
mod object;
pub mod rotation;
mod segment;
mod size;
mod source;
mod time;
mod trailing;
mod version;

pub use alert::{Alert, AlertBatchMeta, AlertId, Level, RuleInfo};
pub use environment::{Clock, Environment, Signature, SystemClock};
pub use file::{BlockInfo, FIRST_ASIDE, FileId, FileRef, Reading};
pub use gap::GapKind;
pub use object::{ObjectId, ObjectKind, Seq};
pub use segment::{SegmentId, SegmentMeta};
pub use size::size_text;
pub use source::{
    Access, CopyPolicy, DateOrder, LineEnd, LogSource, Overwrites, ReadSettings, Source, SourceId,
    SourceSettings,
};
pub use time::{TimeRange, Timestamp};
pub use trailing::Trailing;
pub use version::{FileVersion, Tag, VersionId};
