//! Sources in Azure and Google Cloud, beside those in S3. Azurite stands for Azure, and a mock for Google.

mod append_blobs;
mod azure;
mod google;
mod growing_objects;
mod identities;

use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::response::Response;
use object_store::ObjectStoreExt;
use spoor_lab::harness::{Azurite, Cluster, Node, Setup, bucket};
use spoor_lab::store::{self, Server};
use tokio_util::task::AbortOnDropHandle;

use crate::path_from;
use crate::user::User;
use google::Google;

type Variables = Vec<(String, String)>;

fn variables<const N: usize>(pairs: [(&str, &str); N]) -> Variables {
    pairs.map(|(name, value)| (name.into(), value.into())).into()
}

async fn start_azurite(scratch: &Path) -> Azurite {
    Azurite::start(&path_from("SPOOR_TEST_AZURITE"), scratch, &["logs", "index"]).await.unwrap()
}

async fn start_azurite_with_versions(scratch: &Path) -> Azurite {
    let mut command = std::process::Command::new(path_from("SPOOR_TEST_AZURITE"));
    command.args(["--accountConfigAsJson", r#"spoorlab:{"isBlobVersioningEnabled":true}"#]);
    Azurite::start_as(command, scratch, &["logs"]).await.unwrap()
}

/// One node with these variables. Its index is in a directory, unless one is given.
async fn start_user(
    index: Option<&str>,
    s3_endpoint: Option<String>,
    variables: &[(String, String)],
) -> User {
    let scratch = tempfile::tempdir().unwrap();
    let setup = Setup {
        spoor: env!("CARGO_BIN_EXE_spoor").into(),
        index: index.map_or_else(|| scratch.path().join("index").display().to_string(), String::from),
        s3_endpoint,
        node_args: vec!["--cores=2".into(), "--block-bytes=50000".into()],
        logs: scratch.path().into(),
    };
    let mut command = setup.command();
    command.envs(variables.iter().cloned());
    let nodes = vec![Node::start_as(command, &setup).await.unwrap()];
    User { cluster: Cluster { setup, nodes }, scratch }
}

/// On loopback. Gives its URL.
pub async fn serve(router: axum::Router) -> (String, AbortOnDropHandle<std::io::Result<()>>) {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    (url, AbortOnDropHandle::new(tokio::spawn(axum::serve(listener, router).into_future())))
}

/// For a proxy. The reply's body may be replaced.
pub async fn pass_on(origin: &str, request: Request) -> Response {
    let (head, body) = request.into_parts();
    let mut request = Request::from_parts(head, axum::body::to_bytes(body, usize::MAX).await.unwrap().into());
    *request.uri_mut() = format!("{origin}{}", request.uri()).parse().unwrap();
    let mut reply = spoor_store::http_client(origin, Duration::from_secs(60)).execute(request).await.unwrap();
    reply.headers_mut().remove("transfer-encoding");
    reply.map(Body::new)
}

fn line(n: u32) -> String {
    let time = format!("2026-03-01T10:{:02}:{:02}.{}Z", n / 600, n / 10 % 60, n % 10);
    format!(r#"{{"time":"{time}","operationName":"event","callerIpAddress":"10.0.0.{}","n":{n}}}"#, n % 10)
}

fn lines(numbers: Range<u32>) -> String {
    numbers.map(|n| line(n) + "\n").collect()
}

fn gzip(text: &str) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
    std::io::Write::write_all(&mut encoder, text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}

/// By a hunt, which the node does, and by a scan, which its workers do. Both must be complete.
async fn assert_finds(user: &User, numbers: Range<u32>) {
    let expected = Vec::from_iter(numbers.rev().map(line));
    for query in ["event", "/e.e.t/"] {
        let found = user.search(&[query, "--limit=10000"]).await;
        assert!(found == expected, "{query}: {} lines for {}", found.len(), expected.len());
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_AZURITE"]
async fn one_hunt_and_one_rule_cover_three_clouds_with_buckets_of_one_name() {
    let scratch = tempfile::tempdir().unwrap();
    let s3 = Server::start(store::Args::local(scratch.path().join("store"))).await.unwrap();
    let (azure, google) = (start_azurite(scratch.path()).await, Google::start().await);
    let variables = [&Azurite::variables(&azure.origin)[..], &google.variables()].concat();
    let user = start_user(Some("s3://index/spoor"), Some(s3.endpoint()), &variables).await;
    user.add_rules("id: caller\ntitle: Caller\nquery: callerIpAddress=10.0.0.7\n").await;
    for scheme in ["s3", "az", "gs"] {
        user.ok(&["source", "add", scheme, &format!("{scheme}://logs/app/")]).await;
    }
    let path = "app/a.json.gz".into();
    bucket(&s3.endpoint(), "logs").unwrap().put(&path, gzip(&lines(0..1_000)).into()).await.unwrap();
    azure.container("logs").unwrap().put(&path, gzip(&lines(1_000..2_000)).into()).await.unwrap();
    google.put(path.as_ref(), gzip(&lines(2_000..3_000)));
    user.cluster.wait_until_indexed().await.unwrap();

    assert_finds(&user, 0..3_000).await;
    let answer = user.cluster.client(0).search("10.0.0.7").await.unwrap();
    let expected = (7..3_000).step_by(10).rev().map(|n| (["s3", "az", "gs"][n as usize / 1_000], line(n)));
    assert_eq!(answer.summary.status, "complete");
    assert!(answer.lines.iter().map(|it| (&*it.source, it.raw.clone())).eq(expected));
    assert_eq!(user.json(&["alerts", "--limit=5000"]).await.len(), 300);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_cannot_work_in_a_cloud_is_refused_with_the_reason() {
    let google = Google::start().await;
    let nowhere = format!("{}/account", google.origin);
    let azure = variables([("AZURE_STORAGE_ENDPOINT", &nowhere), ("AZURE_STORAGE_KEY", "a2V5")]);
    let user = start_user(None, None, &[azure, google.variables()].concat()).await;
    for (arguments, reason) in [
        (&["az://logs", "--region=eu-west-1"][..], "no region"),
        (&["gs://logs", "--profile=other"], "no region, role, profile"),
        (&["gs://logs", &format!("--sqs-queue-url={}/1/queue", google.origin)], "only a source in S3"),
        (&["az://account.blob.core.windows.net/logs"], "az://container/prefix"),
        (&["az://logs/app?sv=1&sig=dummy"], "a signed URL"),
        (&["gs://missing"], "NoSuchBucket"),
    ] {
        let ran = user.run(&[&["source", "add", "logs"], arguments].concat()).await;
        assert!(ran.code == 2 && ran.err.contains(reason), "{arguments:?}: {}", ran.err);
    }
    assert!(user.run(&["backup", "gs://logs/backup"]).await.err.contains("no index or backup"));
    let mut node = user.cluster.setup.command();
    let node =
        node.envs(google.variables()).args(["node", "--index=gs://logs/index", "--listen=127.0.0.1:0"]);
    assert!(String::from_utf8_lossy(&node.output().unwrap().stderr).contains("no index or backup"));
}
