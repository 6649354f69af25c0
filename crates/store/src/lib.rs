//! Object storage: S3, Azure, Google Cloud or a directory, with hedged reads.

mod abilities;
mod azure;
mod cache;
mod classes;
mod clock;
mod counters;
mod directory;
mod etag;
mod failed_read;
mod fallback;
mod gate;
mod google;
mod hedge;
mod keys;
mod listing;
mod old_version;
mod open;
mod pace;
mod probe;
mod provider;
mod queue;
mod race;
mod reader;
mod refusals;
mod retry;
mod s3;
pub mod testing;
mod traffic;
mod window;
mod writer;

use std::sync::Arc;

pub use abilities::Abilities;
pub use cache::RangeCache;
pub use classes::{StorageClass, StorageClasses, check_moves, move_to_class};
pub use clock::store_time;
pub use counters::{ReadCounters, ReadTotals};
pub use directory::{directory_e_tag, is_draft, is_staged, remove_staged_files, without_draft_suffix};
pub use etag::EtagCheck;
pub use failed_read::FailedRead;
pub use fallback::with_fallback;
pub use hedge::{HedgePolicy, Hedger};
pub use keys::{is_addressable, object_key, object_path};
pub use listing::{list_folder_by_folder, pages_stop, version_of, while_pages_come};
pub use object_store::path::Path;
pub use old_version::OldVersion;
pub use open::{Location, OpenError, open};
pub use pace::Priority;
pub use probe::{ProbeError, check_conditional_writes};
pub use provider::Provider;
pub use reader::{Body, ReadError, Reader};
pub use retry::{Again, Retry};
pub use s3::{Arrivals, Cloud, Grant, KeyHistory, Pools, Refusal, RefusalKind, http_client};
pub use traffic::{sent_once, share_connections};
pub use window::{Reading, Window};
pub use writer::{put_immutable, put_urgently};

/// A store whose keys are relative to the URL that it was opened with.
pub type Store = Arc<dyn object_store::ObjectStore>;
