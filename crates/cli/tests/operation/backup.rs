//! Follows docs/guides/backup-and-restore.md on real processes. The commands are taken from the page itself.

use std::collections::{BTreeMap, BTreeSet};
use std::process::{Output, Stdio};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStoreExt;
use serde_json::{Value, json};
use spoor_lab::harness::{Client, Cluster, Node, Setup, bucket, wait_for};
use spoor_lab::store::{Args, Server};
use spoor_loggen::{Pages, write_parquet};
use spoor_model::Timestamp;
use spoor_store::{Store, object_path};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::setup;

const GUIDE: &str = include_str!("../../../../docs/guides/backup-and-restore.md");
const BOOTSTRAP: &str = "the nodes' own token";
pub const PATIENCE: Duration = Duration::from_secs(120);

/// The guide's command that has this comment.
fn step(comment: &str) -> &'static str {
    let mut commands = GUIDE.lines().filter_map(|line| line.trim().strip_prefix("spoor ")?.split_once(" # "));
    commands.find(|(_, said)| *said == comment).unwrap_or_else(|| panic!("no step says `{comment}`")).0
}

/// The guide's buckets, and a webhook.
pub struct Site {
    /// Dropped first, so that a failure can still print its logs.
    cluster: Cluster,
    scratch: tempfile::TempDir,
    server: Server,
    /// In place of the guide's buckets.
    directories: bool,
    hook: String,
    pub paged: Arc<Mutex<Vec<String>>>,
}

impl Site {
    pub async fn new(directories: bool) -> Self {
        let scratch = tempfile::tempdir().unwrap();
        let server = Server::start(Args::local(scratch.path().join("store"))).await.unwrap();
        let (paged, listener) =
            (Arc::<Mutex<Vec<String>>>::default(), tokio::net::TcpListener::bind("127.0.0.1:0"));
        let (listener, ids) = (listener.await.unwrap(), paged.clone());
        let hook = format!("http://{}/", listener.local_addr().unwrap());
        let receive = async move |axum::Json(message): axum::Json<Value>| {
            let new = message["data"]["ids"].as_array().into_iter().flatten();
            ids.lock().unwrap().extend(new.map(|id| id.as_str().unwrap().to_owned()));
        };
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(receive)).into_future());
        let setup = Setup { s3_endpoint: Some(server.endpoint()), ..setup(scratch.path()) };
        let mut site =
            Self { scratch, server, cluster: Cluster { setup, nodes: vec![] }, directories, hook, paged };
        site.start("s3://index-bucket/spoor").await;
        site
    }

    /// Until then a restored index may lack files that have landed since its backup.
    async fn await_listing(&self) {
        let client = Client::new(self.cluster.client(0).url().to_owned()).with_token(Some(BOOTSTRAP.into()));
        let has_ended = || async {
            let gaps = client.search("anything").await?.summary.uncovered;
            Ok(gaps.iter().all(|gap| gap["code"] != "backfill").then_some(()))
        };
        wait_for("the first listing", PATIENCE, has_ended).await.unwrap();
    }

    pub fn path(&self, name: &str) -> String {
        self.scratch.path().join(name).display().to_string()
    }

    fn localise(&self, text: &str) -> String {
        let to_directory = |text: String, name| text.replace(&format!("s3://{name}"), &self.path(name));
        ["index-bucket", "backup-bucket"]
            .into_iter()
            .filter(|_| self.directories)
            .fold(text.into(), to_directory)
    }

    pub fn bucket(&self, name: &str) -> Store {
        bucket(&self.server.endpoint(), name).unwrap()
    }

    pub async fn land(&self, key: &str, text: String) {
        self.bucket("logs").put(&object_path(key), text.into()).await.unwrap();
    }

    async fn start(&mut self, index: &str) {
        self.cluster.setup.index = self.localise(index);
        let start = || {
            let mut command = self.cluster.setup.command();
            command.env("SPOOR_TOKEN", BOOTSTRAP);
            Node::start_as(command, &self.cluster.setup)
        };
        self.cluster.nodes = futures::future::try_join_all([start(), start()]).await.unwrap();
    }

    pub async fn start_restored(&mut self) {
        self.start(step("restore").split_whitespace().skip_while(|it| *it != "--index").nth(1).unwrap())
            .await;
    }

    pub async fn lose_the_index(&mut self) {
        self.cluster.nodes.clear();
        if self.directories {
            return std::fs::remove_dir_all(self.path("index-bucket")).unwrap();
        }
        let index = self.bucket("index-bucket");
        let keys = index.list(None).map_ok(|object| object.location).boxed();
        assert!(!index.delete_stream(keys).try_collect::<Vec<_>>().await.unwrap().is_empty());
    }

    fn command(&self, line: &str, token: &str) -> tokio::process::Command {
        let mut command = tokio::process::Command::from(self.cluster.setup.command());
        command
            .args(self.localise(line).split_whitespace())
            .env("SPOOR_TOKEN", token.trim())
            .stdin(Stdio::null());
        command
            .envs(self.cluster.nodes.first().map(|node| ("SPOOR_SERVER", node.client.url())))
            .kill_on_drop(true);
        command
    }

    async fn try_as(&self, token: &str, line: &str) -> Result<String, String> {
        let Output { status, stdout, stderr } = self.command(line, token).output().await.unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        if status.success() { Ok(text(stdout)) } else { Err(format!("{status}: {}", text(stderr))) }
    }

    pub async fn run(&self, line: &str) -> String {
        self.try_as(BOOTSTRAP, line).await.unwrap_or_else(|error| panic!("spoor {line}: {error}"))
    }

    async fn refusal(&self, line: &str, words: &str) {
        let said = self.try_as(BOOTSTRAP, line).await.expect_err(line);
        assert!(said.contains(words), "spoor {line}: {said}");
    }

    /// Their IDs, once there are this many and the catalog has all as delivered.
    async fn delivered(&self, count: usize) -> BTreeSet<String> {
        let all_are = || async {
            let listed = self.run("alerts -ojsonl").await;
            let alerts =
                Vec::from_iter(listed.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
            assert!(alerts.len() <= count && !listed.contains("Evidence lost"), "{listed}");
            let ids = alerts.iter().filter(|it| it["delivery"]["pager"] == "delivered");
            let ids = BTreeSet::from_iter(ids.map(|it| it["id"].as_str().unwrap().to_owned()));
            Ok((ids.len() == count).then_some(ids))
        };
        wait_for("delivery", PATIENCE, all_are).await.unwrap()
    }

    pub async fn search(&self, request: &Value) -> String {
        let url = format!("{}/api/v1/search", self.cluster.nodes[0].client.url());
        let answer = reqwest::Client::new().post(url).bearer_auth(BOOTSTRAP).json(request).send().await;
        answer.unwrap().text().await.unwrap()
    }

    async fn cursors_after(&self, cursor: Option<&str>) -> Vec<String> {
        let query = cursor.map(|it| format!("?cursor={it}")).unwrap_or_default();
        let url = format!("{}/api/v1/alerts{query}", self.cluster.nodes[0].client.url());
        let answer = reqwest::Client::new().get(url).bearer_auth(BOOTSTRAP).send().await.unwrap();
        let text = answer.error_for_status().unwrap().text().await.unwrap();
        let cursor_of =
            |line| serde_json::from_str::<Value>(line).unwrap()["cursor"].as_str().unwrap().to_owned();
        text.lines().map(cursor_of).collect()
    }

    pub async fn add_detection(&self) {
        let rules = "id: root\nquery: action=sudo\n---\n\
            id: burst\nquery: 'action=denied | count by user | where count >= 3'\nwindow: 5m\n";
        std::fs::write(self.path("rules.yml"), rules).unwrap();
        self.run(&format!("rule add {}", self.path("rules.yml"))).await;
        self.run(&format!("destination add pager {}", self.hook)).await;
        self.run("source add app s3://logs/app").await;
    }
}

