//! A plain object in a bucket without versions, which is uploaded again each time that it grows.

use std::sync::Arc;

use axum::extract::Request;
use object_store::ObjectStoreExt;
use spoor_lab::harness::bucket;
use spoor_lab::store::{self, Server};
use spoor_store::Store;
use tokio::sync::Mutex;

use super::{assert_finds, lines, pass_on, serve, start_user};
use crate::user::eventually;

struct Log {
    bucket: Store,
    lines: u32,
    /// It grows just before each of so many fetches.
    raced_fetches: u32,
    /// Likewise, if the start of its present version is asked for, as it is to prove that it has an earlier one's lines.
    raced_proofs: u32,
    listings: u32,
    listings_of_versions: u32,
}

impl Log {
    async fn grow(&mut self) {
        self.lines += 1;
        self.bucket.put(&"app.log".into(), lines(0..self.lines).into()).await.unwrap();
    }

    async fn before(&mut self, request: &axum::http::request::Parts) {
        let query = request.uri.query().unwrap_or_default();
        self.listings += u32::from(query.contains("list-type="));
        self.listings_of_versions += u32::from(query.contains("versions="));
        let Some(range) = request.headers.get("range") else { return };
        let is_start = (1..self.lines).any(|it| *range == format!("bytes=0-{}", lines(0..it).len() - 1));
        let etag = self.bucket.head(&"app.log".into()).await.unwrap().e_tag.unwrap();
        if request.headers.get("if-match").is_some_and(|it| *it == etag) {
            let races = if is_start { &mut self.raced_proofs } else { &mut self.raced_fetches };
            if *races > 0 {
                *races -= 1;
                self.grow().await;
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_that_grows_just_before_its_fetches_is_never_a_failed_file() {
    assert_growth_is_no_gap(false).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: only an MD5 can prove that an unfetched version has grown"]
async fn known_issue_an_object_under_kms_that_grows_is_never_a_failed_file() {
    assert_growth_is_no_gap(true).await;
}

async fn assert_growth_is_no_gap(opaque_etags: bool) {
    let scratch = tempfile::tempdir().unwrap();
    let args = store::Args { opaque_etags, ..store::Args::local(scratch.path().into()) };
    let server = Server::start(args).await.unwrap();
    let bucket = bucket(&server.endpoint(), "logs").unwrap();
    let log =
        Log { bucket, lines: 0, raced_fetches: 0, raced_proofs: 0, listings: 0, listings_of_versions: 0 };
    let log = Arc::new(Mutex::new(log));
    let (origin, writer) = (server.endpoint(), log.clone());
    let grow_first = move |request: Request| async move {
        let ((head, body), mut log) = (request.into_parts(), writer.lock().await);
        log.before(&head).await;
        pass_on(&origin, Request::from_parts(head, body)).await
    };
    let (proxy, _proxy) = serve(axum::Router::new().fallback(grow_first)).await;
    let user = start_user(None, Some(proxy), &[]).await;
    user.ok(&["source", "add", "logs", "s3://logs"]).await;
    log.lock().await.grow().await;
    user.cluster.wait_until_indexed().await.unwrap();

    let (before, rounds) =
        (log.lock().await.listings_of_versions, [(0, 0), (0, 0), (0, 0), (1, 0), (1, 1), (3, 3)]);
    for races in rounds {
        // Or it would be found as its last version is checked again, and not by a listing.
        let listings = log.lock().await.listings;
        eventually("two listings", async || log.lock().await.listings >= listings + 2).await;
        let mut writer = log.lock().await;
        (writer.raced_fetches, writer.raced_proofs) = races;
        writer.grow().await;
        drop(writer);
        let shows_all = async || {
            let answer = user.cluster.client(0).search("event").await.unwrap();
            let failed = user.json(&["files", "--state=failed"]).await;
            assert!(failed.is_empty(), "{races:?}: {failed:?}");
            let log = log.lock().await;
            log.raced_fetches + log.raced_proofs == 0 && answer.lines.len() == log.lines as usize
        };
        eventually("its last version", shows_all).await;
    }
    // Each would hold up the fetch of the version that has just been listed.
    assert!(log.lock().await.listings_of_versions - before < rounds.len() as u32);
    user.cluster.wait_until_indexed().await.unwrap();
    let lines = log.lock().await.lines;
    assert_finds(&user, 0..lines).await;
}
