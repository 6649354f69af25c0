//! Tells files that are gone from files that only this node cannot see, as when a volume is not mounted on it.
//!
//! A bare mount point looks like an emptied folder, and a new inode proves nothing, since a folder may be replaced.
//! Only another node can tell.

use std::collections::HashSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use spoor_model::{Source, SourceId};
use spoor_net::{Services, call, serve};
use spoor_store::is_draft;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};

use super::remote::duty;
use crate::node::Node;

const SERVICE: &str = "discovery.look";
const WITNESSES: usize = 3;
/// A node whose mount hangs must not stop another's listings.
const PATIENCE: Duration = Duration::from_secs(2);
/// A folder that stays empty is asked about so often, since another node may be the first to get the volume.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);

/// What a node does not see: a file, or anything in a folder.
#[derive(Serialize, Deserialize)]
struct Unseen {
    key: String,
    /// The deepest folder on the way there that it has, and its inode.
    folder: String,
    inode: u64,
}

fn folder_inode(path: &Path) -> Option<u64> {
    fs::metadata(path).ok().filter(fs::Metadata::is_dir).map(|it| it.ino())
}

impl Unseen {
    fn of(root: &Path, key: String) -> Option<Self> {
        let existing = |folder: &Path| Some((folder.to_str()?.to_owned(), folder_inode(&root.join(folder))?));
        let (folder, inode) = Path::new(&key).ancestors().find_map(existing)?;
        Some(Self { key, folder, inode })
    }

    /// In the same folder it does not count: the file has landed since, or a network file system's cache is behind.
    fn is_seen_in(&self, root: &Path) -> bool {
        let path = root.join(&self.key);
        // A mount point may hold a placeholder, such as `.keep`.
        let counts = |entry: fs::DirEntry| !is_draft(&entry.file_name().to_string_lossy());
        folder_inode(&root.join(&self.folder)).is_some_and(|inode| inode != self.inode)
            && (path.is_file() || fs::read_dir(path).is_ok_and(|names| names.flatten().any(counts)))
    }
}

pub(super) fn offer(node: &Node, services: &Services) {
    let snapshots = node.catalog.changes();
    let look = move |(source, unseen): (SourceId, Vec<Unseen>)| {
        let root = snapshots.borrow().source(source).map(|state| state.source.url.clone());
        async move {
            let root = root?;
            spawn_blocking(move || unseen.iter().position(|it| it.is_seen_in(Path::new(&root)))).await.ok()?
        }
    };
    services.register(SERVICE, serve(look));
}

pub(super) struct MountCheck {
    node: Arc<Node>,
    source: Arc<Source>,
    /// The folders that other nodes had nothing in either, since then.
    empty_for_all: Mutex<(HashSet<String>, Instant)>,
}

impl MountCheck {
    pub fn new(node: Arc<Node>, source: Arc<Source>) -> Self {
        Self { node, source, empty_for_all: Mutex::new((HashSet::new(), Instant::now())) }
    }

    pub async fn confirm_empty(&self, mut folders: Vec<String>) -> Result<(), String> {
        {
            let mut known = self.empty_for_all.lock();
            if known.1.elapsed() > ASK_AGAIN_AFTER {
                *known = (HashSet::new(), Instant::now());
            }
            folders.retain(|folder| !known.0.contains(folder));
        }
        self.confirm_absent(folders.clone()).await?;
        self.empty_for_all.lock().0.extend(folders);
        Ok(())
    }

    /// Fails, and has this node decline the source, if another sees any of these.
    pub async fn confirm_absent(&self, keys: Vec<String>) -> Result<(), String> {
        let (catalog, members) = (&self.node.catalog, self.node.catalog.members());
        let mut others = Vec::from_iter(members.iter().filter(|it| it.address != catalog.me().address));
        if keys.is_empty() || others.is_empty() {
            return Ok(());
        }
        others.sort_by_cached_key(|_| self.node.environment.random());
        let root = self.source.url.clone();
        let locate =
            move || Vec::from_iter(keys.into_iter().filter_map(|it| Unseen::of(Path::new(&root), it)));
        let request = &(self.source.id, spawn_blocking(locate).await.map_err(|error| error.to_string())?);
        let questions = others.into_iter().take(WITNESSES).map(|other| async move {
            let asked = call::<_, Option<usize>>(&*self.node.transport, &other.address, SERVICE, request);
            let seen = request.1.get(timeout(PATIENCE, asked).await.ok()?.ok()??)?;
            Some(format!(
                "{}/{} lacks files on {} that it has on {}; is its volume mounted?",
                self.source.url,
                seen.folder,
                catalog.me().address,
                other.address
            ))
        });
        let questions = Vec::from_iter(questions);
        let Some(cause) = join_all(questions).await.into_iter().flatten().next() else { return Ok(()) };
        catalog.duty_stalled(&duty(self.source.id), &cause);
        Err(cause)
    }
}

#[test]
fn what_one_node_lacks_counts_only_if_another_has_it_in_another_folder() {
    let (bare, mounted) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (bare, mounted) = (bare.path(), mounted.path());
    fs::create_dir(mounted.join("web")).unwrap();
    fs::write(mounted.join("web/a.log"), "x").unwrap();
    let is_seen = |asker, key: &str, witness| Unseen::of(asker, key.into()).unwrap().is_seen_in(witness);
    for key in ["", "web/", "web/a.log"] {
        assert!(is_seen(bare, key, mounted), "{key}");
        assert!(!is_seen(mounted, key, mounted) && !is_seen(mounted, key, bare), "{key}");
    }
    assert!(!is_seen(bare, "web/deleted.log", mounted));
}

#[cfg(test)]
fn is_emptied_volume_blamed_for(name: &str) -> bool {
    let (volume, mount_point) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    fs::write(mount_point.path().join(name), "x").unwrap();
    Unseen::of(volume.path(), String::new()).unwrap().is_seen_in(mount_point.path())
}

#[test]
fn a_placeholder_under_a_mount_point_blames_no_sound_node() {
    assert!(!is_emptied_volume_blamed_for(".keep"));
}

#[test]
#[ignore = "known issue: an old log under another node's mount point makes a sound node give its source up"]
fn known_issue_an_old_log_under_a_mount_point_blames_no_sound_node() {
    assert!(!is_emptied_volume_blamed_for("1.log"));
}
