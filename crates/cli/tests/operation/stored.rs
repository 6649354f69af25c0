//! Every release must open what earlier ones stored.
//!
//! Each folder under `fixtures/` is an index with its logs, as a release wrote them. Never change one.
//! After a change of format, add another: `SPOOR_WRITE_FIXTURE=VERSION cargo test -p spoor --test operation stored`.
//! `SPOOR_WRITE_WITH=PROGRAM` has another program write it.

use std::io::Write;
use std::path::{Path, PathBuf};

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use spoor_lab::harness::{Cluster, Node, Setup, bucket, wait_for};
use spoor_lab::store::{Args, Faults, Server, Stats};
use spoor_store::{Store, object_path};

use crate::{add_rules, setup};

const RULES: &str = "id: root\ntitle: Root\nquery: user=root action=sudo\n---\n\
    id: burst\ntitle: Burst\nquery: 'action=denied | count by ip | where count >= 3'\nwindow: 5m\n";
const PATIENCE: std::time::Duration = std::time::Duration::from_secs(120);

fn fixtures() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

/// A store of its own, since a source's URL must not depend on where the test runs.
pub struct Site {
    scratch: tempfile::TempDir,
    server: Server,
}

impl Site {
    pub async fn new() -> Self {
        Self::at(jiff::Timestamp::now()).await
    }

    /// The store's clock goes on from this time.
    pub async fn at(time: jiff::Timestamp) -> Self {
        let scratch = tempfile::tempdir().unwrap();
        let clock_ahead = time.duration_since(jiff::Timestamp::now()).as_secs();
        // The fixtures' ledgers have such ETags, and with any others their logs would look overwritten.
        let args = Args { clock_ahead, opaque_etags: true, ..Args::local(scratch.path().join("store")) };
        Self { server: Server::start(args).await.unwrap(), scratch }
    }

    pub fn bucket(&self) -> Store {
        bucket(&self.server.endpoint(), "site").unwrap()
    }

    pub async fn stats(&self) -> Stats {
        self.server.admin().stats().await.unwrap()
    }

    pub async fn set_faults(&self, faults: Faults) {
        self.server.admin().set_faults(&faults).await.unwrap();
    }

    pub async fn start(&self) -> Cluster {
        self.start_program(env!("CARGO_BIN_EXE_spoor").into()).await
    }

    pub async fn start_program(&self, spoor: PathBuf) -> Cluster {
        self.start_with(spoor, &[]).await
    }

    pub async fn start_with(&self, spoor: PathBuf, options: &[&str]) -> Cluster {
        let setup = self.setup(spoor, options);
        Cluster { nodes: vec![Node::start(&setup).await.unwrap()], setup }
    }

    pub fn setup(&self, spoor: PathBuf, options: &[&str]) -> Setup {
        let (index, s3_endpoint) = ("s3://site/index".to_owned(), Some(self.server.endpoint()));
        let node_args =
            ["--cores=2", "--block-bytes=40000"].iter().chain(options).map(|&it| it.into()).collect();
        Setup { spoor, index, s3_endpoint, node_args, ..setup(self.scratch.path()) }
    }

    pub async fn load(folder: &Path) -> Self {
        let site = Self::new().await;
        site.put_all(folder).await;
        site
    }

    pub async fn put_all(&self, folder: &Path) {
        for file in walkdir::WalkDir::new(folder).into_iter().flatten().filter(|entry| entry.path().is_file())
        {
            let key = file.path().strip_prefix(folder).unwrap().to_str().unwrap();
            self.put(key, std::fs::read(file.path()).unwrap()).await;
        }
    }

    /// Without the logs under `copied/`, which only the index then has.
    pub async fn save(&self, folder: &Path) {
        self.save_but(folder, &["index/cluster/", "copied/"]).await;
    }

    /// The cluster's authority is sealed with the lab's key, which guards nothing.
    pub async fn save_all(&self, folder: &Path) {
        self.save_but(folder, &[]).await;
    }

    async fn save_but(&self, folder: &Path, prefixes: &[&str]) {
        for object in self.bucket().list(None).try_collect::<Vec<_>>().await.unwrap() {
            let (key, bytes) =
                (&object.location, self.bucket().get(&object.location).await.unwrap().bytes().await.unwrap());
            if !prefixes.iter().any(|it| key.as_ref().starts_with(it)) {
                let path = folder.join(key.as_ref());
                std::fs::create_dir_all(path.parent().unwrap()).unwrap();
                std::fs::write(path, bytes).unwrap();
            }
        }
    }

    pub async fn put(&self, key: &str, bytes: impl Into<Vec<u8>>) {
        self.bucket().put(&object_path(key), bytes.into().into()).await.unwrap();
    }
}

fn event(second: u32, user: &str, action: &str, ip: &str) -> String {
    let time = jiff::Timestamp::from_second(1_772_323_200 + i64::from(second)).unwrap();
    format!(
        "{}\n",
        serde_json::json!({ "time": time, "user": user, "action": action, "ip": ip, "n": second })
    )
}

