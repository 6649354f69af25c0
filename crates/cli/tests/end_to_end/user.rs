//! One node, a folder of logs, and the command line.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use serde_json::Value;
use spoor_lab::harness::{Cluster, wait_for};

use crate::start_cluster;

pub struct User {
    pub cluster: Cluster,
    pub scratch: tempfile::TempDir,
}

pub struct Ran {
    pub code: i32,
    pub out: String,
    pub err: String,
}

impl User {
    /// With an empty source `logs`.
    pub async fn new() -> Self {
        let scratch = tempfile::tempdir().unwrap();
        let user = Self { cluster: start_cluster(scratch.path(), None, 1, 1_000).await, scratch };
        fs::create_dir(user.path("logs")).unwrap();
        user.ok(&["source", "add", "logs", user.path("logs").to_str().unwrap()]).await;
        user
    }

    /// Whose source shows only the newest version of each file.
    pub async fn replacing() -> Self {
        let user = Self::new().await;
        user.ok(&["source", "set", "logs", "--overwrites=replace"]).await;
        user
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.scratch.path().join(name)
    }

    /// Makes the file appear whole, and gives its path.
    pub fn write(&self, name: &str, content: impl AsRef<[u8]>) -> String {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path("draft"), content).unwrap();
        fs::rename(self.path("draft"), self.path(name)).unwrap();
        self.path(name).display().to_string()
    }

    /// Returns once the file is indexed.
    pub async fn land(&self, key: &str, content: impl AsRef<[u8]>) {
        self.write(&format!("logs/{key}"), content);
        self.cluster.wait_until_indexed().await.unwrap();
    }

    pub async fn add_rules(&self, yaml: &str) {
        self.ok(&["rule", "add", &self.write("rules.yml", yaml)]).await;
    }

    pub async fn run(&self, args: &[&str]) -> Ran {
        let output = self.cluster.try_run(args).await.unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        Ran { code: output.status.code().unwrap(), out: text(output.stdout), err: text(output.stderr) }
    }

    pub async fn ok(&self, args: &[&str]) -> String {
        self.cluster.run(args).await.unwrap()
    }

    /// What a command that does not fail prints with `--output jsonl`.
    pub async fn json(&self, args: &[&str]) -> Vec<Value> {
        let Ran { code, out, err } = self.run(&[args, &["--output", "jsonl"]].concat()).await;
        assert_ne!(code, 2, "{args:?}: {err}");
        out.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// The lines of a complete answer.
    pub async fn search(&self, args: &[&str]) -> Vec<String> {
        let Ran { code, out, err } = self.run(&[&["search"], args].concat()).await;
        assert_eq!(code, i32::from(out.is_empty()), "{args:?}: {err}");
        out.lines().map(String::from).collect()
    }

    /// Waits for at least this many of the rule's alerts, and gives all that there are.
    pub async fn alerts(&self, rule: &str, count: usize) -> Vec<Value> {
        let list = async || self.json(&["alerts", "--rule", rule]).await;
        eventually(rule, async || list().await.len() >= count).await;
        list().await
    }
}

pub async fn eventually(what: &str, holds: impl AsyncFn() -> bool) {
    wait_for(what, Duration::from_secs(90), || async { Ok(holds().await.then_some(())) }).await.unwrap();
}
