//! Each line of a local log alerts once, however it is written and rotated.

use std::fs;
use std::io::{Seek, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use object_store::memory::InMemory;
use spoor_alerts::RuleFile;
use spoor_model::Overwrites::{Keep, Merge};
use spoor_model::SourceSettings;
use spoor_store::testing::{Broken, Faults, FaultyStore, Verb};

use crate::cluster::{Cluster, eventually, gzip};

struct Logs {
    cluster: Cluster,
    folder: tempfile::TempDir,
}

impl Logs {
    async fn holding(files: &[(&str, &str)]) -> Self {
        let logs = Self { cluster: Cluster::of(2).await, folder: tempfile::tempdir().unwrap() };
        files.iter().for_each(|(name, text)| logs.append(name, text.as_bytes()));
        logs.cluster.add_rule("evil").await;
        let url = logs.folder.path().to_str().unwrap();
        logs.cluster.node().indexer.add_source("logs", url, Default::default()).await.unwrap();
        logs
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn append(&self, name: &str, bytes: &[u8]) {
        fs::File::options()
            .create(true)
            .append(true)
            .open(self.path(name))
            .unwrap()
            .write_all(bytes)
            .unwrap();
    }

    fn rename(&self, from: &str, to: &str) {
        fs::rename(self.path(from), self.path(to)).unwrap();
    }

    fn compress(&self, from: &str, to: &str) {
        self.append("new.tmp", &gzip(&fs::read_to_string(self.path(from)).unwrap()));
        self.rename("new.tmp", to);
        fs::remove_file(self.path(from)).unwrap();
    }

    /// The numbers of the lines that have alerted, once all is indexed.
    async fn alerted(&self) -> Vec<u64> {
        self.cluster.settle().await;
        let mut records: Vec<_> = self.cluster.alerts().await.into_iter().map(|alert| alert.1).collect();
        records.sort();
        records
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_line_whose_writer_pauses_inside_it_alerts_once() {
    let logs = Logs::holding(&[]).await;
    for part in [&b"fine\nevil caf\xc3"[..], b"\xa9 and", b" more\nfine\n", b"fine\n"] {
        logs.append("app.log", part);
        assert_eq!(logs.alerted().await, [2]);
    }
    logs.append("app.log", b"evil, paused");
    assert_eq!(logs.alerted().await, [2, 5]);
    logs.rename("app.log", "rotating.tmp");
    logs.append("rotating.tmp", b" and then rotated\nevil\n");
    logs.rename("rotating.tmp", "app.log.1");
    assert_eq!(logs.alerted().await, [2, 5, 6]);
}

/// On one thread, so that the node does not act between the steps of a rotation. `half_rotated.rs` lets it.
#[tokio::test]
async fn lines_do_not_alert_again_as_they_are_renamed_copied_and_compressed() {
    let logs = Logs::holding(&[("app.log", "evil a\n"), ("app.log.1", "fine\nevil b\n")]).await;
    assert_eq!(logs.alerted().await, [1, 2]);
    logs.compress("app.log.1", "app.log.2.gz");
    logs.rename("app.log", "app.log.1");
    logs.append("app.log.1", b"fine\nevil, written late\n");
    logs.append("app.log", b"evil c\n");
    assert_eq!(logs.alerted().await, [1, 1, 2, 3]);

    logs.rename("app.log.2.gz", "app.log.3.gz");
    logs.compress("app.log.1", "app.log.2.gz");
    fs::copy(logs.path("app.log"), logs.path("app.log.1")).unwrap();
    fs::write(logs.path("app.log"), "evil d\n").unwrap();
    assert_eq!(logs.alerted().await, [1, 1, 1, 2, 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_and_its_copy_that_are_indexed_at_the_same_time_alert_once() {
    let dated = "2026-03-01T10:00:00Z evil\n2026-03-01T10:00:01Z fine\n";
    // Undated files that stay may be generations that say the same.
    for (overwrites, text, alerts) in [(Keep, dated, 1), (Merge, "evil\n", 1), (Keep, "evil\n", 3)] {
        let logs = Logs::holding(&[("app.log", "")]).await;
        let settings = SourceSettings { overwrites, ..Default::default() };
        logs.cluster.node().indexer.update_source("logs", settings).await.unwrap();
        logs.cluster.settle().await;
        for name in ["app.log", "app.log.1", "app.log.2"] {
            logs.append(name, text.as_bytes());
        }
        assert_eq!(logs.alerted().await, vec![1; alerts]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn equal_lines_of_different_logs_all_alert() {
    let logs = Logs::holding(&[("old.log", "evil\n"), ("old.log.1", "evil\n")]).await;
    for (count, name) in (3..).zip(["part.1", "part.2", "worker.log", "worker-2.log"]) {
        logs.append(name, b"evil\n");
        assert_eq!(logs.alerted().await.len(), count);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_line_is_counted_once_and_under_its_whole_value() {
    let logs = Logs::holding(&[]).await;
    let text = "id: twice\nwindow: 10m\nquery: 'failed | count by ip | where count >= 2'\n".into();
    logs.cluster.node().alerts.rules().add(vec![RuleFile { name: "rule.yml".into(), text }]).await.unwrap();
    let line = "2026-03-01T10:00:00Z result=failed ip=";
    for part in
        [format!("{line}10.0.0.9 user=a"), format!("nn\n{line}10.0.0.15\n{line}10.0.0.1"), "5\n".into()]
    {
        logs.append("auth.log", part.as_bytes());
        logs.cluster.settle().await;
    }
    eventually(async || logs.alerted().await.contains(&3)).await;
    assert_eq!(logs.alerted().await, [3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn in_a_log_that_grows_before_it_is_read_anew_only_added_lines_page() {
    let logs = Logs::holding(&[("grown.log", "late 1\nfine\nlate 3\n"), ("refilled.log", "fine 1\n")]).await;
    logs.cluster.settle().await;
    logs.cluster.add_rule("late").await;
    let mut settings = SourceSettings::default();
    settings.read.time_field = Some("at".into());
    logs.cluster.node().indexer.update_source("logs", settings).await.unwrap();
    logs.append("grown.log", b"late 4\n");
    fs::File::options()
        .write(true)
        .open(logs.path("refilled.log"))
        .unwrap()
        .write_all(b"late 1\nfine\n")
        .unwrap();
    logs.cluster.settle().await;
    let expected =
        [("grown.log", 1, true), ("grown.log", 3, true), ("grown.log", 4, false), ("refilled.log", 1, false)];
    assert_eq!(
        logs.cluster.alerts().await,
        expected.map(|(file, record, is_old)| (file.into(), record, is_old))
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rule_judges_lines_that_are_added_while_a_job_waits_for_older_rules() {
    let mut cluster = Cluster::empty(Arc::new(InMemory::new()));
    let index = cluster.index.clone();
    let workers_index = FaultyStore::new(index.clone(), 0, Faults::default());
    cluster.index = Arc::new(workers_index.clone());
    cluster.add_node(|_| {}).await;
    cluster.index = index;
    cluster.add_node(|config| config.threads = 0).await;
    let logs = Logs { cluster, folder: tempfile::tempdir().unwrap() };
    let (url, indexer) = (logs.folder.path().to_str().unwrap(), &logs.cluster.node().indexer);
    indexer.add_source("logs", url, Default::default()).await.unwrap();
    logs.cluster.settle().await;

    let broken = Broken { verb: Verb::Get, keys: "blobs/", after: Duration::from_secs(3) };
    workers_index.set_faults(Faults { broken: Some(broken), ..Faults::default() });
    logs.cluster.add_rule("evil").await;
    logs.append("app.log", b"evil\n");
    eventually(async || indexer.status().await.files_pending() > 0).await;
    // Nothing shows that the job has begun. If it has not, this tests less, and still passes.
    tokio::time::sleep(Duration::from_secs(1)).await;
    logs.cluster.add_rule("wicked").await;
    logs.append("app.log", b"wicked\n");
    workers_index.set_faults(Faults::default());
    assert_eq!(logs.alerted().await, [1, 2]);
}

/// As through a memory map, no write changes the file's date or size.
#[tokio::test(flavor = "multi_thread")]
async fn lines_that_fill_a_log_of_fixed_size_and_date_are_shown_and_alert_once() {
    for start in ["2026-03-01T10:00:00Z ", ""] {
        let mut logs = Logs::holding(&[]).await;
        let (mut file, date) = (fs::File::create(logs.path("a.part")).unwrap(), SystemTime::now());
        file.set_len(1 << 20).unwrap();
        file.set_modified(date).unwrap();
        fs::rename(logs.path("a.part"), logs.path("a.log")).unwrap();
        for lines in 0..6 {
            logs.cluster.settle().await;
            let shown = crate::shown::shown(&logs.cluster, logs.folder.path()).await;
            assert_eq!((shown.lines.len(), shown.unreadable, shown.has_gap), (lines, 0, false), "{start}");
            assert_eq!(logs.cluster.alerts().await.len(), lines, "{start}");
            if lines == 3 {
                (0..2).for_each(|node| logs.cluster.kill(node));
            }
            file.write_all(format!("{start}evil\n").as_bytes()).unwrap();
            file.set_modified(date).unwrap();
            match lines {
                3 => drop(logs.cluster.add_node(|_| {}).await),
                // As when its writer closes it.
                4 => file.set_len((&file).stream_position().unwrap()).unwrap(),
                _ => {}
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_line_that_is_written_over_an_old_one_with_no_new_date_is_read() {
    let mut logs = Logs::holding(&[]).await;
    let (mut file, date) = (fs::File::create(logs.path("a.part")).unwrap(), SystemTime::now());
    file.write_all(b"2026-03-01T10:00:00Z fine\n2026-03-01T10:01:00Z fine\n2026-03-01T10:01:30Z fine\n")
        .unwrap();
    file.set_modified(date).unwrap();
    fs::rename(logs.path("a.part"), logs.path("a.log")).unwrap();
    logs.cluster.settle().await;
    // No node may see the date that the write gives, which a write through a map would not.
    (0..2).for_each(|node| logs.cluster.kill(node));
    file.rewind().unwrap();
    file.write_all(b"2026-03-01T10:02:00Z evil\n").unwrap();
    file.set_modified(date).unwrap();
    logs.cluster.add_node(|_| {}).await;
    logs.cluster.settle().await;
    assert_eq!(logs.cluster.alerts().await.len(), 1);
    // And with no restart. Seeing the new date for a moment would only find it sooner.
    file.write_all(b"2026-03-01T10:03:00Z evil\n").unwrap();
    file.set_modified(date).unwrap();
    crate::cluster::eventually(async || logs.cluster.alerts().await.len() >= 2).await;
    assert_eq!(logs.cluster.alerts().await.len(), 2);
}
