//! Files that are refused, cut short, delivered again, deleted, expired or indexed again.

use std::io::{Read, Write};
use std::time::{Duration, SystemTime};

use object_store::ObjectStoreExt;
use serde_json::{Value, json};
use spoor_lab::harness;
use spoor_lab::store::{Args, Faults, Refusal, Server};
use spoor_model::{Clock, SystemClock, Timestamp};
use spoor_store::Store;

use crate::reading::gzip;
use crate::start_cluster;
use crate::user::{User, eventually};

const DAY: Duration = Duration::from_hours(24);

/// A user whose source `logs` is a bucket.
struct Site {
    user: User,
    server: Server,
    logs: Store,
}

impl Site {
    async fn new() -> Self {
        Self::with_old_objects(&[]).await
    }

    /// Each landed so many days ago. No local file can be made to have done that.
    async fn with_old_objects(objects: &[(&str, &[u8], u32)]) -> Self {
        let scratch = tempfile::tempdir().unwrap();
        let old = scratch.path().join("old");
        std::fs::create_dir(&old).unwrap();
        for (key, bytes, days) in objects {
            std::fs::write(old.join(key), bytes).unwrap();
            std::fs::File::open(old.join(key))
                .unwrap()
                .set_modified(SystemTime::now() - DAY * *days)
                .unwrap();
        }
        let args = Args { preload: vec![("logs".into(), old)], ..Args::local(scratch.path().join("store")) };
        let server = Server::start(args).await.unwrap();
        let cluster = start_cluster(scratch.path(), Some(server.endpoint()), 1, 1_000).await;
        cluster.add_source("logs", "s3://logs").await.unwrap();
        Self {
            user: User { cluster, scratch },
            logs: harness::bucket(&server.endpoint(), "logs").unwrap(),
            server,
        }
    }

    async fn put(&self, key: &str, bytes: impl Into<Vec<u8>>) {
        self.logs.put(&key.into(), bytes.into().into()).await.unwrap();
    }

    async fn refuse(&self, refuse: Option<Refusal>, prefix: &str) {
        let faults = Faults { refuse, only: Some(format!("logs/{prefix}")), ..Faults::default() };
        self.server.admin().set_faults(&faults).await.unwrap();
    }
}

impl User {
    /// The first source's, once everything has been listed afresh.
    pub async fn settled(&self) -> Value {
        self.cluster.wait_until_indexed().await.unwrap();
        self.cluster.client(0).status().await.unwrap()["sources"][0].take()
    }

    async fn gaps(&self, args: &[&str]) -> Vec<Value> {
        let summary = self.json(&[&["search"], args].concat()).await.pop().unwrap();
        summary["uncovered"].as_array().unwrap().clone()
    }
}

fn line(time: Timestamp, text: &str) -> String {
    format!("{}\n", json!({ "time": time, "text": text }))
}

