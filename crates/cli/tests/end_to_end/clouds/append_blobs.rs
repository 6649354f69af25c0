//! Logs that are appended to all hour, as Azure's own are.

use axum::extract::{Request, State};
use axum::response::Response;
use object_store::ObjectStoreExt;
use spoor_lab::harness::Azurite;
use spoor_lab::store::{self, Kind, Server};

use super::{
    assert_finds, line, lines, pass_on, serve, start_azurite, start_azurite_with_versions, start_user,
};
use crate::user::{User, eventually};

const BLOB: &str = "logs/resourceId=/A/y=2026/m=03/d=01/h=10/m=00/PT1H.json";

struct Site {
    user: User,
    azure: Azurite,
    /// Counts what the node fetches.
    front: Server,
    _proxy: tokio_util::task::AbortOnDropHandle<std::io::Result<()>>,
    _scratch: tempfile::TempDir,
}

const CREATED: &str = "Sun, 01 Mar 2026 10:00:00 GMT";

/// Gives all blobs one creation time, which is the worst case.
async fn redate(State(origin): State<String>, request: Request) -> Response {
    let (mut head, body) = pass_on(&origin, request).await.into_parts();
    let mut body = axum::body::to_bytes(body, usize::MAX).await.unwrap().to_vec();
    let text = String::from_utf8_lossy(&body).into_owned();
    for (at, element) in text.match_indices("<Creation-Time>") {
        body[at + element.len()..][..CREATED.len()].copy_from_slice(CREATED.as_bytes());
    }
    head.headers.insert("x-ms-creation-time", CREATED.parse().unwrap());
    Response::from_parts(head, body.into())
}

impl Site {
    async fn new() -> Self {
        Self::start(false).await
    }

    /// With an empty blob, and a rule that every tenth line meets.
    async fn start(keeps_versions: bool) -> Self {
        let scratch = tempfile::tempdir().unwrap();
        let azure = match keeps_versions {
            true => start_azurite_with_versions(scratch.path()).await,
            false => start_azurite(scratch.path()).await,
        };
        let local = store::Args::local(scratch.path().join("front"));
        let front =
            Server::start(store::Args { upstream: Some(azure.origin.clone()), ..local }).await.unwrap();
        let (origin, _proxy) = serve(axum::Router::new().fallback(redate).with_state(front.endpoint())).await;
        let user = start_user(None, None, &Azurite::variables(&origin)).await;
        user.add_rules("id: caller\ntitle: Caller\nquery: 10.0.0.7\n").await;
        user.ok(&["source", "add", "logs", "az://logs", "--writer-patience=1h"]).await;
        azure.create_append_blob(BLOB).await.unwrap();
        Self { user, azure, front, _proxy, _scratch: scratch }
    }

    async fn append(&self, text: impl Into<Vec<u8>>) {
        self.azure.append(BLOB, text.into()).await.unwrap();
    }

    async fn index(&self) {
        self.user.cluster.wait_until_indexed().await.unwrap();
    }

    async fn count(&self) -> u64 {
        let answer = self.user.cluster.client(0).search("/e.e.t/ | count").await.unwrap();
        assert_eq!(answer.summary.status, "complete", "{:?}", answer.summary.uncovered);
        answer.count().unwrap()
    }

    async fn alerts(&self) -> usize {
        self.user.json(&["alerts", "--limit=5000"]).await.len()
    }

    async fn bytes_fetched(&self) -> u64 {
        self.front.admin().stats().await.unwrap().sum("", &[Kind::Get]).bytes_out
    }

    /// By so many lines at a time, each indexed before the next.
    async fn grow(&self, numbers: std::ops::Range<u32>, step: u32) {
        for first in numbers.step_by(step as usize) {
            self.append(lines(first..first + step)).await;
            self.index().await;
        }
    }