async fn write_fixture(folder: &Path) {
    let site = Site::new().await;
    let program = std::env::var_os("SPOOR_WRITE_WITH").unwrap_or(env!("CARGO_BIN_EXE_spoor").into());
    let cluster = site.start_program(program.into()).await;
    add_rules(&cluster, RULES).await;
    let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::default());
    for second in 0..1500 {
        gzip.write_all(
            event(second, "ann", "read", &format!("10.0.{}.{}", second / 250, second % 250)).as_bytes(),
        )
        .unwrap();
        // Each flush ends a deflate block, where a seek point can lie.
        if second % 100 == 0 {
            gzip.flush().unwrap();
        }
    }
    site.put("app/many.json.gz", gzip.finish().unwrap()).await;
    site.put("app/grown.json", event(1, "root", "sudo", "2001:db8::1")).await;
    site.put("copied/a.csv", "time,host,tool\n2026-03-01T00:00:00Z,www.evil.example,xmimikatzx\n").await;
    cluster.add_source("app", "s3://site/app").await.unwrap();
    cluster.run(&["source", "add", "copied", "s3://site/copied", "--copy=always"]).await.unwrap();
    cluster.wait_until_indexed().await.unwrap();
    let denied = event(2, "bob", "denied", "203.0.113.9");
    site.put("app/grown.json", event(1, "root", "sudo", "2001:db8::1") + &denied + &denied).await;
    cluster.wait_until_indexed().await.unwrap();
    // Nothing listens on port 9, and it takes only a level that no rule here has.
    cluster
        .run(&["destination", "add", "hook", "http://127.0.0.1:9/", "--min-level=critical"])
        .await
        .unwrap();
    let token = cluster.run(&["token", "create", "ada", "--role=admin"]).await.unwrap();
    // Time for counting to store its window and for the segments to be merged.
    tokio::time::sleep(std::time::Duration::from_secs(8)).await;
    cluster.nodes[0].process.terminate().await.unwrap();

    site.save(folder).await;
    std::fs::write(folder.join("token"), token.trim()).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn every_stored_index_opens_whole_and_takes_more() {
    if let Some(version) = std::env::var_os("SPOOR_WRITE_FIXTURE") {
        assert!(!fixtures().join(&version).exists(), "a fixture is never rewritten");
        write_fixture(&fixtures().join(version)).await;
    }
    let folders: Vec<_> = std::fs::read_dir(fixtures()).unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(!folders.is_empty());
    for folder in folders {
        let site = Site::load(&folder).await;
        check(&site, &std::fs::read_to_string(folder.join("token")).unwrap()).await;
    }
}

async fn check(site: &Site, token: &str) {
    let cluster = site.start().await;
    let run = async |args: &[&str]| cluster.run(&[args, &["--token", token]].concat()).await.unwrap();
    let lines = async |args: &[&str]| run(args).await.lines().count();
    let hunts = [
        ("*", 1504),
        ("10.0.5.249", 1),
        ("10.0.4.0/24", 250),
        ("2001:DB8:0:0:0:0:0:1", 1),
        ("n>=1400", 100),
        ("user=bob", 2),
        ("domain(evil.example)", 1),
        ("*mimikatz*", 1),
    ];
    for (query, expected) in hunts {
        let output = cluster.try_run(&["search", query, "-ojsonl", "--token", token]).await.unwrap();
        let found = Vec::from_iter(str::from_utf8(&output.stdout).unwrap().lines());
        assert_eq!(found.len() - 1, expected, "{query}");
        // Those releases read some files otherwise, so only the upgrade can show that nothing is missing.
        let summary: serde_json::Value = serde_json::from_str(found[expected]).unwrap();
        assert_eq!(output.status.success(), summary["status"] != "partial", "{summary}");
        let mut gaps = summary["uncovered"].as_array().into_iter().flatten();
        assert!(gaps.all(|gap| gap["reason"].to_string().contains("await a new reading")), "{summary}");
    }
    assert_eq!(lines(&["rule", "list", "-ojsonl"]).await, 2);
    assert_eq!(lines(&["destination", "list", "-ojsonl"]).await, 1);
    assert_eq!(lines(&["alerts", "-ojsonl"]).await, 1);

    // The third denial completes a window that the earlier release left open.
    site.put("app/new.json", event(3, "bob", "denied", "203.0.113.9")).await;
    let told = run(&["status", "--wait"]).await;
    assert!(!told.contains("could not be indexed again"), "{told}");
    assert_eq!(lines(&["search", "*"]).await, 1505);
    let counted = || async { Ok((lines(&["alerts", "-ojsonl", "--rule=burst"]).await == 1).then_some(())) };
    wait_for("the counting rule", PATIENCE, counted).await.unwrap();
    assert_eq!(lines(&["alerts", "-ojsonl"]).await, 2);
}

/// 698e884 indexed `copies/` with `--copy always` and `--block-bytes 40000`, and the logs are gone. Every record
/// has `2001:db8::1:443`, in which that release did not find the address.
#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_file_is_indexed_again_from_its_copy_and_loses_nothing() {
    let site = Site::load(&fixtures().with_file_name("copies")).await;
    let cluster = site.start().await;
    let told = cluster.run(&["status", "--wait"]).await.unwrap();
    assert!(!told.contains("could not be indexed again"), "{told}");
    let hunts = [
        ("2001:db8::1", 1209),
        ("*", 1209),
        ("host=h0", 2),
        ("host=h2", 2),
        // A title; and a key after the last record, which its three records have too.
        ("quarterlyexport", 1),
        ("lastkey", 4),
        // The headers, each once.
        ("host", 2),
    ];
    for (query, expected) in hunts {
        assert_eq!(cluster.client(0).search(query).await.unwrap().lines.len(), expected, "{query}");
    }
    assert_eq!(cluster.run(&["alerts", "-ojsonl"]).await.unwrap().lines().count(), 2);
}
