//! What other nodes see under a directory's path, where that is another folder than here, as when a volume is not mounted.
//!
//! Nothing tells a bare mount point with an old log in it from a volume. So no node is taken to be right: a source has
//! every file that any node has, and of two under one key the one that changed last. See journal/views-of-a-directory.md.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use futures::future::join_all;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use spoor_catalog::Catalog;
use spoor_model::{FileVersion, Timestamp};
use spoor_net::{NodeAddress, Service, Services, Transport, call, serve};
use spoor_store::directory_e_tag;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};

const FILES: &str = "views.files";
/// A node whose mount hangs must not stop another's listings.
const PATIENCE: Duration = Duration::from_secs(2);
/// A node that had the same folders is asked again so often, since it may be the first to get a volume.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);
/// For one path. A mount that hangs keeps each thread that looks at it.
const LOOKS_AT_ONCE: usize = 4;

/// One folder of a source, as one node has it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct FolderId {
    prefix: String,
    inode: u64,
    /// The roots of all file systems of a kind have one inode.
    born: Option<SystemTime>,
}

impl FolderId {
    pub fn of(prefix: &str, metadata: &fs::Metadata) -> Self {
        Self { prefix: prefix.to_owned(), inode: metadata.ino(), born: metadata.created().ok() }
    }

    pub fn nearest(root: &Path, key: &str) -> Self {
        match folders_above(root, key).next() {
            Some((prefix, metadata)) => Self::of(prefix, &metadata),
            None => Self { prefix: String::new(), inode: 0, born: None },
        }
    }

    /// The deepest first.
    pub fn all_above(root: &Path, key: &str) -> Vec<Self> {
        folders_above(root, key).map(|(prefix, metadata)| Self::of(prefix, &metadata)).collect()
    }

    pub fn is_still_at(&self, root: &Path, prefix: &str) -> bool {
        self.prefix == prefix && !self.is_another_in(root)
    }

    /// In the same folder, a file that only one node sees has landed since, or a network file system's cache is behind.
    fn is_another_in(&self, root: &Path) -> bool {
        fs::metadata(root.join(&self.prefix)).is_ok_and(|it| {
            it.ino() != self.inode || self.born.zip(it.created().ok()).is_some_and(|(a, b)| a != b)
        })
    }
}

/// Those that exist on the way to the key, the deepest first and each with its prefix.
pub(crate) fn folders_above<'a>(root: &Path, key: &'a str) -> impl Iterator<Item = (&'a str, fs::Metadata)> {
    let prefixes = key.rmatch_indices('/').map(|(at, _)| &key[..=at]).chain([""]);
    prefixes.filter_map(|it| Some((it, fs::metadata(root.join(it)).ok().filter(fs::Metadata::is_dir)?)))
}

pub(crate) fn modified(metadata: &fs::Metadata) -> Timestamp {
    Timestamp(Timestamp::from_seconds(metadata.mtime()).0.saturating_add(metadata.mtime_nsec()))
}

/// Unlike the modified time, moving a file sets this, and nothing can set it back.
pub(crate) fn changed(metadata: &fs::Metadata) -> Timestamp {
    Timestamp(Timestamp::from_seconds(metadata.ctime()).0.saturating_add(metadata.ctime_nsec()))
}

/// A file, and when it last changed.
type Dated = (FileVersion, Timestamp);

fn look(root: &Path, key: &str) -> Option<Dated> {
    let file = fs::metadata(root.join(key)).ok().filter(fs::Metadata::is_file)?;
    Some((FileVersion::new(directory_e_tag(&file).ok()?, file.len(), modified(&file)), changed(&file)))
}

/// `None` from a node that has the same folders.
type Reply<R> = Result<Option<R>, String>;

