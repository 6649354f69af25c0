//! A file that the store denies for a while has failed, and may yet have matches.

use spoor_catalog::{Command, FileOutcome, PublishedFile};
use spoor_model::{FileId, FileRef, FileVersion, Tag, Timestamp};

use super::cases::{a, count};
use super::edits::SETUPS;
use super::rig::{EPOCH, Rig};
use crate::fixture::seconds;

async fn fail(rig: &Rig, key: &str, tag: u64) {
    fail_at(rig, key, 60, "403", tag).await;
}

async fn fail_at(rig: &Rig, key: &str, second: i64, cause: &str, tag: u64) {
    let etag = if key.ends_with('/') { Tag::Unknown } else { Tag::Object("1".into()) };
    let source = rig.node.catalog.latest().source_named(rig.source).unwrap().source.id;
    let version = FileVersion::new(etag, 9, Timestamp::from_seconds(EPOCH + second));
    let failed = PublishedFile {
        file: FileRef { id: FileId(rig.node.environment.random()), source, key: key.into(), version },
        replaces: None,
        facts: Default::default(),
        outcome: FileOutcome::Failed { cause: cause.into(), tag },
        alerts: Vec::new(),
        log: None,
    };
    let publish = Command::Publish { files: vec![failed], segments: Vec::new(), alerts: Vec::new() };
    rig.node.catalog.commit(publish).await.unwrap();
}

#[ignore = "known issue: a denied file has failed, and no verdict waits for a failed file"]
#[tokio::test(start_paused = true)]
async fn known_issue_a_denied_file_withholds_the_verdicts_of_its_time_until_it_is_read() {
    for setup in SETUPS {
        for fault in ["none", "restart", "lost windows"] {
            let mut rig = Rig::with(1, &count("< 3"), setup).await;
            rig.land(&(a("busy", 0..2) + &a("quiet", [0]) + &a("later", [200_000]))).await;
            fail(&rig, "denied.json", FileOutcome::UNREADABLE).await;
            assert_eq!(
                (rig.outcome().await, rig.status().await.not_judged["r"]),
                (vec!["later 1".into()], 2)
            );
            rig.suffer(fault).await;
            rig.node.land("denied.json", &a("busy", [2])).await;
            assert_eq!(rig.outcome().await, ["later 1", "quiet 1"], "{fault}");
            assert!(rig.status().await.not_judged.is_empty());
        }
    }
}

#[ignore = "known issue: a denied file has failed, and no verdict waits for a failed file"]
#[tokio::test(start_paused = true)]
async fn known_issue_a_denied_file_withholds_verdicts_at_a_save_in_a_backlog() {
    let mut rig = Rig::new(&count("< 3")).await;
    rig.stop().await;
    rig.land(&(a("busy", 0..2) + &a("quiet", [0]))).await;
    fail(&rig, "picture.png", 7).await;
    fail(&rig, "denied.json", FileOutcome::UNREADABLE).await;
    seconds(600.0).await;
    assert!(rig.save(&(count("< 3") + "title: Few")).await);
    rig.node.land("denied.json", &a("busy", [2])).await;
    rig.start().await;
    assert_eq!(rig.outcome().await, ["quiet 1"]);
}

#[ignore = "known issue: a denied folder withholds no verdict, since one such as `lost+found` would withhold them all"]
#[tokio::test(start_paused = true)]
async fn known_issue_denied_folder_gives_a_false_low_count() {
    let mut rig = Rig::new(&count("< 3")).await;
    rig.land(&a("busy", 0..2)).await;
    fail(&rig, "host/", FileOutcome::UNREADABLE).await;
    seconds(600.0).await;
    rig.node.land("host/a.json", &a("busy", [2])).await;
    assert!(rig.outcome().await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_file_that_was_deleted_unread_withholds_no_verdict() {
    let mut rig = Rig::new(&count("< 3")).await;
    fail_at(&rig, "scratch.json", 60, FileOutcome::WENT_UNREAD, FileOutcome::UNREADABLE).await;
    rig.land(&a("quiet", [0])).await;
    assert_eq!(rig.outcome().await, ["quiet 1"]);
}

#[tokio::test(start_paused = true)]
async fn a_denial_that_has_passed_withholds_no_verdict_while_an_old_one_lasts() {
    const TODAY: i64 = 5 * 86_400;
    let mut rig = Rig::new(&count("< 3")).await;
    fail(&rig, "old.json", FileOutcome::UNREADABLE).await;
    fail_at(&rig, "today.json", TODAY, "403", FileOutcome::UNREADABLE).await;
    rig.node.land("today.json", &a("other", [TODAY; 3])).await;
    rig.land(&a("quiet", [TODAY])).await;
    assert_eq!(rig.outcome().await, ["quiet 1"]);
}
