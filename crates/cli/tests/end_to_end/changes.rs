//! Files, sources and segments that change under a running node.

use std::fs;
use std::io::Write;

use crate::reading::gzip;
use crate::user::{User, eventually};

#[tokio::test(flavor = "multi_thread")]
async fn a_file_grows_changes_and_is_deleted() {
    let all = ["evil three", "evil two", "evil one"];
    for (user, saved) in [(User::replacing().await, &all[..1]), (User::new().await, &all[..])] {
        user.add_rules("id: evil\nquery: evil").await;
        user.land("a.log", "evil one\n").await;
        user.land("a.log", "evil one\nevil two\n").await;
        assert_eq!(user.search(&["evil"]).await, ["evil two", "evil one"]);
        assert_eq!(user.alerts("evil", 0).await.len(), 2);
        user.land("a.log", "evil three\n").await;
        assert_eq!(user.search(&["evil"]).await, saved);
        assert_eq!(user.search(&["* | count"]).await, [saved.len().to_string()]);
        assert_eq!(user.alerts("evil", 0).await.len(), 3);

        fs::remove_file(user.path("logs/a.log")).unwrap();
        assert_eq!(user.search(&["evil"]).await, saved);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_file_with_no_copy_is_named() {
    let user = User::new().await;
    user.land("a.log.gz", gzip("evil\n")).await;
    fs::remove_file(user.path("logs/a.log.gz")).unwrap();
    let ran = user.run(&["search", "evil"]).await;
    assert!(ran.code == 3 && ran.out.is_empty() && ran.err.contains("a.log.gz: deleted"), "{}", ran.err);
}

#[tokio::test(flavor = "multi_thread")]
async fn hunts_are_complete_while_a_log_is_appended_to() {
    let user = User::new().await;
    user.land("syslog", "needle\n").await;
    let mut log = fs::File::options().append(true).open(user.path("logs/syslog")).unwrap();
    for _ in 0..20 {
        log.write_all(b"hay\n").unwrap();
        let ran = user.run(&["search", "needle"]).await;
        assert_eq!((ran.code, &*ran.out), (0, "needle\n"), "{}", ran.err);
    }
    // Lines that are overwritten unread would rightly be a gap.
    user.cluster.wait_until_indexed().await.unwrap();
    // Longer still, but the old bytes are gone, and only the index has them.
    fs::write(user.path("logs/syslog"), "thread\n".repeat(99)).unwrap();
    let ran = user.run(&["search", "needle"]).await;
    assert_eq!((ran.code, &*ran.out), (0, "needle\n"), "{}", ran.err);
    user.cluster.wait_until_indexed().await.unwrap();
    assert_eq!(user.search(&["needle"]).await, ["needle"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_cannot_be_read_is_named_and_makes_answers_partial() {
    let user = User::new().await;
    user.write("logs/good.log", "fine\n");
    user.write("logs/long.log", "x".repeat(33 << 20));
    user.land("table.parquet", b"PAR1\x15\x04\x15\0\0\0\0PAR1").await;
    let failed = user.json(&["files", "--state=failed"]).await;
    let errors: Vec<_> = failed.iter().map(|file| file["error"].as_str().unwrap()).collect();
    assert!(
        matches!(errors[..], [long, table] if long.contains("32 MiB") && table.contains("Parquet")),
        "{errors:?}"
    );
    let ran = user.run(&["search", "fine"]).await;
    assert_eq!((ran.code, &*ran.out), (3, "fine\n"));

    fs::remove_file(user.path("logs/long.log")).unwrap();
    user.land("table.parquet", "mended\n").await;
    assert_eq!(user.search(&["fine OR mended"]).await.len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn excluding_what_is_no_log_makes_answers_complete_again() {
    let user = User::new().await;
    user.write("logs/a.log", "fine\n");
    user.land("journal/x/table.parquet", b"PAR1\x15\x04\x15\0\0\0\0PAR1").await;
    assert_eq!(user.run(&["search", "fine"]).await.code, 3);
    assert_eq!(user.run(&["source", "set", "logs", "--exclude=a["]).await.code, 2);
    user.ok(&["source", "set", "logs", "--exclude=journal/*", "--exclude=*.[0-9]"]).await;
    user.land("a.log.1", "fine too\n").await;
    assert_eq!(user.search(&["fine"]).await, ["fine"]);
    user.ok(&["source", "set", "logs", "--exclude="]).await;
    user.land("journal/x/table.parquet", "").await;
    assert_eq!(user.search(&["fine"]).await.len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_corrupted_segment_gives_a_partial_answer_and_is_rebuilt() {
    let mut user = User::new().await;
    user.add_rules("id: evil\nquery: evil").await;
    user.land("a.log", "evil from 10.1.2.3\n").await;
    user.cluster.nodes.remove(0).process.terminate().await.unwrap();
    for entry in walkdir::WalkDir::new(user.path("index/segments")).into_iter().map(Result::unwrap) {
        if entry.path().is_file() {
            let bytes: Vec<u8> = fs::read(entry.path()).unwrap().iter().map(|byte| !byte).collect();
            fs::write(entry.path(), bytes).unwrap();
        }
    }
    user.cluster = crate::start_cluster(user.scratch.path(), None, 1, 1_000).await;
    eventually("the rebuild", async || {
        let ran = user.run(&["search", "10.1.2.3"]).await;
        assert!(ran.code == 3 || (ran.code, &*ran.out) == (0, "evil from 10.1.2.3\n"), "{}", ran.err);
        ran.code == 0
    })
    .await;
    assert_eq!(user.alerts("evil", 0).await.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_source_takes_its_lines_and_leaves_its_alerts() {
    let user = User::new().await;
    user.add_rules("id: evil\nquery: evil").await;
    user.land("a.log", "evil\n").await;
    user.ok(&["source", "remove", "logs"]).await;
    assert!(user.search(&["evil"]).await.is_empty() && user.json(&["source", "list"]).await.is_empty());
    assert_eq!(user.json(&["alerts", "--source=logs"]).await.len(), 1);
    assert_eq!(user.run(&["alerts", "--source=lgos"]).await.code, 2);

    user.cluster.add_source("logs", user.path("logs").to_str().unwrap()).await.unwrap();
    user.cluster.wait_until_indexed().await.unwrap();
    assert_eq!(user.search(&["evil"]).await, ["evil"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_hunt_reads_only_what_is_new_and_follows_every_change() {
    repeat_a_hunt(User::replacing().await, "b, c, d, replaced").await;
    repeat_a_hunt(User::new().await, "a, b, c, d, replaced").await;
}

async fn repeat_a_hunt(user: User, saved: &str) {
    let hunt = async || {
        let answer = user.cluster.client(0).search("10.1.2.3").await.unwrap();
        // A gone line can have the name and number of a present one, so the texts show that none came twice.
        assert_eq!((&*answer.summary.status, answer.summary.lines), ("complete", answer.lines.len() as u64));
        assert!(answer.lines.is_sorted_by(|a, b| a.time >= b.time));
        let mut lines: Vec<_> = answer.lines.into_iter().map(|line| line.raw).collect();
        lines.sort();
        (lines.join(", ").replace("10.1.2.3 ", ""), answer.summary.stats.workers)
    };
    user.land("a.log", "10.1.2.3 a\n").await;
    assert!(matches!(hunt().await, (lines, 1..) if lines == "a"));
    assert_eq!(hunt().await, ("a".to_owned(), 0));
    user.land("b.log", "10.1.2.3 b\n").await;
    assert_eq!(hunt().await.0, "a, b");
    user.land("a.log", "10.1.2.3 replaced\n").await;
    user.land("c.log.gz", gzip("10.1.2.3 c\n")).await;
    user.land("d.log", "10.1.2.3 d\n").await;
    eventually("the merge", async || {
        assert_eq!(hunt().await.0, saved);
        user.cluster.client(0).status().await.unwrap()["segments"].as_u64() < Some(3)
    })
    .await;
    assert_eq!(hunt().await.0, saved);

    fs::remove_file(user.path("logs/c.log.gz")).unwrap();
    for _ in 0..2 {
        let ran = user.run(&["search", "10.1.2.3"]).await;
        assert!(
            ran.code == 3
                && ran.out.lines().count() == saved.split(", ").count() - 1
                && ran.err.contains("c.log.gz: deleted"),
            "{}",
            ran.err
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn dismissing_failed_and_deleted_files_makes_answers_complete_until_they_change() {
    let user = User::new().await;
    for name in ["logs/kept.log", "logs/deleted.log"] {
        user.write(name, "fine\n");
    }
    user.land("table.parquet", b"PAR1\x15\x04\x15\0\0\0\0PAR1").await;
    fs::remove_file(user.path("logs/deleted.log")).unwrap();
    for refused in ["kept.log", "unknown.log"] {
        assert_eq!(user.run(&["source", "dismiss", "logs", "deleted.log", refused]).await.code, 2);
    }
    for files in [&["deleted.log"][..], &[]] {
        let ran = user.run(&["search", "fine"]).await;
        assert!(ran.code == 3 && ran.err.contains("spoor source dismiss"), "{}", ran.err);
        user.ok(&[&["source", "dismiss", "logs"], files].concat()).await;
        user.ok(&["status", "--wait"]).await;
    }
    assert_eq!(user.search(&["fine"]).await, ["fine"]);
    assert!(user.json(&["files"]).await[1]["warning"].as_str().unwrap().starts_with("dismissed: "));
    user.land("table.parquet", "fine now\n").await;
    assert_eq!(user.search(&["fine"]).await.len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_retention_of_alerts_is_set_and_shown() {
    let user = User::new().await;
    for (set, code, shown) in
        [("12h", 2, "forever\n"), ("2w", 0, "14d\n"), ("0d", 2, "14d\n"), ("forever", 0, "forever\n")]
    {
        assert_eq!(user.run(&["alerts", "retention", set]).await.code, code);
        assert_eq!(user.run(&["alerts", "retention"]).await.out, shown);
    }
}

#[tokio::test]
async fn surrounding_lines_follow_a_rotated_log() {
    follow_a_rotated_log(User::replacing().await, false).await;
    follow_a_rotated_log(User::new().await, true).await;
}

async fn follow_a_rotated_log(user: User, keeps_lines: bool) {
    let log = |day| -> String {
        (1..=5).map(|n| format!("2026-03-0{day}T00:00:0{n}Z day {day} line {n}\n")).collect()
    };
    let context = ["context", "logs", "app.log", "3", "-n", "1", "--time", "2026-03-01T00:00:03Z"];
    user.land("app.log", log(1)).await;
    let before = user.ok(&context).await;
    assert_eq!(before.lines().collect::<Vec<_>>(), log(1).lines().collect::<Vec<_>>()[1..4]);

    user.land("app.log", log(2)).await;
    let gone = user.run(&context).await;
    if keeps_lines {
        assert!(gone.code == 0 && gone.out == before && gone.err.contains("gone: 3"), "{}", gone.err);
    } else {
        assert!(gone.code == 2 && gone.out.is_empty() && gone.err.contains("replaced"), "{}", gone.err);
    }
    user.land("app.log.1", log(1)).await;
    assert_eq!(user.ok(&context).await, before);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_patience_with_a_writer_is_set_within_its_bounds() {
    let user = User::new().await;
    for span in ["0s", "25h", "soon"] {
        assert_eq!(user.run(&["source", "set", "logs", "--writer-patience", span]).await.code, 2, "{span}");
    }
    let set = async |span| user.ok(&["source", "set", "logs", "--writer-patience", span]).await;
    assert!(set("10m").await.contains(r#""writer_patience_seconds": 600"#));
    assert!(!set("").await.contains("writer_patience"));
}
