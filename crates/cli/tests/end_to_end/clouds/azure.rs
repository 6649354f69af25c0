//! Logs, an index and a backup in Azurite.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStoreExt;
use spoor_lab::harness::Azurite;
use spoor_lab::store::{self, Faults, Server};
use spoor_store::object_path;

use super::{
    assert_finds, gzip, line, lines, pass_on, serve, start_azurite, start_azurite_with_versions, start_user,
};
use crate::user::{User, eventually};

/// It fails at random.
async fn failing_server_before(upstream: &str, scratch: &std::path::Path) -> Server {
    let faults =
        Faults { error_rate: 0.05, truncate_rate: 0.05, lost_reply_rate: 0.05, seed: 1, ..Faults::default() };
    let local = store::Args::local(scratch.join("front"));
    Server::start(store::Args { upstream: Some(upstream.into()), faults, ..local }).await.unwrap()
}

/// Methods, each with a folder.
type YetToFail = Arc<Mutex<BTreeSet<(&'static str, &'static str)>>>;

/// The first such request that succeeds is told that it has failed. Chance alone may spare a whole kind of request.
async fn fail_once_each(
    State((origin, yet_to_fail)): State<(String, YetToFail)>,
    request: Request,
) -> Response {
    let (method, path) = (request.method().clone(), request.uri().path().to_owned());
    let reply = pass_on(&origin, request).await;
    let is_this = |(wanted, folder): &(&str, &str)| method == *wanted && path.contains(folder);
    if reply.status().is_success() && yet_to_fail.lock().unwrap().extract_if(.., is_this).count() > 0 {
        return StatusCode::INTERNAL_SERVER_ERROR.into_response();
    }
    reply
}

/// With 5,000 lines, so many of them in blobs of their own.
async fn account_with_logs(scratch: &std::path::Path, small_blobs: u32) -> Azurite {
    let azure = start_azurite(scratch).await;
    let logs = &azure.container("logs").unwrap();
    let put = |n| async move {
        let key = format!("resourceId=/A//y=2026/ b&c+%41?#é {n}/PT1H.json");
        logs.put(&object_path(&key), lines(n..n + 1).into()).await.unwrap();
    };
    futures::stream::iter(0..small_blobs).for_each_concurrent(16, put).await;
    logs.put(&"resourceId=/large.gz".into(), gzip(&lines(small_blobs..5_000)).into()).await.unwrap();
    logs.put(&"resourceId=/empty".into(), "".into()).await.unwrap();
    azure
}