/// Answers [`Views::ask`]. `answer` takes the path.
pub(crate) fn serve_view<Q, R, F>(answer: impl Fn(String, Q) -> F + Send + Sync + 'static) -> Service
where
    Q: DeserializeOwned,
    R: Serialize,
    F: Future<Output = Result<R, String>> + Send + 'static,
{
    let turns = Mutex::new(HashMap::<String, Arc<Semaphore>>::new());
    serve(move |(root, folders, question): (String, Vec<FolderId>, Q)| {
        let new = || Arc::new(Semaphore::new(LOOKS_AT_ONCE));
        let turn = turns.lock().entry(root.clone()).or_insert_with(new).clone().acquire_owned();
        let answer = answer(root.clone(), question);
        async move {
            let turn = turn.await;
            let differs = move || (folders.iter().any(|it| it.is_another_in(Path::new(&root))), turn);
            match spawn_blocking(differs).await.map_err(|error| error.to_string())? {
                (true, _turn) => answer.await.map(Some),
                (false, _) => Reply::Ok(None),
            }
        }
    })
}

pub(crate) fn offer(services: &Services) {
    let files = |root: String, keys: Vec<String>| async move {
        let look_all = move || Vec::from_iter(keys.iter().map(|key| look(Path::new(&root), key)));
        spawn_blocking(look_all).await.map_err(|error| error.to_string())
    };
    services.register(FILES, serve_view(files));
}

pub(crate) struct Elsewhere {
    pub node: NodeAddress,
    pub version: FileVersion,
    pub changed: Timestamp,
}

pub(crate) struct Views {
    catalog: Catalog,
    transport: Arc<dyn Transport>,
    root: String,
    /// The folders that each node had too, since then.
    shared: Mutex<HashMap<NodeAddress, (HashSet<FolderId>, Instant)>>,
    /// The nodes that had files of their own. Their silence does not show that those are gone.
    needed: Mutex<HashSet<NodeAddress>>,
    have_differed: AtomicBool,
}

impl Views {
    pub fn new(catalog: Catalog, transport: Arc<dyn Transport>, root: String) -> Self {
        Self {
            catalog,
            transport,
            root,
            shared: Mutex::default(),
            needed: Mutex::default(),
            have_differed: false.into(),
        }
    }

    pub fn ask_all_again(&self) {
        self.shared.lock().clear();
    }

    pub fn rely_on(&self, node: &NodeAddress) {
        self.needed.lock().insert(node.clone());
    }

    /// Whether any node has ever had other folders.
    pub fn differ(&self) -> bool {
        self.have_differed.load(Relaxed)
    }

    pub fn complaint(&self, other: &NodeAddress) -> String {
        let (root, me) = (&self.root, &self.catalog.me().address);
        format!("{root} lacks files on {me} that it has on {other}; is its volume mounted?")
    }

    /// The answers of the nodes that have another folder in the place of any of these.
    pub async fn ask<Q: Serialize, R: DeserializeOwned>(
        &self,
        service: &'static str,
        folders: &[FolderId],
        question: &Q,
    ) -> Result<Vec<(NodeAddress, R)>, String> {
        let mut others = Vec::from_iter(self.catalog.members().iter().map(|it| it.address.clone()));
        self.needed.lock().retain(|it| others.contains(it));
        {
            let mut shared = self.shared.lock();
            shared.retain(|_, (_, since)| since.elapsed() < ASK_AGAIN_AFTER);
            let has_all = |(had, _): &(HashSet<_>, _)| folders.iter().all(|it| had.contains(it));
            others.retain(|it| *it != self.catalog.me().address && !shared.get(it).is_some_and(has_all));
        }
        let request = &(&self.root, folders, question);
        let ask = |node: NodeAddress| async move {
            let reply =
                timeout(PATIENCE, call::<_, Reply<R>>(&*self.transport, &node, service, request)).await;
            (node, reply.ok().and_then(|it| it.ok()?.ok()))
        };
        let mut answers = Vec::new();
        for (node, reply) in join_all(Vec::from_iter(others.into_iter().map(ask))).await {
            match reply {
                Some(Some(answer)) => answers.push((node, answer)),
                None if self.needed.lock().contains(&node) => {
                    return Err(format!(
                        "{node} has files of {} that this node lacks, and does not answer",
                        self.root
                    ));
                }
                _ => {
                    let mut shared = self.shared.lock();
                    let (had, _) = shared.entry(node).or_insert_with(|| (HashSet::new(), Instant::now()));
                    had.extend(folders.iter().cloned());
                }
            }
        }
        self.have_differed.fetch_or(!answers.is_empty(), Relaxed);
        Ok(answers)
    }

    /// As [`Self::ask`], for the folders of these keys.
    pub async fn ask_about<Q: Serialize, R: DeserializeOwned>(
        &self,
        service: &'static str,
        keys: Vec<String>,
        question: &Q,
    ) -> Result<Vec<R>, String> {
        let root = self.root.clone();
        let look =
            move || HashSet::<_>::from_iter(keys.iter().map(|key| FolderId::nearest(Path::new(&root), key)));
        let folders = Vec::from_iter(spawn_blocking(look).await.map_err(|error| error.to_string())?);
        Ok(self.ask(service, &folders, question).await?.into_iter().map(|(_, answer)| answer).collect())
    }

    /// For each key, the source's file if it is another node's.
    pub async fn files(&self, keys: Vec<String>) -> Result<Vec<Option<Elsewhere>>, String> {
        let mut found = Vec::from_iter(keys.iter().map(|_| None::<Elsewhere>));
        if keys.is_empty() || self.catalog.members().iter().all(|it| it.address == self.catalog.me().address)
        {
            return Ok(found);
        }
        let (root, wanted) = (self.root.clone(), keys.clone());
        let look_here = move || {
            let root = Path::new(&root);
            wanted.iter().map(|key| (FolderId::nearest(root, key), look(root, key))).unzip()
        };
        let (folders, own): (HashSet<_>, Vec<_>) =
            spawn_blocking(look_here).await.map_err(|error| error.to_string())?;
        for (node, files) in self.ask::<_, Vec<Option<Dated>>>(FILES, &Vec::from_iter(folders), &keys).await?
        {
            for ((theirs, own), best) in files.into_iter().zip(&own).zip(&mut found) {
                let Some((version, changed)) = theirs else { continue };
                let own = own.as_ref().map(|(version, changed)| (version, *changed));
                let rival = best.as_ref().map(|it| (&it.version, it.changed)).or(own);
                if rival.is_none_or(|rival| prevails((&version, changed), rival)) {
                    self.rely_on(&node);
                    *best = Some(Elsewhere { node: node.clone(), version, changed });
                }
            }
        }
        Ok(found)
    }
}

/// Takes two nodes' files of one key, each with when it last changed.
pub(crate) fn prevails(file: (&FileVersion, Timestamp), rival: (&FileVersion, Timestamp)) -> bool {
    file.1 > rival.1 && file.0.etag != rival.0.etag
}
