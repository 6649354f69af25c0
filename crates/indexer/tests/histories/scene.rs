//! A history that a test plays by hand, with files of any bytes.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use object_store::ObjectStoreExt;
use spoor_loggen::{Pages, write_parquet};
use spoor_model::{SourceSettings, Timestamp};
use spoor_store::object_path;
use xxhash_rust::xxh3::xxh3_64;

use crate::logs::Logs;
use crate::spoor::Spoor;

/// So many lines take over two megabytes, and so several blocks.
pub const LARGE: u64 = 12_000;

/// Distinct, of unequal length, and four to a second. One in `every` alerts.
pub fn sparse(numbers: Range<u64>, every: u64) -> String {
    let line = |n: u64| {
        let (time, hash) = (at(n / 4), xxh3_64(&n.to_le_bytes()));
        let user = if n.is_multiple_of(every) { "evil" } else { "fine" };
        format!("{time} {user} n{n} {hash:x}{}\n", " and so on".repeat(hash as usize % 29))
    };
    numbers.map(line).collect()
}

pub fn bulk(numbers: Range<u64>) -> String {
    sparse(numbers, 100)
}

pub fn at(second: u64) -> Timestamp {
    Timestamp::from_seconds(1_772_359_200 + second as i64)
}

/// With its rows, which all alert.
pub fn parquet(numbers: Range<u64>) -> (Vec<u8>, String) {
    let rows = String::from_iter(numbers.map(|n| format!("{{\"by\":\"evil\",\"time\":\"{}\"}}\n", at(n))));
    let mut file = Vec::new();
    write_parquet(rows.as_bytes(), Pages::Snappy, &mut file).unwrap();
    (file, rows)
}

pub fn gzip(text: &str) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::default());
    encoder.write_all(text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}

pub struct Scene {
    pub logs: Logs,
    pub spoor: Spoor,
    keys: BTreeSet<String>,
    second: u64,
}

impl Scene {
    pub async fn of(logs: Logs) -> Self {
        Self { spoor: Spoor::start(&logs).await, logs, keys: BTreeSet::new(), second: 0 }
    }

    pub async fn directory() -> Self {
        Self::of(Logs::new(false, false)).await
    }

    pub async fn bucket(keeps_versions: bool) -> Self {
        Self::of(Logs::new(true, keeps_versions)).await
    }

    pub async fn set(&self, change: impl FnOnce(&mut SourceSettings)) {
        let source = self.spoor.catalog.latest().source(self.spoor.source).unwrap().source.clone();
        let mut settings = source.settings.clone();
        change(&mut settings);
        self.spoor.stepper.indexer().update_source("logs", settings).await.unwrap();
    }

    fn path(&mut self, key: &str) -> PathBuf {
        self.keys.insert(key.into());
        let path = Path::new(&self.logs.url).join(key);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        path
    }

    /// All at once, as a new file.
    pub async fn put(&mut self, key: &str, bytes: impl Into<Vec<u8>>) {
        self.keys.insert(key.into());
        self.logs.tick().await;
        self.logs.store.put(&object_path(key), bytes.into().into()).await.unwrap();
    }

    pub async fn write_at(&mut self, key: &str, at: usize, bytes: impl AsRef<[u8]>) {
        self.logs.tick().await;
        let file = fs::File::options().create(true).truncate(false).write(true).open(self.path(key)).unwrap();
        file.write_all_at(bytes.as_ref(), at as u64).unwrap();
    }

    /// The indexer looks after each piece. They end anywhere in a line.
    pub async fn write_slowly(&mut self, key: &str, bytes: impl AsRef<[u8]>) {
        let (bytes, mut at) = (bytes.as_ref(), 0);
        for end in [100, bytes.len() / 3, bytes.len() * 9 / 10, bytes.len()] {
            self.write_at(key, at, &bytes[at..end]).await;
            self.look().await;
            at = end;
        }
    }

    pub fn rename(&mut self, from: &str, to: &str) {
        fs::rename(self.path(from), self.path(to)).unwrap();
    }

    pub async fn delete(&self, key: &str) {
        self.logs.store.delete(&object_path(key)).await.unwrap();
    }

    pub async fn read(&mut self, key: &str) {
        self.keys.insert(key.into());
        self.spoor.read(key, self.second).await.unwrap();
    }

    pub async fn look(&mut self) {
        self.second += 1;
        for key in self.keys.clone() {
            self.read(&key).await;
        }
    }

    /// Nothing changes for longer than any file is waited for.
    pub async fn rest(&mut self) {
        for pause in [0, 0, 60] {
            self.second += pause;
            self.look().await;
        }
    }

    /// Exactly these lines are shown, with no gap.
    pub async fn assert_shown(&mut self, text: &str) {
        self.rest().await;
        let answers = self.spoor.answers(&self.logs).await;
        assert_equal(answers.lines, text.lines(), "lines");
        assert_eq!((answers.gaps, answers.count), (vec![], Some(text.lines().count())));
    }

    /// Likewise, and each match has alerted once.
    pub async fn assert_once(&mut self, text: &str) {
        self.assert_shown(text).await;
        assert_equal(self.spoor.alerts().await, text.lines().filter(|it| it.contains("evil")), "alerts");
    }
}

fn assert_equal<'a>(mut found: Vec<String>, expected: impl Iterator<Item = &'a str>, what: &str) {
    let mut expected = Vec::from_iter(expected);
    found.sort();
    expected.sort();
    assert_eq!(found.len(), expected.len(), "{what}");
    assert_eq!(found.iter().zip(expected).find(|(found, expected)| found != expected), None, "{what}");
}