/// The index is elsewhere, since on a busy machine the catalog's reads would time out behind these in Azurite's one thread.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_AZURITE"]
async fn odd_names_are_found_across_pages_in_an_account_that_fails() {
    let scratch = tempfile::tempdir().unwrap();
    let azure = account_with_logs(scratch.path(), 1_100).await;
    let front = failing_server_before(&azure.origin, scratch.path()).await;
    let user = start_user(None, None, &Azurite::variables(&front.endpoint())).await;
    user.ok(&["source", "add", "logs", "az://logs/resourceId="]).await;
    user.cluster.wait_until_indexed().await.unwrap();
    assert_finds(&user, 0..5_000).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_AZURITE"]
async fn logs_index_and_backup_are_exact_in_an_account_that_fails() {
    let scratch = tempfile::tempdir().unwrap();
    let azure = account_with_logs(scratch.path(), 30).await;
    let areas =
        ["/index/spoor/", "/index/backup/", "/index/restored/"].map(|area| [("GET", area), ("PUT", area)]);
    let yet_to_fail =
        YetToFail::new(Mutex::new(areas.into_iter().flatten().chain([("GET", "/logs/")]).collect()));
    let proxy =
        axum::Router::new().fallback(fail_once_each).with_state((azure.origin.clone(), yet_to_fail.clone()));
    let (proxy, _proxy) = serve(proxy).await;
    let front = failing_server_before(&proxy, scratch.path()).await;
    let variables = Azurite::variables(&front.endpoint());
    let user = start_user(Some("az://index/spoor"), None, &variables).await;
    user.ok(&["source", "add", "logs", "az://logs/resourceId="]).await;
    user.cluster.wait_until_indexed().await.unwrap();
    assert_finds(&user, 0..5_000).await;

    user.ok(&["backup", "az://index/backup", "--segments=all"]).await;
    user.cluster.nodes[0].process.terminate().await.unwrap();
    let index = azure.container("index").unwrap();
    let area = || index.list(Some(&"spoor".into())).map_ok(|blob| blob.location).boxed();
    assert!(index.delete_stream(area()).try_collect::<Vec<_>>().await.unwrap().len() > 3);
    assert_eq!(area().count().await, 0);
    let mut restore = tokio::process::Command::from(user.cluster.setup.command());
    restore.args(["restore", "az://index/backup", "--index=az://index/restored", "--keep-tokens"]);
    let restored = restore.envs(variables.clone()).output().await.unwrap();
    assert!(restored.status.success(), "{restored:?}");
    let user = start_user(Some("az://index/restored"), None, &variables).await;
    user.cluster.wait_until_indexed().await.unwrap();
    assert_finds(&user, 0..5_000).await;

    assert_eq!(*yet_to_fail.lock().unwrap(), BTreeSet::new());
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_AZURITE"]
async fn an_archived_blob_is_a_gap_until_it_is_back_and_a_missing_container_is_named() {
    let scratch = tempfile::tempdir().unwrap();
    let azure = start_azurite(scratch.path()).await;
    let set_tier =
        async |tier| azure.put("logs/a?comp=tier", &[("x-ms-access-tier", tier)], "".into()).await.unwrap();
    azure.container("logs").unwrap().put(&"a".into(), lines(0..10).into()).await.unwrap();
    set_tier("Archive").await;
    let user = start_user(None, None, &Azurite::variables(&azure.origin)).await;
    let refusal = user.run(&["source", "add", "logs", "az://spoorlab/logs"]).await.err;
    assert!(refusal.contains("ContainerNotFound") && refusal.contains("az://CONTAINER"), "{refusal}");
    user.ok(&["source", "add", "logs", "az://logs"]).await;
    let again = ["source", "add", "again", "az://logs", &format!("--endpoint={}/spoorlab/", azure.origin)];
    assert_eq!(user.run(&again).await.code, 2);

    eventually("a failure", async || user.run(&["files", "--state=failed"]).await.out.contains("archived"))
        .await;
    assert_eq!(user.cluster.client(0).search("event").await.unwrap().summary.status, "partial");
    set_tier("Hot").await;
    user.cluster.wait_until_indexed().await.unwrap();
    assert_finds(&user, 0..10).await;
}

/// Network Watcher keeps its flow logs so: each minute it puts more records before the closing brackets.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_AZURITE"]
async fn a_block_blob_that_gains_records_inside_its_brackets_shows_and_judges_each_once() {
    let scratch = tempfile::tempdir().unwrap();
    let azure = start_azurite(scratch.path()).await;
    let user = start_user(None, None, &Azurite::variables(&azure.origin)).await;
    user.add_rules("id: flow\ntitle: Flow\nquery: 203.0.113.9\n").await;
    user.ok(&["source", "add", "flows", "az://logs"]).await;
    let record = |minute: u32| {
        let tuple =
            format!("{},10.0.0.4,203.0.113.9,4000{minute},443,6,O,B,NX,0,0,0,0", 1_772_359_200 + minute * 60);
        let flows = format!(
            r#"{{"flows":[{{"aclID":"1","flowGroups":[{{"rule":"Out","flowTuples":["{tuple}"]}}]}}]}}"#
        );
        format!(
            r#"{{"time":"2026-03-01T10:0{minute}:59Z","flowLogVersion":4,"category":"FlowLogFlowEvent","flowRecords":{flows}}}"#
        )
    };
    for minutes in 1..=4 {
        let document = format!(r#"{{"records":[{}]}}"#, Vec::from_iter((0..minutes).map(record)).join(","));
        azure.container("logs").unwrap().put(&"h=10/PT1H.json".into(), document.into()).await.unwrap();
        user.cluster.wait_until_indexed().await.unwrap();
        assert_eq!(user.search(&["203.0.113.9"]).await.len(), minutes as usize);
        assert_eq!(user.json(&["alerts"]).await.len(), minutes as usize);
    }
}

const FLOW_LOG: &str = "logs/h=10/PT1H.json";

/// As Network Watcher writes it: a block for the head, one for each minute, and one for the closing brackets.
async fn write_flow_log(azure: &Azurite, minutes: Range<u32>) {
    let records = minutes.clone().map(|n| [if n > minutes.start { "," } else { "" }, &line(n)].concat());
    let blocks = [r#"{"records":["#.into()].into_iter().chain(records).chain(["]}".into()]);
    let mut list = String::new();
    for (n, block) in blocks.enumerate() {
        azure.put(&format!("{FLOW_LOG}?comp=block&blockid=B{n:03}"), &[], block.into()).await.unwrap();
        list += &format!("<Latest>B{n:03}</Latest>");
    }
    let list = format!(r#"<?xml version="1.0" encoding="utf-8"?><BlockList>{list}</BlockList>"#);
    azure.put(&format!("{FLOW_LOG}?comp=blocklist"), &[], list.into()).await.unwrap();
}

#[derive(Clone, Copy, Debug)]
enum Write {
    InBlocks,
    /// Azure then gives its MD5.
    Whole,
}

impl Write {
    async fn flow_log(self, azure: &Azurite, minutes: Range<u32>) {
        let text = format!(r#"{{"records":[{}]}}"#, Vec::from_iter(minutes.clone().map(line)).join(","));
        match self {
            Self::InBlocks => write_flow_log(azure, minutes).await,
            Self::Whole => {
                azure.put(FLOW_LOG, &[("x-ms-blob-type", "BlockBlob")], text.into()).await.unwrap()
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_AZURITE"]
async fn a_flow_log_that_changes_just_before_a_fetch_is_a_gap_only_if_it_has_not_grown() {
    // The minutes that it has when it is listed, and from each of its first fetches on.
    for (write, versions, status) in [
        (Write::InBlocks, &[0..1, 0..2, 0..3, 0..3, 0..4][..], "complete"),
        (Write::InBlocks, &[0..2, 0..1], "partial"),
        (Write::InBlocks, &[0..2, 100..105], "partial"),
        (Write::Whole, &[0..1, 0..2, 0..3, 0..3, 0..4], "complete"),
        // Its records are as long as those that they replace.
        (Write::Whole, &[0..2, 2..9], "partial"),
    ] {
        let scratch = tempfile::tempdir().unwrap();
        let azure = Arc::new(start_azurite(scratch.path()).await);
        let due = Arc::new(tokio::sync::Mutex::new(versions.windows(2)));
        let writer = azure.clone();
        let write_first = move |request: Request| async move {
            let mut due = due.lock().await;
            if request.method() == "GET"
                && request.uri().path().ends_with("PT1H.json")
                && let Some([before, minutes]) = due.next()
                && before != minutes
            {
                write.flow_log(&writer, minutes.clone()).await;
            }
            pass_on(&writer.origin, request).await
        };
        let (origin, _proxy) = serve(axum::Router::new().fallback(write_first)).await;
        let user = start_user(None, None, &Azurite::variables(&origin)).await;
        user.ok(&["source", "add", "flows", "az://logs"]).await;
        write.flow_log(&azure, versions[0].clone()).await;
        let answer = async || user.cluster.client(0).search("event").await.unwrap();
        let minutes = versions[versions.len() - 1].len();
        eventually("its last version", async || answer().await.lines.len() == minutes).await;
        user.run(&["status", "--wait"]).await;
        assert_eq!(answer().await.summary.status, status, "{write:?} {versions:?}");
    }
}

/// A node that reaches its account through a proxy, which makes that change just before the first read of a blob.
async fn start_user_who_is_overtaken<F: Future<Output = ()> + Send + 'static>(
    azure: &Arc<Azurite>,
    change: impl Fn(Arc<Azurite>) -> F + Clone + Send + Sync + 'static,
) -> (User, impl Sized) {
    let (writer, done) = (azure.clone(), Arc::new(tokio::sync::OnceCell::new()));
    let change_first = move |request: Request| async move {
        if request.uri().path().ends_with(".json") {
            done.get_or_init(|| change(writer.clone())).await;
        }
        pass_on(&writer.origin, request).await
    };
    let (origin, proxy) = serve(axum::Router::new().fallback(change_first)).await;
    (start_user(None, None, &Azurite::variables(&origin)).await, proxy)
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_AZURITE"]
async fn a_waiting_blob_with_a_new_tag_is_a_gap_and_pages_only_if_its_bytes_have_changed() {
    for (text, status, is_history) in [(None, "complete", true), (Some(lines(3..6)), "partial", false)] {
        let scratch = tempfile::tempdir().unwrap();
        let azure = Arc::new(start_azurite(scratch.path()).await);
        azure.container("logs").unwrap().put(&"old.json".into(), lines(0..3).into()).await.unwrap();
        let change = move |azure: Arc<Azurite>| {
            let (target, header) = match text {
                None => ("logs/old.json?comp=metadata", ("x-ms-meta-scanned", "yes")),
                Some(_) => ("logs/old.json", ("x-ms-blob-type", "BlockBlob")),
            };
            let body = text.clone().unwrap_or_default().into();
            async move { azure.put(target, &[header], body).await.unwrap() }
        };
        let (user, _proxy) = start_user_who_is_overtaken(&azure, change).await;
        user.add_rules("id: all\ntitle: All\nquery: event\n").await;
        user.ok(&["source", "add", "logs", "az://logs"]).await;
        eventually("its alerts", async || user.json(&["alerts"]).await.len() == 3).await;
        user.run(&["status", "--wait"]).await;
        assert_eq!(user.cluster.client(0).search("event").await.unwrap().summary.status, status);
        assert!(user.json(&["alerts"]).await.iter().all(|it| it["historical"] == is_history));
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_AZURITE"]
async fn an_account_that_keeps_versions_has_no_gap_after_an_overwrite_or_a_deletion() {
    let scratch = tempfile::tempdir().unwrap();
    let azure = start_azurite_with_versions(scratch.path()).await;
    let logs = azure.container("logs").unwrap();
    logs.put(&"deleted.gz".into(), gzip(&lines(0..100)).into()).await.unwrap();
    logs.put(&"export.gz".into(), gzip(&lines(100..200)).into()).await.unwrap();
    let user = start_user(None, None, &Azurite::variables(&azure.origin)).await;
    user.ok(&["source", "add", "logs", "az://logs"]).await;
    user.cluster.wait_until_indexed().await.unwrap();
    logs.delete(&"deleted.gz".into()).await.unwrap();
    logs.put(&"export.gz".into(), gzip(&lines(150..300)).into()).await.unwrap();
    user.cluster.wait_until_indexed().await.unwrap();
    assert_finds(&user, 0..300).await;
}

/// Azurite has no such accounts, so a proxy adds the element that they are known by.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_AZURITE"]
async fn a_hierarchical_namespace_is_refused_for_logs_and_for_a_new_index() {
    let scratch = tempfile::tempdir().unwrap();
    let azure = start_azurite(scratch.path()).await;
    azure.container("logs").unwrap().put(&"a".into(), lines(0..1).into()).await.unwrap();
    let origin = azure.origin.clone();
    let (proxy, _proxy) = serve(axum::Router::new().fallback(async move |request| {
        let (head, body) = pass_on(&origin, request).await.into_parts();
        let body = axum::body::to_bytes(body, usize::MAX).await.unwrap();
        let marked = str::from_utf8(&body)
            .map(|it| it.replace("<BlobType>", "<ResourceType>file</ResourceType><BlobType>"));
        (head, marked.map_or(body.clone(), Into::into))
    }))
    .await;
    let variables = Azurite::variables(&proxy);
    let user = start_user(None, None, &variables).await;
    assert!(user.run(&["source", "add", "logs", "az://logs"]).await.err.contains("hierarchical namespace"));
    let mut node = user.cluster.setup.command();
    let node = node.envs(variables).args(["node", "--index=az://index/spoor", "--listen=127.0.0.1:0"]);
    let node = spoor_lab::harness::Process::spawn(node, &user.path("refused.log")).unwrap();
    eventually("the node to end", async || !node.is_running()).await;
    assert!(node.log_tail().contains("hierarchical namespace"), "{}", node.log_tail());
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_AZURITE"]
async fn a_flow_log_that_grows_while_its_folder_gets_a_source_is_shown_once() {
    let scratch = tempfile::tempdir().unwrap();
    let azure = start_azurite(scratch.path()).await;
    let user = start_user(None, None, &Azurite::variables(&azure.origin)).await;
    user.ok(&["source", "add", "all", "az://logs"]).await;
    write_flow_log(&azure, 0..1).await;
    user.cluster.wait_until_indexed().await.unwrap();
    user.ok(&["source", "set", "all", "--exclude=h=10/*"]).await;
    write_flow_log(&azure, 0..2).await;
    user.ok(&["source", "add", "flows", "az://logs/h=10"]).await;
    user.cluster.wait_until_indexed().await.unwrap();
    assert_finds(&user, 0..2).await;
}
