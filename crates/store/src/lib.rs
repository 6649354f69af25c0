//! Object storage: S3 or a directory, with hedged reads.

mod directory;
mod hedge;
mod open;
mod probe;
mod reader;
pub mod testing;
mod writer;

use std::sync::Arc;

pub use directory::{directory_e_tag, has_grown, is_staged, remove_staged_files};
pub use hedge::Hedger;
pub use object_store::path::Path;
pub use open::{Location, OpenError, open, s3_settings};
pub use probe::{ProbeError, check_conditional_writes};
pub use reader::{ReadCounters, ReadError, ReadTotals, Reader};
pub use writer::put_immutable;

/// A store whose keys are relative to the URL that it was opened with.
pub type Store = Arc<dyn object_store::ObjectStore>;

/// The path of exactly this key. `Path::from` would escape characters such as `%` and `#`.
pub fn object_path(key: &str) -> Path {
    Path::parse(key).unwrap_or_else(|_| Path::from(key))
}