#[tokio::test(flavor = "multi_thread")]
async fn dismissed_files_that_were_only_denied_come_back_and_alert() {
    let site = Site::new().await;
    site.user.add_rules("id: evil\nquery: evil").await;
    site.refuse(Some(Refusal::Denied), "").await;
    for number in 0..9 {
        site.put(&format!("{number}.log"), "evil\n").await;
    }
    assert_eq!(site.user.settled().await["files_failed"], 9);
    site.user.ok(&["source", "dismiss", "logs"]).await;
    assert!(site.user.search(&["evil"]).await.is_empty());
    site.refuse(None, "").await;
    site.user.settled().await;
    assert_eq!(site.user.search(&["evil"]).await.len(), 9);
    assert!(site.user.alerts("evil", 9).await.iter().all(|alert| alert["historical"] == false));
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_are_marked_as_gone_only_once_their_denied_successor_has_been_read() {
    let site = Site::new().await;
    site.user.ok(&["source", "set", "logs", "--copy=always", "--overwrites=keep"]).await;
    let lines = |seconds: std::ops::Range<u8>| {
        String::from_iter(seconds.map(|it| format!("2026-03-01T10:00:0{it}Z seen\n")))
    };
    let marks = async || {
        site.user.settled().await;
        let found = site.user.run(&["search", "seen", "--output=jsonl"]).await.out;
        (found.matches("Z seen\"").count() > 0, found.matches(r#""gone":true"#).count())
    };
    site.put("a.log", lines(0..5)).await;
    assert_eq!(marks().await, (true, 0));
    site.refuse(Some(Refusal::Denied), "").await;
    site.put("a.log", lines(1..8)).await;
    assert_eq!(marks().await, (true, 0));
    site.refuse(None, "").await;
    assert_eq!(marks().await, (true, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disabled_key_is_named_as_the_cause_until_it_is_enabled() {
    let site = Site::new().await;
    site.refuse(Some(Refusal::KeyDisabled), "").await;
    site.put("a.log", "secret\n").await;
    let failed = async || site.user.json(&["files", "--state=failed"]).await;
    eventually("the failure", async || !failed().await.is_empty()).await;
    assert!(failed().await[0]["error"].as_str().unwrap().contains("KMS.DisabledException"));
    site.refuse(None, "").await;
    eventually("the recovery", async || site.user.run(&["search", "secret"]).await.code == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_restored_file_is_noticed_among_many_that_stay_archived() {
    let site = Site::new().await;
    site.refuse(Some(Refusal::Archived), "").await;
    let keys: Vec<_> =
        (0..600).map(|number| format!("cold/{number}.log")).chain(["thawed.log".into()]).collect();
    futures::future::join_all(keys.iter().map(|key| site.put(key, "old\n"))).await;
    assert_eq!(site.user.settled().await["files_failed"], 601);
    site.refuse(Some(Refusal::Archived), "cold/").await;
    assert_eq!(site.user.settled().await["files_indexed"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_same_bytes_delivered_again_are_no_change_but_others_of_their_size_are() {
    deliver_again(User::replacing().await, &["10.1.2.3 evil two"]).await;
    deliver_again(User::new().await, &["10.1.2.3 evil two", "10.1.2.3 evil one"]).await;
}

async fn deliver_again(user: User, saved: &[&str]) {
    user.land("a.log", "10.1.2.3 evil one\n").await;
    user.add_rules("id: evil\nquery: evil").await;
    let time = user.json(&["search", "evil"]).await[0]["time"].take();
    for _ in 0..3 {
        user.write("logs/a.log", "10.1.2.3 evil one\n");
        assert_eq!(user.search(&["10.1.2.3"]).await.len(), 1);
        user.settled().await;
    }
    assert_eq!(user.json(&["search", "evil"]).await[0]["time"], time, "its guessed time stays");
    assert!(user.alerts("evil", 0).await.is_empty());
    user.land("a.log", "10.1.2.3 evil two\n").await;
    assert_eq!(user.search(&["10.1.2.3"]).await, saved);
    assert_eq!(user.alerts("evil", 1).await.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dismissed_file_stays_so_when_delivered_again_unless_its_bytes_differ() {
    let site = Site::new().await;
    let archive = |filler: u8| [&b"PK\x03\x04"[..], &vec![filler; 3 << 20]].concat();
    site.put("a.zip", archive(0)).await;
    site.user.settled().await;
    site.user.ok(&["source", "dismiss", "logs"]).await;
    let mut in_parts = site.logs.put_multipart(&"a.zip".into()).await.unwrap();
    in_parts.put_part(archive(0).into()).await.unwrap();
    in_parts.complete().await.unwrap();
    site.user.settled().await;
    assert_eq!(site.user.gaps(&["evil"]).await.len(), 0);
    site.put("a.zip", archive(1)).await;
    site.user.settled().await;
    assert_eq!(site.user.gaps(&["evil"]).await.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dismissed_local_file_stays_dismissed_when_delivered_again() {
    let user = User::new().await;
    let deliver = async || {
        user.land("a.gz", [&b"\x1f\x8b\x08\0\0\0\0\0\0\x03"[..], &[0xff; 200]].concat()).await;
        user.land("b.7z", [&b"7z\xbc\xaf\x27\x1c"[..], &Vec::from_iter(0..=255)].concat()).await;
    };
    deliver().await;
    assert_eq!(user.ok(&["source", "dismiss", "logs"]).await, "2 dismissed\n");
    assert_eq!(user.gaps(&["evil"]).await.len(), 0);
    deliver().await;
    assert_eq!(user.gaps(&["evil"]).await.len(), 0, "the dismissal was forgotten");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_gap_of_a_failed_or_cut_file_ends_26_hours_after_it_landed() {
    let now = SystemClock.now();
    let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::none());
    gzip.write_all(line(now.minus(DAY * 11), "early").repeat(100).as_bytes()).unwrap();
    let whole = gzip.finish().unwrap();
    let old =
        [("cut.gz", &whole[..whole.len() / 2], 10), ("table.parquet", b"PAR1\x15\x04\x15\0\0\0\0PAR1", 3)];
    let site = Site::with_old_objects(&old).await;
    let user = &site.user;
    site.put("sound.log", line(now, "fine")).await;
    user.settled().await;
    assert_eq!(user.search(&["fine", "--since=45h"]).await.len(), 1);
    assert_eq!(user.gaps(&["fine", "--since=47h"]).await.len(), 1);

    user.ok(&["source", "dismiss", "logs", "table.parquet"]).await;
    assert_eq!(user.search(&["fine", "--since=213h"]).await.len(), 1);
    let ran = user.run(&["search", "early"]).await;
    assert!(ran.code == 3 && ran.out.lines().count() > 40, "{}", ran.err);
    assert_eq!(user.json(&["files", "--state=cut"]).await[0]["file"], "cut.gz");

    user.ok(&["source", "dismiss", "logs"]).await;
    user.ok(&["source", "reindex", "logs"]).await;
    user.settled().await;
    assert_eq!(user.search(&["early"]).await.len(), ran.out.lines().count());
}

#[tokio::test(flavor = "multi_thread")]
async fn deleted_files_are_found_and_cleared_together_but_not_those_with_copies() {
    let site = Site::new().await;
    let keys: Vec<_> = (0..1_100).map(|number| format!("old/{number}.log")).collect();
    for keys in keys.chunks(100) {
        futures::future::join_all(keys.iter().map(|key| site.put(key, "fine\n"))).await;
    }
    site.put("excluded.log", "fine\n").await;
    site.user.settled().await;
    site.user.ok(&["source", "set", "logs", "--copy=always", "--exclude=excluded*"]).await;
    site.put("copied.log", "fine\n").await;
    site.user.settled().await;
    for key in keys.iter().map(String::as_str).chain(["copied.log"]) {
        site.logs.delete(&key.into()).await.unwrap();
    }
    assert_eq!(site.user.settled().await["files_gone"], 1_101);
    assert_eq!(site.user.json(&["files", "--state=gone"]).await.len(), 1_101);
    assert_eq!(site.user.ok(&["source", "dismiss", "logs"]).await, "1100 dismissed\n");
    assert_eq!(site.user.search(&["fine"]).await.len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn files_past_retention_leave_the_ledger_and_are_not_indexed_again() {
    let (site, now) = (Site::new().await, SystemClock.now());
    let user = &site.user;
    site.put("old.log", line(now.minus(DAY * 40), "evil")).await;
    site.put("old-deleted.log", line(now.minus(DAY * 40), "evil")).await;
    site.put("new.log", line(now, "evil")).await;
    assert_eq!(user.settled().await["files_indexed"], 3);
    site.logs.delete(&"old-deleted.log".into()).await.unwrap();
    user.add_rules("id: evil\nquery: evil").await;
    user.ok(&["source", "set", "logs", "--retention=30d", "--yes"]).await;
    eventually("the expiry", async || user.run(&["search", "evil"]).await.code == 0).await;
    for _ in 0..3 {
        let totals = user.settled().await;
        assert_eq!([&totals["files_indexed"], &totals["records"], &totals["files_gone"]], [1, 1, 0]);
    }
    assert_eq!(user.json(&["files"]).await.len(), 1);
    assert!(user.alerts("evil", 0).await.is_empty());
}

/// Two hours within a retention of 30 days by Irish time, but past it by Indian, which is the guess.
fn line_in_ambiguous_zone() -> String {
    let local = SystemClock.now().minus(DAY * 30).plus(DAY / 8).to_string();
    format!("{} IST doubtful\n", local[..19].replace('T', " "))
}

async fn retain_30_days(site: &Site) {
    site.put("old.log", line(SystemClock.now().minus(DAY * 40), "expired")).await;
    site.user.settled().await;
    site.user.ok(&["source", "set", "logs", "--retention=30d", "--yes"]).await;
    eventually("the expiry", async || site.user.run(&["search", "expired"]).await.code == 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn retention_waits_for_the_latest_that_a_guessed_zone_may_mean() {
    let site = Site::new().await;
    site.put("irish.log", line_in_ambiguous_zone()).await;
    retain_30_days(&site).await;
    assert_eq!(site.user.run(&["search", "doubtful"]).await.code, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_guessed_zone_just_behind_the_bound_is_found_and_no_expired_line_with_it() {
    let (site, now) = (Site::new().await, SystemClock.now());
    site.put("across.log", line(now.minus(DAY * 30 + DAY / 8), "expired 192.0.2.7") + &line(now, "kept"))
        .await;
    site.put("whole.log", line(now.minus(DAY * 30 + DAY / 2), "expired 192.0.2.7")).await;
    retain_30_days(&site).await;
    site.put("irish.log", line_in_ambiguous_zone()).await;
    for _ in 0..2 {
        site.user.settled().await;
        assert_eq!(site.user.search(&["doubtful OR kept"]).await.len(), 2);
        assert_eq!(site.user.run(&["search", "expired"]).await.code, 1);
        for (query, count) in [("* | count", 2), ("192.0.2.7 | count", 0)] {
            assert_eq!(site.user.json(&["search", query]).await[0]["values"]["count"], count, "{query}");
        }
        site.user.ok(&["source", "reindex", "logs"]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bound_that_has_its_margin_for_guesses_gets_no_second_one() {
    let site = Site::new().await;
    let local = SystemClock.now().minus(DAY * 30 + DAY / 2).to_string();
    let beyond = |text| format!("{} IST {text}\n", local[..19].replace('T', " "));
    site.put("irish.log", line_in_ambiguous_zone()).await;
    site.put("beyond.log", beyond("expired")).await;
    retain_30_days(&site).await;
    site.put("late.log", beyond("late")).await;
    site.user.settled().await;
    assert_eq!(site.user.search(&["doubtful OR expired OR late"]).await.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn reindexing_clears_an_erased_line_from_the_index_area_though_other_sources_fill_its_segment() {
    let mut user = User::new().await;
    user.cluster.setup.node_args.push("--retired-grace=1s".into());
    user.cluster.restart().await.unwrap();
    let holders = || holders_of_the_secret(&user);
    let day = |day: u32, text: &str| line(format!("2026-03-{day:02}T10:00:00Z").parse().unwrap(), text);
    let log = |secret: &str| day(1, "a") + &day(2, "b") + secret + &day(4, "c");
    for number in 0..40 {
        user.write(&format!("others/{number}.log"), day(3, &format!("other{number}")));
    }
    user.ok(&["source", "add", "others", user.path("others").to_str().unwrap()]).await;
    user.land("app.log", log(&day(3, &"hunter2 ".repeat(200)))).await;
    let segments = async || user.json(&["search", "*"]).await.pop().unwrap()["stats"]["segments"].take();
    // A quiet index is folded once it has three segments.
    for number in 0..2 {
        user.write(&format!("others/more{number}.log"), day(3, &format!("more{number}")));
        user.settled().await;
    }
    eventually("the fold", async || segments().await == 1).await;

    user.land("app.log", log("")).await;
    user.ok(&["source", "dismiss", "logs", "app.log"]).await;
    assert!(user.search(&["hunter*"]).await.is_empty() && holders() > 0);
    user.ok(&["source", "reindex", "logs", "--from=2026-03-03", "--to=2026-03-04"]).await;
    eventually("the erasure", async || holders() == 0).await;
    assert_eq!(user.search(&["*"]).await.len(), 45);
}

#[tokio::test(flavor = "multi_thread")]
async fn reindexing_its_time_clears_an_erased_line_from_the_copy_of_lines_that_were_trimmed_off_earlier() {
    let mut user = User::new().await;
    user.cluster.setup.node_args.push("--retired-grace=1s".into());
    user.cluster.restart().await.unwrap();
    let at = |minute: u32| {
        let text = if minute == 3 { "hunter2" } else { "fine" };
        line(format!("2026-03-01T10:0{minute}:00Z").parse().unwrap(), text)
    };
    user.land("app.log", [1, 2, 3, 4, 5].map(at).concat()).await;
    user.land("app.log", [2, 3, 4, 5].map(at).concat()).await;
    std::fs::rename(user.path("logs/app.log"), user.path("logs/app.log.1")).unwrap();
    user.settled().await;
    user.land("app.log.1", [2, 4, 5].map(at).concat()).await;
    user.ok(&["source", "dismiss", "logs", "app.log.1"]).await;
    user.ok(&["source", "reindex", "logs", "--from=2026-03-01T10:03:00Z", "--to=2026-03-02"]).await;
    eventually("the erasure", async || holders_of_the_secret(&user) == 0).await;
    assert_eq!(user.search(&["*"]).await.len(), 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn reindexing_applies_new_settings_and_rules_to_a_range_and_nothing_alerts_or_counts_twice() {
    let user = User::new().await;
    let burst = "id: burst\nquery: 'evil | count | where count >= 3'\nwindow: 1h";
    user.add_rules(&format!("id: evil\nquery: evil\n---\n{burst}")).await;
    user.ok(&["source", "set", "logs", "--format=text"]).await;
    let table = |day| {
        format!("time,user,what\n{day} 10:00:00,ann,evil\n{day} 10:00:00,ann,evil\n{day} 10:00:02,bob,fine\n")
    };
    for day in ["2026-03-01", "2026-04-01"] {
        user.land(&format!("{day}.csv"), table(day)).await;
    }
    // The index would have a copy of a plain file.
    user.land("2026-05-01.csv.gz", gzip(&table("2026-05-01"))).await;
    std::fs::remove_file(user.path("logs/2026-05-01.csv.gz")).unwrap();
    user.add_rules("id: bob\nquery: user=bob").await;
    user.ok(&["source", "set", "logs", "--format="]).await;
    let alerted = user.alerts("evil", 6).await;

    let range = ["--from=2026-03-01", "--to=2026-03-02"];
    assert_eq!(user.ok(&[&["source", "reindex", "logs"], &range[..]].concat()).await, "1 to index again\n");
    assert_eq!(user.settled().await["files_to_reindex"], 0);
    assert_eq!(user.search(&["user=ann", "--to=2026-05-01"]).await.len(), 2);

    user.ok(&["source", "reindex", "logs"]).await;
    let totals = user.settled().await;
    assert_eq!([&totals["files_indexed"], &totals["files_kept"], &totals["files_to_reindex"]], [3, 1, 0]);
    assert!(user.ok(&["files", "--state=kept"]).await.contains("2026-05-01.csv"));
    assert_eq!(user.search(&["user=ann", "--to=2026-05-01"]).await.len(), 4);
    let said = user.run(&["search", "user=eve"]).await.err;
    assert!(said.contains("warning: 1 of the files of logs could not be indexed again"), "{said}");
    assert_eq!(user.gaps(&["evil"]).await.len(), 1, "the deleted file's lines are still missed");

    // Its rows have new numbers, which its next version must know them by.
    user.land("2026-03-01.csv", table("2026-03-01") + "2026-03-01 10:00:03,eve,fine\n").await;
    assert_eq!(user.alerts("evil", 0).await, alerted);
    let found = user.alerts("bob", 2).await;
    assert!(found.len() == 2 && found.iter().all(|alert| alert["historical"] == true), "{found:?}");
    // Counting takes matches in order, so this alert comes after any false one.
    user.land("burst.log", "2026-06-01T00:00:00Z evil\n".repeat(3)).await;
    assert_eq!(
        Vec::from_iter(user.alerts("burst", 1).await.iter().map(|alert| &alert["file"])),
        ["burst.log"]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_indexed_again_as_text_does_not_alert_again() {
    let user = User::new().await;
    user.add_rules("id: evil\nquery: evil").await;
    let page = serde_json::json!({ "nextLink": "2", "value": [{ "user": "ann" }, { "user": "evil" }] });
    user.land("compact.json", format!("{page}\n")).await;
    user.land("indented.json", format!("{page:#}\n")).await;
    let alerted = user.alerts("evil", 2).await;
    user.add_rules("id: ann\nquery: ann").await;
    user.ok(&["source", "set", "logs", "--format=text"]).await;
    user.ok(&["source", "reindex", "logs"]).await;
    assert_eq!(user.settled().await["files_to_reindex"], 0);
    assert_eq!(user.alerts("ann", 2).await.len(), 2);
    assert_eq!(user.alerts("evil", 0).await, alerted);
}

#[tokio::test(flavor = "multi_thread")]
async fn status_and_summaries_say_what_is_still_to_be_indexed_again() {
    check_what_is_still_to_be_indexed_again("logs/a.log").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_whose_new_segment_cannot_be_written_is_still_to_be_indexed_again() {
    check_what_is_still_to_be_indexed_again("index/spoor/segments").await;
}

async fn check_what_is_still_to_be_indexed_again(failing: &str) {
    let site = Site::new().await;
    site.put("a.log", "fine\n").await;
    site.user.settled().await;
    let away = Faults { error_rate: 1.0, only: Some(failing.into()), ..Faults::default() };
    site.server.admin().set_faults(&away).await.unwrap();
    site.user.ok(&["source", "reindex", "logs"]).await;
    assert!(site.user.ok(&["status"]).await.contains("1 to index again"));
    assert!(site.user.run(&["search", "absent"]).await.err.contains("still to be indexed again"));
    let due = async || site.user.json(&["search", "absent"]).await.pop().unwrap()["files_to_reindex"].take();
    assert_eq!(due().await, 1);
    site.refuse(None, "").await;
    site.user.settled().await;
    assert_eq!(due().await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_waits_in_a_new_version_is_listed_once() {
    let site = Site::new().await;
    site.put("a.log", "one\n").await;
    site.user.settled().await;
    let faults = Faults { error_rate: 1.0, only: Some("index/spoor/segments".into()), ..Faults::default() };
    site.server.admin().set_faults(&faults).await.unwrap();
    site.put("a.log", "one\ntwo\n").await;
    let waits = async || site.user.json(&["files", "--state=pending"]).await.len() == 1;
    eventually("the new version to be found", waits).await;
    let rows = site.user.json(&["files"]).await;
    assert!(rows.len() == 1 && rows[0]["state"] == "pending", "{rows:?}");
}

/// Copies are compressed, so each frame that an object may hold is unpacked.
pub fn holders_of_the_secret(user: &User) -> usize {
    let holds = |path: &std::path::PathBuf| {
        let bytes = std::fs::read(path).unwrap_or_default();
        let frames = (0..bytes.len()).filter(|at| bytes[*at..].starts_with(&[0x28, 0xb5, 0x2f, 0xfd]));
        let unpack = |at: usize| {
            let mut text = Vec::new();
            let _ = zstd::Decoder::new(&bytes[at..]).unwrap().single_frame().read_to_end(&mut text);
            text
        };
        frames.map(unpack).chain([bytes.clone()]).any(|it| it.windows(7).any(|it| it == b"hunter2"))
    };
    let paths = walkdir::WalkDir::new(user.path("index")).into_iter().flatten().map(|it| it.into_path());
    paths.filter(holds).count()
}

#[tokio::test(flavor = "multi_thread")]
async fn indexing_again_alerts_for_older_lines_that_equal_an_alerted_one() {
    let (user, older) = (User::new().await, "first\nevil\nsecond\nevil\n");
    user.land("app.log", older).await;
    user.add_rules("id: evil\nquery: evil").await;
    user.land("app.log", format!("{older}evil\n")).await;
    user.ok(&["source", "reindex", "logs"]).await;
    user.settled().await;
    assert_eq!(user.json(&["alerts"]).await.len(), 3);
}
