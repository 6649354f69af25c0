//! A plain object in a bucket without versions, which is uploaded again each time that it grows.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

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
    races: u32,
}

impl Log {
    async fn grow(&mut self) {
        self.lines += 1;
        self.bucket.put(&"app.log".into(), lines(0..self.lines).into()).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_that_grows_just_before_its_fetches_is_never_a_failed_file() {
    let scratch = tempfile::tempdir().unwrap();
    let server = Server::start(store::Args::local(scratch.path().into())).await.unwrap();
    let log =
        Arc::new(Mutex::new(Log { bucket: bucket(&server.endpoint(), "logs").unwrap(), lines: 0, races: 0 }));
    let listings_of_versions = Arc::new(AtomicU32::new(0));
    let (origin, writer, listings) = (server.endpoint(), log.clone(), listings_of_versions.clone());
    let grow_first = move |request: Request| async move {
        let mut log = writer.lock().await;
        if request.method() == "GET" && request.uri().path().ends_with("app.log") && log.races > 0 {
            log.races -= 1;
            log.grow().await;
        }
        listings.fetch_add(request.uri().query().is_some_and(|it| it.contains("versions=")).into(), Relaxed);
        pass_on(&origin, request).await
    };
    let (proxy, _proxy) = serve(axum::Router::new().fallback(grow_first)).await;
    let user = start_user(None, Some(proxy), &[]).await;
    user.ok(&["source", "add", "logs", "s3://logs"]).await;
    log.lock().await.grow().await;
    user.cluster.wait_until_indexed().await.unwrap();

    let (before, rounds) = (listings_of_versions.load(Relaxed), [0, 0, 0, 0, 1, 2, 5, 8]);
    for races in rounds {
        let mut writer = log.lock().await;
        writer.races = races;
        writer.grow().await;
        drop(writer);
        let shows_all = async || {
            let answer = user.cluster.client(0).search("event").await.unwrap();
            assert_eq!(
                user.json(&["files", "--state=failed"]).await,
                [(); 0].map(serde_json::Value::from),
                "{races}"
            );
            let log = log.lock().await;
            log.races == 0 && answer.lines.len() == log.lines as usize
        };
        eventually("its last version", shows_all).await;
    }
    // Each would hold up the fetch of the version that has just been listed.
    assert!(listings_of_versions.load(Relaxed) - before < rounds.len() as u32);
    user.cluster.wait_until_indexed().await.unwrap();
    let lines = log.lock().await.lines;
    assert_finds(&user, 0..lines).await;
}