fn event(second: u32, action: &str) -> String {
    format!(
        "{}\n",
        json!({ "time": format!("2026-03-01T00:00:{second:02}Z"), "user": "bob", "action": action })
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn the_guide_brings_back_a_deleted_bucket() {
    follow_the_guide(Site::new(false).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_guide_brings_back_a_deleted_directory() {
    follow_the_guide(Site::new(true).await).await;
}

async fn follow_the_guide(mut site: Site) {
    site.add_detection().await;
    site.run("source add exports s3://logs/exports --copy always").await;
    let [analyst, contractor] =
        [site.run("token create analyst").await, site.run("token create contractor").await];
    site.land("exports/a.json", event(1, "exported")).await;
    site.run("status --wait").await;
    site.bucket("logs").delete(&"exports/a.json".into()).await.unwrap();
    assert!(site.run(step("back up")).await.starts_with("Backup 1 "));

    site.land("app/a.json", event(2, "sudo") + &event(3, "denied") + &event(4, "denied")).await;
    let known = site.delivered(1).await;
    assert!(site.try_as(&analyst, step("back up")).await.unwrap_err().contains("admin role"));
    assert!(site.run(step("back up")).await.starts_with("Backup 2 "));
    assert!(site.run("status").await.contains("The last whole backup"));
    let index = match site.directories {
        true => spoor_store::open(&site.path("index-bucket")).unwrap(),
        false => site.bucket("index-bucket"),
    };
    for folder in index.list_with_delimiter(Some(&"spoor".into())).await.unwrap().common_prefixes {
        let is_known = spoor_catalog::index_folders().any(|it| folder.filename() == Some(it));
        assert!(is_known, "backups do not take {folder}");
    }

    // The backup knows nothing of these.
    site.land("app/b.json", event(5, "sudo")).await;
    let before = site.delivered(2).await;
    site.run("token revoke contractor").await;
    site.lose_the_index().await;
    site.land("app/c.json", event(6, "denied")).await;
    site.paged.lock().unwrap().clear();

    let told = site.run(step("see what would come back")).await;
    assert!(["Backup 2 ", "Every change after", "pager", "analyst"].iter().all(|it| told.contains(it)));
    assert!(site.run(step("restore")).await.contains("will be revoked: contractor."));
    site.start_restored().await;
    site.run(step("wait until all is searchable")).await;

    // The third denial completes a window that was open at the backup.
    let after = site.delivered(3).await;
    assert!(after.is_superset(&before));
    assert_eq!(BTreeSet::from_iter(site.paged.lock().unwrap().clone()), &after - &known);
    assert_eq!(site.try_as(&analyst, "search bob").await.unwrap().lines().count(), 6);
    assert!(site.try_as(&contractor, "search bob").await.unwrap_err().contains("revoked"));
    for (action, records) in [("token.create", 2), ("backup", 2), ("restore", 1), ("rule.add", 1)] {
        assert_eq!(
            site.run(&format!("search --source _audit action={action}")).await.lines().count(),
            records
        );
    }
    assert!(site.run(step("back up")).await.starts_with("Backup 3 "));
    site.refusal(step("restore"), "already has a catalog").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_detect_while_a_restore_is_unfinished_and_name_what_they_cannot_search() {
    let mut site = Site::new(false).await;
    site.add_detection().await;
    site.run("token create analyst").await;
    site.run("token create forgotten").await;
    site.land("app/kept.json", event(50, "sudo")).await;
    site.land("app/deleted.json", event(10, "read")).await;
    site.run("status --wait").await;
    site.delivered(1).await;
    site.run(step("back up")).await;
    site.lose_the_index().await;
    site.bucket("logs").delete(&"app/deleted.json".into()).await.unwrap();
    // The restore copies these one folder at a time, long after it has said that nodes may start.
    let backup = &site.bucket("backup-bucket");
    let put = async |number| {
        drop(backup.put(&format!("spoor/alerts/zz/{number}/a").into(), "".into()).await.unwrap())
    };
    futures::stream::iter(0..500).for_each_concurrent(16, put).await;

    let mut restore = site.command(step("restore"), BOOTSTRAP).stdout(Stdio::piped()).spawn().unwrap();
    let (mut lines, mut told) = (BufReader::new(restore.stdout.take().unwrap()).lines(), String::new());
    while !told.contains("Nodes may now start") {
        told += &lines.next_line().await.unwrap().unwrap();
    }
    restore.kill().await.unwrap();
    assert!(told.contains("not searchable") && told.contains("2026-03-01T00:00:10Z"), "{told}");
    site.refusal(&format!("{PLAIN_RESTORE} --revoke forgotten --revoke analyst"), "`analyst` works").await;
    site.refusal(&format!("{PLAIN_RESTORE} --keep-tokens"), "`forgotten` is revoked").await;

    site.start_restored().await;
    site.land("app/new.json", event(55, "sudo")).await;
    site.delivered(2).await;
    assert!(site.run("status").await.contains("is still being restored"));
    site.refusal(step("back up"), "is still being restored").await;

    assert!(site.run(step("restore")).await.contains("no longer needs the backup"));
    let keys = backup.list(None).map_ok(|object| object.location).boxed();
    backup.delete_stream(keys).try_collect::<Vec<_>>().await.unwrap();
    assert!(!site.run(step("wait until all is searchable")).await.contains("is still being restored"));
    site.delivered(2).await;
    assert_eq!(site.run("search bob --from 2026-03-01T00:00:11Z").await.lines().count(), 2);
    site.refusal("search bob", "cannot be rebuilt").await;
    site.run(step("accept the loss of deleted files")).await;
    let is_complete = || async { Ok(site.try_as(BOOTSTRAP, "search bob").await.ok()) };
    assert_eq!(wait_for("the end of the gap", PATIENCE, is_complete).await.unwrap().lines().count(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn files_that_are_copied_for_their_format_may_be_deleted_after_a_backup() {
    let mut site = Site::new(false).await;
    let mut table = Vec::new();
    write_parquet(event(1, "parquet").trim().as_bytes(), Pages::Gzip, &mut table).unwrap();
    let wide = format!("\u{feff}{}", event(2, "utf16")).encode_utf16().flat_map(u16::to_le_bytes).collect();
    let copied = [("app/a.parquet", table), ("app/b.json", wide)];
    for (key, bytes) in &copied {
        site.bucket("logs").put(&object_path(key), bytes.clone().into()).await.unwrap();
    }
    site.land("app/c.json", event(50, "plain")).await;
    site.run("source add app s3://logs/app").await;
    site.run("status --wait").await;
    site.run(step("back up")).await;
    site.lose_the_index().await;
    for (key, _) in &copied {
        site.bucket("logs").delete(&object_path(key)).await.unwrap();
    }

    let told = site.run("restore s3://backup-bucket/spoor --index s3://index-bucket/restored").await;
    site.start_restored().await;
    site.run(step("wait until all is searchable")).await;
    assert_eq!(site.run("search bob").await.lines().count(), 3);
    // The copies have not taken the index of the file that is read in place into the backup.
    assert!(told.contains("not searchable") && told.contains("2026-03-01T00:00:50Z"), "{told}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_index_is_moved_without_reading_a_log_again() {
    let mut site = Site::new(false).await;
    site.add_detection().await;
    site.land("app/a.json", event(1, "sudo")).await;
    site.delivered(1).await;
    site.run(step("back up everything")).await;
    site.lose_the_index().await;
    assert!(!site.run(step("move")).await.contains("not searchable"));
    site.start("s3://other-bucket/spoor").await;
    site.await_listing().await;
    assert_eq!(site.run("search bob").await.lines().count(), 1);
    assert!(site.run("status --json").await.contains(r#""segments_damaged":0"#));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_goes_only_to_a_place_of_its_own_and_is_never_taken_for_logs() {
    let mut site = Site::new(false).await;
    site.land("app/a.json", event(1, "read")).await;
    site.run("source add all s3://logs").await;
    for (line, words) in [
        ("backup s3://index-bucket/spoor/backup", "apart from the index"),
        ("backup s3://index-bucket", "apart from the index"),
        ("backup s3://logs", "reads its logs there"),
        ("backup s3://logs/app", "neither empty nor a backup"),
        ("backup s3://logs/backup --keep 0", "from 1 to 30"),
        ("restore s3://logs/app --index s3://other-bucket", "holds no finished backup"),
    ] {
        site.refusal(line, words).await;
    }
    site.run("backup s3://logs/backup").await;
    site.refusal("restore s3://logs/backup --index s3://other-bucket --revoke typo", "no token named").await;
    for _ in 0..2 {
        site.run("status --wait").await;
        assert_eq!(site.run("files -ojsonl").await.lines().count(), 1);
        site.run("source remove all").await;
        site.run("source add all s3://logs").await;
    }

    // Nodes that come up on the emptied bucket must not replace the backup with one of nothing.
    site.lose_the_index().await;
    site.start("s3://index-bucket/spoor").await;
    site.refusal("backup s3://logs/backup", "another index").await;
}

pub const PLAIN_RESTORE: &str =
    "restore s3://backup-bucket/spoor --index s3://index-bucket/restored --take-over";

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_names_corrupt_blobs_and_alerts_and_does_not_count_as_whole() {
    let site = Site::new(false).await;
    let index = site.bucket("index-bucket");
    let first_in =
        async |folder: &str| index.list(Some(&folder.into())).next().await.unwrap().unwrap().location;
    std::fs::write(site.path("rule.yml"), "id: root\nquery: sudo\n").unwrap();
    site.run(&format!("rule add {}", site.path("rule.yml"))).await;
    let rules = first_in("spoor/blobs").await;
    site.run("source add app s3://logs/app").await;
    site.land("app/a.json", event(1, "sudo")).await;
    site.run("status --wait").await;
    let blobs: Vec<_> = index.list(Some(&"spoor/blobs".into())).try_collect().await.unwrap();
    let empty_baseline = blobs.into_iter().find(|it| it.size == 0).unwrap().location;
    let keys = [rules, empty_baseline, first_in("spoor/alerts").await];
    for key in &keys {
        index.put(key, "12345678".into()).await.unwrap();
    }
    let said = site.try_as(BOOTSTRAP, step("back up")).await.unwrap_err();
    assert!(
        said.contains("exit status: 3") && keys.iter().all(|it| said.contains(it.filename().unwrap())),
        "{said}"
    );
    assert!(!site.run("status").await.contains("The last whole backup"));
    site.refusal(PLAIN_RESTORE, "exit status: 3").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_that_was_revoked_after_the_backup_stays_so_and_the_others_work() {
    let mut site = Site::new(false).await;
    let [analyst, leaver] = [site.run("token create analyst").await, site.run("token create leaver").await];
    site.run(step("back up")).await;
    site.run("token revoke leaver").await;
    site.run("token create leaver").await;
    site.lose_the_index().await;
    site.refusal(&format!("{PLAIN_RESTORE} --keep-token typo"), "no token named").await;
    site.run(step("restore")).await;
    site.start_restored().await;
    site.try_as(&analyst, "status").await.unwrap();
    assert!(site.try_as(&leaver, "status").await.unwrap_err().contains("revoked"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_starts_beside_its_original_pages_nobody_until_it_takes_over() {
    let mut site = Site::new(false).await;
    site.add_detection().await;
    site.run("status --wait").await;
    site.run(step("back up")).await;
    site.run("rule remove root").await;
    site.run(step("try a restore")).await;
    let original = std::mem::take(&mut site.cluster.nodes);
    site.start("s3://index-bucket/trial").await;
    drop(original);
    site.land("app/a.json", event(1, "sudo")).await;
    assert!(site.run("status --wait").await.contains("sends no alerts"));
    site.refusal(step("back up"), "another index").await;
    assert_eq!(site.run("alerts -ojsonl").await.lines().count(), 1);
    assert!(site.paged.lock().unwrap().is_empty());

    site.run(step("let a trial take over")).await;
    site.delivered(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_can_be_a_trial_though_its_original_is_out_of_sight() {
    let mut site = Site::new(false).await;
    site.run(step("back up")).await;
    site.lose_the_index().await;
    site.run(step("try a restore")).await;
    site.start("s3://index-bucket/trial").await;
    assert!(site.run("status").await.contains("sends no alerts"));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_copied_part_of_a_file_outlives_the_file_and_the_index() {
    let mut site = Site::new(false).await;
    let wide = format!("\u{feff}{}", event(2, "wide").repeat(20_000));
    let mut bytes = event(1, "plain").repeat(40_000).into_bytes();
    bytes.extend((wide + &event(3, "last")).encode_utf16().flat_map(u16::to_le_bytes));
    site.bucket("logs").put(&"app/a.json".into(), bytes.into()).await.unwrap();
    site.run("source add app s3://logs/app").await;
    site.run("status --wait").await;
    site.run(step("back up")).await;
    site.lose_the_index().await;
    site.bucket("logs").delete(&"app/a.json".into()).await.unwrap();

    site.run(PLAIN_RESTORE).await;
    site.start_restored().await;
    site.await_listing().await;
    assert_eq!(site.run("search action=last").await.lines().count(), 1);
    site.refusal("search action=plain", "exit status: 3").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_copy_of_a_file_with_only_a_header_is_backed_up_into_a_folder_that_a_console_made() {
    let mut site = Site::new(false).await;
    site.land("app/u_ex.log", "#Software: Microsoft IIS\n#Fields: date time cs-method\n".into()).await;
    site.run("source add app s3://logs/app --copy always").await;
    site.run("status --wait").await;
    site.bucket("backup-bucket").put(&object_path("spoor/"), "".into()).await.unwrap();
    site.run(step("back up")).await;
    site.lose_the_index().await;
    site.bucket("logs").delete(&"app/u_ex.log".into()).await.unwrap();
    site.run(PLAIN_RESTORE).await;
    site.start_restored().await;
    site.await_listing().await;
    assert_eq!(site.run("search Microsoft").await.lines().count(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn alerts_and_audit_records_that_a_backup_has_lost_are_copied_again() {
    let mut site = Site::new(false).await;
    site.add_detection().await;
    site.land("app/a.json", event(1, "sudo")).await;
    site.delivered(1).await;
    let old_record = "spoor/audit/2020/01/01/00/0000-0123456789abcdef.jsonl".into();
    site.bucket("index-bucket").put(&old_record, event(1, "old").into()).await.unwrap();
    for _ in 0..2 {
        site.run("status --wait").await;
        site.run(step("back up")).await;
    }
    let backup = site.bucket("backup-bucket");
    let batch = backup.list(Some(&"spoor/alerts".into())).next().await.unwrap().unwrap().location;
    for key in [&batch, &old_record] {
        backup.delete(key).await.unwrap();
    }
    site.refusal(
        "restore s3://backup-bucket/spoor --index s3://other-bucket --trial",
        batch.filename().unwrap(),
    )
    .await;
    site.run(step("back up")).await;
    backup.head(&old_record).await.unwrap();
    site.lose_the_index().await;
    site.run(PLAIN_RESTORE).await;
    site.start_restored().await;
    site.delivered(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn logs_that_lie_inside_the_index_area_are_neither_backed_up_nor_written() {
    let mut site = Site::new(false).await;
    let (index, log) = (site.bucket("index-bucket"), "spoor/var/app/a.json".into());
    index.put(&log, event(1, "read").into()).await.unwrap();
    site.run("source add app s3://index-bucket/spoor/var/app").await;
    for folder in ["audit", "audit/2026/", "cluster", "traces/"] {
        site.refusal(&format!("source add own s3://index-bucket/spoor/{folder}"), "the index's own folder")
            .await;
    }
    site.run("status --wait").await;
    site.run(step("back up")).await;
    site.lose_the_index().await;
    site.run("restore s3://backup-bucket/spoor --index s3://index-bucket/spoor").await;
    assert!(index.head(&log).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_alerts_cursor_from_after_the_backup_skips_nothing_after_the_restore() {
    let mut site = Site::new(false).await;
    site.add_detection().await;
    site.run(step("back up")).await;
    site.land("app/a.json", event(1, "sudo")).await;
    site.delivered(1).await;
    let stale = site.cursors_after(None).await.remove(0);
    site.lose_the_index().await;
    site.land("app/a.json", event(2, "sudo")).await;
    site.run(PLAIN_RESTORE).await;
    site.start_restored().await;
    site.delivered(1).await;
    let [new] = &site.cursors_after(Some(&stale)).await[..] else { panic!("the new alert was skipped") };
    assert!(site.cursors_after(Some(new)).await.is_empty());
    assert_eq!(site.run(&format!("alerts -ojsonl --range {new}..{new}")).await.lines().count(), 1);
    site.refusal(&format!("alerts --range {stale}..{stale}"), "restored").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_line_alerts_under_the_same_id_though_its_log_was_rotated_before_the_restore() {
    let mut site = Site::new(false).await;
    let (folder, log) = (site.path("local"), site.path("local/app.log"));
    std::fs::create_dir(&folder).unwrap();
    std::fs::write(&log, event(1, "read")).unwrap();
    site.add_detection().await;
    site.run(&format!("source add local {folder}")).await;
    site.run("status --wait").await;
    site.run(step("back up")).await;
    let mut writer = std::fs::File::options().append(true).open(&log).unwrap();
    std::io::Write::write_all(&mut writer, event(2, "sudo").as_bytes()).unwrap();
    site.delivered(1).await;
    std::fs::rename(&log, format!("{log}.1")).unwrap();
    site.run("status --wait").await;
    // The same line in the same place is another event.
    std::fs::write(&log, event(0, "start") + &event(2, "sudo")).unwrap();
    let before = site.delivered(2).await;
    site.lose_the_index().await;
    site.run(PLAIN_RESTORE).await;
    site.start_restored().await;
    assert_eq!(site.delivered(2).await, before);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_search_cursor_from_before_a_restore_is_refused() {
    let mut site = Site::new(false).await;
    site.run("source add app s3://logs/app").await;
    site.run(step("back up")).await;
    site.land("app/a.json", event(1, "read") + &event(2, "read")).await;
    site.run("status --wait").await;
    let search = async |site: &Site, cursor: &Value| {
        let answer = site.search(&json!({ "query": "bob", "limit": 1, "cursor": cursor })).await;
        serde_json::from_str::<Value>(answer.lines().last().unwrap()).unwrap()
    };
    let cursor = search(&site, &Value::Null).await["cursor"].take();
    assert!(cursor.is_string() && search(&site, &cursor).await["error"].is_null());
    site.lose_the_index().await;
    site.run(PLAIN_RESTORE).await;
    site.start_restored().await;
    // Until the cursor's commit has been made again.
    for number in 0..20 {
        site.run(&format!("token create t{number}")).await;
    }
    assert!(search(&site, &cursor).await["error"].as_str().unwrap().contains("cursor"));
}

#[tokio::test(flavor = "multi_thread")]
async fn searches_read_from_the_backup_what_a_restore_has_yet_to_copy() {
    let mut site = Site::new(false).await;
    site.land("app/a.json", event(1, "read")).await;
    site.run("source add app s3://logs/app").await;
    site.run("status --wait").await;
    site.run("backup s3://backup-bucket --segments all").await;
    site.lose_the_index().await;
    let backup = ("s3://backup-bucket".to_owned(), site.bucket("backup-bucket"));
    let restore = spoor_backup::Restore::open(
        backup,
        ("s3://other-bucket".into(), site.bucket("other-bucket")),
        None,
        spoor_catalog::latest_format(),
    );
    let spoor_backup::Restore::New(plan) = restore.await.unwrap() else { panic!("it has begun") };
    drop(spoor_node::begin_restore(*plan, &[], &[], &spoor_model::Environment::system()).await.unwrap());
    site.start("s3://other-bucket").await;
    site.await_listing().await;
    for hunt_or_scan in ["search bob", "search /b.b/"] {
        assert_eq!(site.run(hunt_or_scan).await.lines().count(), 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_that_was_overwritten_twice_since_the_backup_alerts_under_the_same_id() {
    let mut site = Site::new(false).await;
    site.add_detection().await;
    for (second, action) in [(1, "read"), (2, "read"), (3, "sudo")] {
        site.land("app/a.json", event(second, action)).await;
        site.run("status --wait").await;
        if second == 1 {
            site.run(step("back up")).await;
        }
    }
    let before = site.delivered(1).await;
    site.lose_the_index().await;
    site.run(PLAIN_RESTORE).await;
    site.start_restored().await;
    assert_eq!(site.delivered(1).await, before);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wait_after_a_restore_lasts_until_copied_logs_are_rebuilt() {
    let mut site = Site::new(true).await;
    let (logs, old) = (site.path("logs"), site.path("old"));
    std::fs::create_dir(&logs).unwrap();
    for second in 0..30 {
        let packed = zstd::encode_all(event(second, "login").as_bytes(), 1).unwrap();
        std::fs::write(format!("{logs}/host{second}x.json.zst"), packed).unwrap();
    }
    for line in [&format!("source add app {logs}"), "status --wait", "backup s3://backup-bucket/spoor"] {
        site.run(line).await;
    }
    site.lose_the_index().await;
    std::fs::rename(&logs, &old).unwrap();
    assert!(std::process::Command::new("cp").args(["-a", &old, &logs]).status().unwrap().success());
    site.run("restore s3://backup-bucket/spoor --index s3://index-bucket/restored").await;
    site.start("s3://index-bucket/restored").await;
    site.run("status --wait").await;
    assert_eq!(site.run("search login").await.lines().count(), 30);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_undated_line_after_a_restore_gets_no_id_that_was_sent_before() {
    let mut site = Site::new(true).await;
    let (logs, rule) = (site.path("logs"), site.path("rule.yml"));
    std::fs::create_dir(&logs).unwrap();
    std::fs::write(&rule, "id: root\nquery: root").unwrap();
    site.run(&format!("rule add {rule}")).await;
    site.run(&format!("source add app {logs}")).await;
    let id_of = async |site: &Site, day: usize| {
        for age in (0..day).rev() {
            let name =
                |age| if age == 0 { format!("{logs}/app.log") } else { format!("{logs}/app.log.{age}") };
            std::fs::rename(name(age), name(age + 1)).unwrap();
        }
        let text = format!("root login accepted\njob {} done\n", "abcdef"[day..=day].repeat(5));
        std::fs::write(format!("{logs}/app.log"), text).unwrap();
        site.run("status --wait").await;
        serde_json::from_str::<Value>(&site.run("alerts --limit 1 -ojsonl").await).unwrap()["id"].to_string()
    };
    let mut ids = BTreeSet::new();
    for day in 0..6 {
        assert!(ids.insert(id_of(&site, day).await), "{day}");
        if day == 0 {
            site.run("backup s3://backup-bucket/spoor").await;
        } else if day == 3 {
            site.lose_the_index().await;
            site.run("restore s3://backup-bucket/spoor --index s3://index-bucket/restored").await;
            site.start("s3://index-bucket/restored").await;
            site.run("status --wait").await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copied_backup_revives_no_revoked_token() {
    let mut site = Site::new(true).await;
    let token = site.run("token create leaver").await;
    site.run("backup s3://backup-bucket/spoor").await;
    site.lose_the_index().await;
    std::fs::rename(site.path("backup-bucket/spoor"), site.path("backup-bucket/copy")).unwrap();
    site.run("restore s3://backup-bucket/copy --index s3://index-bucket/first").await;
    site.start("s3://index-bucket/first").await;
    site.run("token revoke leaver").await;
    site.lose_the_index().await;
    site.run("restore s3://backup-bucket/copy --index s3://index-bucket/second").await;
    site.start("s3://index-bucket/second").await;
    assert!(site.try_as(&token, "status").await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn naming_the_revoked_tokens_keeps_the_others() {
    let mut site = Site::new(false).await;
    let [analyst, leaver] = [site.run("token create analyst").await, site.run("token create leaver").await];
    site.run(step("back up")).await;
    site.lose_the_index().await;
    site.run(&format!("{PLAIN_RESTORE} --revoke leaver")).await;
    site.start_restored().await;
    site.try_as(&analyst, "status").await.unwrap();
    assert!(site.try_as(&leaver, "status").await.unwrap_err().contains("revoked"));
}

const UNDECIDED_RESTORE: &str = "restore s3://backup-bucket/spoor --index s3://index-bucket/restored";

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_that_would_page_or_read_a_queue_must_be_told_whether_to() {
    for has_queue in [false, true] {
        let mut site = Site::new(false).await;
        let queue = format!("source add app s3://logs/app --sqs-queue-url {}1/queue", site.hook);
        site.run(&if has_queue { queue } else { format!("destination add pager {}", site.hook) }).await;
        site.run(step("back up")).await;
        site.lose_the_index().await;
        site.refusal(UNDECIDED_RESTORE, "--take-over").await;
        assert!(site.bucket("index-bucket").list(Some(&"restored".into())).next().await.is_none());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_from_the_backup_of_a_trial_that_still_runs_sends_its_alerts() {
    let mut site = Site::new(false).await;
    site.add_detection().await;
    site.run(step("back up")).await;
    site.lose_the_index().await;
    site.run(step("try a restore")).await;
    site.start("s3://index-bucket/trial").await;
    site.land("app/a.json", event(1, "sudo")).await;
    site.run("status --wait").await;
    site.run("backup s3://backup-bucket/trial").await;
    let _trial = std::mem::take(&mut site.cluster.nodes);
    site.run("restore s3://backup-bucket/trial --index s3://index-bucket/restored --take-over").await;
    site.start_restored().await;
    assert!(!site.run("status").await.contains("sends no alerts"));
    site.delivered(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_nobody_told_to_take_over_is_a_trial_beside_its_original() {
    let mut site = Site::new(false).await;
    site.run("source add app s3://logs/app").await;
    site.run("status --wait").await;
    site.run(step("back up")).await;
    site.run(UNDECIDED_RESTORE).await;
    let _original = std::mem::take(&mut site.cluster.nodes);
    site.start_restored().await;
    assert!(site.run("status").await.contains("sends no alerts"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resumed_restore_is_refused_if_it_keeps_fewer_tokens_than_it_began_with() {
    let site = Site::new(false).await;
    site.run("token create analyst").await;
    site.run("token create leaver").await;
    site.run("backup s3://backup-bucket").await;
    let backup = ("s3://backup-bucket".to_owned(), site.bucket("backup-bucket"));
    let restore = spoor_backup::Restore::open(
        backup,
        ("s3://other-bucket".into(), site.bucket("other-bucket")),
        None,
        spoor_catalog::latest_format(),
    );
    let spoor_backup::Restore::New(plan) = restore.await.unwrap() else { panic!("it has begun") };
    drop(spoor_node::begin_restore(*plan, &[], &[], &spoor_model::Environment::system()).await.unwrap());
    let resume = "restore s3://backup-bucket --index s3://other-bucket --keep-token analyst";
    site.refusal(resume, "`leaver` works").await;
    site.run(&format!("{resume} --keep-token leaver")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scheduled_rule_goes_on_from_its_backup_under_the_same_ids() {
    let mut site = Site::new(true).await;
    site.land("app/a.json", event(1, "sudo")).await;
    site.run("source add app s3://logs/app").await;
    std::fs::write(site.path("rules.yml"), "id: each\nschedule: 1s\nwindow: 1s\nquery: x | count").unwrap();
    site.run(&format!("rule add {}", site.path("rules.yml"))).await;
    // Each period has one row. Gives their seconds and IDs, once they reach beyond those known and have no hole.
    let beyond = async |site: &Site, known: &BTreeMap<i64, String>| {
        let have_come = || async {
            let mut all = BTreeMap::new();
            for line in site.run("alerts -ojsonl").await.lines() {
                let alert: Value = serde_json::from_str(line).unwrap();
                let end: Timestamp = alert["time"].as_str().unwrap().parse().unwrap();
                assert_eq!(
                    all.insert(end.seconds(), alert["id"].to_string()),
                    None,
                    "{end} has two verdicts"
                );
            }
            let ends = Vec::from_iter(all.keys());
            let is_beyond =
                ends.last().copied() > known.keys().last() && known.keys().all(|it| all.contains_key(it));
            Ok((is_beyond && ends.windows(2).all(|pair| pair[0] + 1 == *pair[1])).then_some(all))
        };
        wait_for("the periods", PATIENCE, have_come).await.unwrap()
    };
    let first = beyond(&site, &BTreeMap::new()).await;
    site.run(step("back up")).await;
    let lost = beyond(&site, &beyond(&site, &first).await).await;
    site.lose_the_index().await;
    site.run(PLAIN_RESTORE).await;
    site.start_restored().await;
    let restored = beyond(&site, &lost).await;
    assert!(lost.iter().all(|(end, id)| restored[end] == *id), "{lost:?} {restored:?}");
}

/// Whether the alerts of two undated lines that came after the backup get the same IDs again after a restore.
async fn undated_lines_keep_their_ids(is_log_made_anew: bool) -> bool {
    let mut site = Site::new(true).await;
    site.run("source add app s3://logs/app").await;
    std::fs::write(site.path("rules.yml"), "id: each\nschedule: 1s\nwindow: 1s\nquery: sudo").unwrap();
    site.run(&format!("rule add {}", site.path("rules.yml"))).await;
    site.run("status --wait").await;
    site.run(step("back up")).await;
    let ids = async |site: &Site, count| {
        let have_come = || async {
            let id = |line| serde_json::from_str::<Value>(line).unwrap()["id"].to_string();
            let listed = site.run("alerts -ojsonl").await;
            Ok(Some(std::collections::BTreeSet::from_iter(listed.lines().map(id)))
                .filter(|it| it.len() >= count))
        };
        wait_for("the alerts", PATIENCE, have_come).await.unwrap()
    };
    site.land("app/a.log", "sudo one\n".into()).await;
    ids(&site, 1).await;
    site.land("app/a.log", "sudo one\nsudo two\n".into()).await;
    let lost = ids(&site, 2).await;
    site.lose_the_index().await;
    if is_log_made_anew {
        site.land("app/a.log", String::new()).await;
        site.land("app/a.log", "sudo one\nsudo two\n".into()).await;
    }
    site.run(PLAIN_RESTORE).await;
    site.start_restored().await;
    ids(&site, 2).await == lost
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: a restored index gives undated lines the time of their log's last version"]
async fn known_issue_a_restore_keeps_the_ids_of_a_scheduled_rules_undated_lines() {
    assert!(undated_lines_keep_their_ids(false).await);
}

/// This leaves the same backup and the same log as the test above. With the old IDs, a receiver would drop new events.
#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_says_the_same_again_while_the_index_is_lost_pages_under_new_ids() {
    assert!(!undated_lines_keep_their_ids(true).await);
}