    /// No listing sees the blob meanwhile.
    async fn write_anew(&self, text: String) {
        self.user.ok(&["source", "set", "logs", "--exclude=*"]).await;
        self.index().await;
        self.azure.create_append_blob(BLOB).await.unwrap();
        self.append(text).await;
        self.user.ok(&["source", "set", "logs", "--exclude=nothing"]).await;
        self.index().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_AZURITE"]
async fn only_what_was_added_is_judged_and_a_blob_at_rest_is_not_fetched() {
    for (before, after) in [("", "\n"), ("", "\r\n"), ("\n", "")] {
        let site = Site::new().await;
        for part in 0..10 {
            let text =
                String::from_iter((part * 900..(part + 1) * 900).map(|n| [before, &line(n), after].concat()));
            let text = if part == 0 { text.trim_start() } else { &text };
            site.append(text).await;
            site.index().await;
            if part == 8 {
                site.user.add_rules("id: newer\ntitle: Newer\nquery: 10.0.0.3\n").await;
            }
        }
        let fetched = site.bytes_fetched().await;
        site.index().await;
        assert_eq!(site.bytes_fetched().await, fetched);
        assert_finds(&site.user, 0..9_000).await;
        assert_eq!(site.alerts().await, 900 + 90);
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_AZURITE"]
async fn a_blob_that_never_rests_is_indexed_and_stays_searchable() {
    let (site, mut written) = (Site::new().await, 0);
    let (mut versions, mut shown, is_enough) = (0, 0, std::cell::Cell::new(false));
    let write = async {
        while !is_enough.get() {
            assert!(written < 10_000, "it was not indexed while it grew");
            site.append(lines(written..written + 1)).await;
            written += 1;
        }
    };
    let search = async {
        while versions < 3 {
            let count = site.count().await;
            assert!(count >= shown, "{count} lines after {shown}");
            (versions, shown) = (versions + u32::from(count > shown), count);
        }
        is_enough.set(true);
    };
    tokio::join!(write, search);
    site.index().await;
    assert_finds(&site.user, 0..written).await;
    assert_eq!(site.alerts().await, (7..written).step_by(10).len());
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_AZURITE"]
async fn half_a_line_waits_for_its_rest_or_for_the_writer_to_stand_still() {
    let (site, text) = (Site::new().await, lines(0..8));
    let (start, rest) = text.split_at(text.len() - 5);
    site.append(start).await;
    eventually("the whole lines", async || site.count().await > 0).await;
    assert_eq!((site.count().await, site.alerts().await), (7, 0));
    site.append(rest).await;
    site.index().await;
    assert_finds(&site.user, 0..8).await;

    site.user.ok(&["source", "set", "logs", "--writer-patience=1s"]).await;
    site.append("an event from 10.0.0.7 with no line end").await;
    site.index().await;
    assert_eq!((site.count().await, site.alerts().await), (9, 2));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_AZURITE"]
async fn a_longer_blob_that_was_made_anew_loses_no_line_and_no_alert() {
    // The line that differs, and the source's setting.
    for (edited, overwrites) in [(500, "keep"), (0, "keep"), (990, "keep"), (500, "merge")] {
        let site = Site::new().await;
        site.user.ok(&["source", "set", "logs", "--overwrites", overwrites]).await;
        site.append(lines(0..1_000)).await;
        site.index().await;
        site.write_anew(
            lines(0..1_100).replace(&line(edited), &line(edited).replace("10.0.0.0", "10.0.0.7")),
        )
        .await;
        assert_eq!(site.user.search(&[&format!("n={edited}")]).await.len(), 2, "{edited}");
        assert_eq!((site.count().await, site.alerts().await), (1_101, 111));
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_AZURITE"]
async fn appended_gzip_members_and_rows_of_a_table_are_shown_and_judged_once() {
    let row = |n| format!("2026-03-01T10:00:{:02}Z,event,10.0.0.{}\n", n, n % 10);
    for is_gzip in [false, true] {
        let site = Site::new().await;
        for part in 0..4 {
            let header = if part == 0 { "\u{feff}time,name,ip\n" } else { "" };
            let text = header.to_owned() + &String::from_iter((part * 10..part * 10 + 10).map(row));
            site.append(if is_gzip { super::gzip(&text) } else { text.into() }).await;
            site.index().await;
        }
        assert_eq!((site.count().await, site.alerts().await), (40, 4));
        assert_eq!(site.user.search(&["ip=10.0.0.7"]).await.len(), 4);
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_AZURITE"]
async fn in_an_account_that_keeps_versions_a_blob_made_anew_shows_at_once() {
    let site = Site::start(true).await;
    site.grow(0..1_000, 1_000).await;
    site.grow(1_000..1_400, 100).await;
    assert_finds(&site.user, 0..1_400).await;
    assert_eq!(site.alerts().await, 140);

    site.write_anew(lines(0..1_500).replace(&line(500), &line(500).replace("10.0.0.0", "10.0.0.7"))).await;
    assert_eq!(site.user.search(&["n=500"]).await.len(), 2);
    assert_eq!((site.count().await, site.alerts().await), (1_501, 151));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_AZURITE"]
async fn a_blob_that_was_indexed_in_parts_is_one_file_for_context_and_after_it_is_deleted() {
    let site = Site::new().await;
    site.append(lines(0..1_000).trim_end()).await;
    site.index().await;
    for n in 1_000..1_004 {
        site.append(format!("\n{}", line(n))).await;
        site.index().await;
    }
    let key = BLOB.strip_prefix("logs/").unwrap();
    let around = site.user.json(&["context", "logs", key, "1002", "-n", "3"]).await;
    let around = around.iter().filter_map(|line| line["raw"].as_str());
    assert_eq!(Vec::from_iter(around), Vec::from_iter((998..1_004).map(line)));

    site.azure.container("logs").unwrap().delete(&spoor_store::object_path(key)).await.unwrap();
    site.user.add_rules("id: newer\ntitle: Newer\nquery: 10.0.0.3\n").await;
    site.user.ok(&["source", "reindex", "logs"]).await;
    eventually("the newer rule's alerts", async || site.alerts().await > 100).await;
    assert_finds(&site.user, 0..1_004).await;
    assert_eq!(site.alerts().await, 100 + 101);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_AZURITE"]
async fn indexing_again_does_not_take_a_blob_that_was_made_anew_for_the_old_one() {
    let site = Site::new().await;
    site.grow(0..1_000, 1_000).await;
    site.user.ok(&["source", "set", "logs", "--exclude=*"]).await;
    site.index().await;
    site.azure.create_append_blob(BLOB).await.unwrap();
    site.append(lines(0..1_100).replace(&line(500), &line(500).replace("10.0.0.0", "10.0.0.7"))).await;
    site.user.ok(&["source", "reindex", "logs"]).await;
    site.index().await;
    site.user.ok(&["source", "set", "logs", "--exclude=nothing"]).await;
    site.index().await;
    assert_eq!(site.user.search(&["n=500"]).await.len(), 2);
    assert_eq!((site.count().await, site.alerts().await), (1_101, 111));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_AZURITE"]
async fn a_blob_of_any_name_whose_first_version_is_one_line_shows_and_judges_it_once() {
    let site = Site::new().await;
    site.azure.create_append_blob("logs/app.log").await.unwrap();
    for _ in 0..3 {
        site.azure.append("logs/app.log", lines(7..8)).await.unwrap();
        site.index().await;
    }
    assert_eq!((site.count().await, site.alerts().await), (3, 3));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_AZURITE"]
async fn a_blob_that_is_pending_in_its_first_second_is_not_ended_by_a_longer_one() {
    assert_ends_as(&[(None, "complete"), (Some(3..23), "partial")]).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: the README describes it"]
async fn known_issue_a_blob_that_grows_while_it_is_pending_in_its_first_second_is_no_gap() {
    assert_ends_as(&[(Some(0..20), "complete")]).await;
}

/// Takes the lines that a blob has by its first read, if it has changed, with the status of the answer.
async fn assert_ends_as(cases: &[(Option<std::ops::Range<u32>>, &str)]) {
    for (later, status) in cases {
        let shown = later.as_ref().map_or(3, ExactSizeIterator::len);
        let scratch = tempfile::tempdir().unwrap();
        let azure = start_azurite(scratch.path()).await;
        let (origin, reads) = (azure.origin.clone(), std::sync::Arc::new(tokio::sync::RwLock::new(())));
        let held = reads.clone().write_owned().await;
        // The account's clock stands still.
        let in_one_second = move |request: Request| async move {
            if request.uri().path().ends_with("app.log") {
                drop(reads.read().await);
            }
            let (mut head, body) = redate(State(origin), request).await.into_parts();
            let body = axum::body::to_bytes(body, usize::MAX).await.unwrap();
            let mut text = String::from_utf8(body.into()).unwrap();
            if let Some(at) = text.find("<Last-Modified>") {
                text.replace_range(
                    at + "<Last-Modified>".len()..text.find("</Last-Modified>").unwrap(),
                    CREATED,
                );
            }
            for name in ["date", "last-modified"] {
                head.headers.insert(name, CREATED.parse().unwrap());
            }
            Response::from_parts(head, axum::body::Body::from(text))
        };
        let (origin, _proxy) = serve(axum::Router::new().fallback(in_one_second)).await;
        let user = start_user(None, None, &Azurite::variables(&origin)).await;
        user.ok(&["source", "add", "logs", "az://logs"]).await;
        let make = async |text: String| {
            azure.create_append_blob("logs/app.log").await.unwrap();
            azure.append("logs/app.log", text).await.unwrap();
        };
        make(lines(0..3)).await;
        let is_pending = async || {
            user.json(&["files", "--state=pending"]).await.iter().any(|it| it["size"] == lines(0..3).len())
        };
        eventually("the blob to be pending", is_pending).await;
        match later.clone() {
            Some(all) if all.start == 0 => azure.append("logs/app.log", lines(3..all.end)).await.unwrap(),
            Some(others) => make(lines(others)).await,
            None => {}
        }
        drop(held);
        let answer = async || user.cluster.client(0).search("event").await.unwrap();
        eventually("its last version", async || answer().await.lines.len() == shown).await;
        user.run(&["status", "--wait"]).await;
        assert_eq!(answer().await.summary.status, *status);
    }
}
