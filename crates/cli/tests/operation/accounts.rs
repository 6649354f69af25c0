//! Sources in other accounts and regions, and on other servers. Every address is that of a mock.

use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use object_store::ObjectStoreExt;
use serde_json::json;
use spoor_lab::harness::{Cluster, Minio, Node, Setup, bucket, wait_for};
use spoor_lab::store::{Args, Server};

use crate::{http, setup};

const ROLE: &str = "arn:aws:iam::123456789012:role/logs";
const KEY: &str = "arn:aws:kms:eu-west-2:123456789012:key/1";
const PATIENCE: Duration = Duration::from_secs(120);

/// S3, STS and SQS for one account, whose requester-pays bucket `theirs` is in eu-west-2 and open only to `ROLE`.
#[derive(Default)]
struct Account {
    store: String,
    sessions: AtomicU32,
    /// Sessions up to this one have ended early.
    ended: AtomicU32,
    redirects: AtomicU32,
    /// So many reads are still to be refused for KMS's quota.
    over_quota: AtomicU32,
    queue_reader: Mutex<Option<String>>,
}

fn complain(status: u16, code: &str, message: &str) -> Response {
    let body =
        format!("<Error><Code>{code}</Code><Message>{message}</Message><Token-0>token</Token-0></Error>");
    (StatusCode::from_u16(status).unwrap(), body).into_response()
}

async fn serve(
    State(account): State<Arc<Account>>,
    (method, uri, headers): (Method, Uri, HeaderMap),
    body: Bytes,
) -> Response {
    let signed = headers["authorization"].to_str().unwrap().split_once("Credential=").unwrap().1;
    let [key, _, region, service, ..] = signed.split('/').collect::<Vec<_>>()[..] else { panic!("{signed}") };
    let session = key.strip_prefix("session-").filter(|_| headers.contains_key("x-amz-security-token"));
    match (service, session.map(|number| number.parse::<u32>().unwrap())) {
        ("sts", _) if !str::from_utf8(&body).unwrap().ends_with("ExternalId=open%2Bsesame") => {
            let body = "<ErrorResponse><Error><Code>AccessDenied</Code></Error></ErrorResponse>";
            return (StatusCode::FORBIDDEN, body).into_response();
        }
        ("sts", _) => {
            let number = account.sessions.fetch_add(1, Relaxed) + 1;
            let end = jiff::Timestamp::now() + Duration::from_secs(3_600);
            return format!(
                "<AssumeRoleResponse><AssumeRoleResult><Credentials><AccessKeyId>session-{number}</AccessKeyId>\
                 <SecretAccessKey>secret</SecretAccessKey><SessionToken>token</SessionToken>\
                 <Expiration>{end}</Expiration></Credentials></AssumeRoleResult></AssumeRoleResponse>"
            )
            .into_response();
        }
        ("sqs", _) => {
            *account.queue_reader.lock().unwrap() = Some(key.into());
            return std::future::pending().await;
        }
        _ if region != "eu-west-2" => {
            account.redirects.fetch_add(1, Relaxed);
            return (StatusCode::MOVED_PERMANENTLY, [("x-amz-bucket-region", "eu-west-2")]).into_response();
        }
        (_, Some(number)) if number <= account.ended.load(Relaxed) => {
            return complain(400, "ExpiredToken", "");
        }
        (_, Some(_)) if signed.contains("x-amz-request-payer") => {}
        _ => return complain(403, "AccessDenied", "Access Denied"),
    }
    if uri.path().ends_with("locked.log") && method == Method::GET {
        return complain(
            403,
            "AccessDenied",
            &format!("not authorized to perform: kms:Decrypt on resource: {KEY}"),
        );
    }
    let take_one = || account.over_quota.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok();
    if headers.contains_key("range") && take_one() {
        return complain(400, "ThrottlingException", "You have exceeded the rate at which you may call KMS.");
    }
    let client = http().tls_certs_only([]).build().unwrap();
    let reply =
        client.request(method, format!("{}{uri}", account.store)).headers(headers).send().await.unwrap();
    let class =
        [("x-amz-storage-class", if uri.path().ends_with("/0.log") { "GLACIER_IR" } else { "STANDARD" })];
    (reply.status(), reply.headers().clone(), class, reply.bytes().await.unwrap()).into_response()
}

async fn mock(router: axum::Router) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

async fn put(endpoint: &str, name: &str, text: &'static str) {
    let (name, key) = name.split_once('/').unwrap();
    bucket(endpoint, name).unwrap().put(&key.into(), text.into()).await.unwrap();
}

async fn store(directory: &Path) -> Server {
    Server::start(Args::local(directory.into())).await.unwrap()
}

/// One node, whose home is `scratch`.
async fn node(scratch: &Path, endpoint: String) -> Cluster {
    let setup = Setup { s3_endpoint: Some(endpoint), ..setup(scratch) };
    let mut command = setup.command();
    command.env("HOME", scratch);
    Cluster { nodes: vec![Node::start_as(command, &setup).await.unwrap()], setup }
}

async fn refusal(cluster: &Cluster, command: &str) -> String {
    cluster
        .run(&Vec::from_iter(command.split(' ')))
        .await
        .unwrap_err()
        .to_string()
        .split_once(": ")
        .unwrap()
        .1
        .into()
}

async fn run(cluster: &Cluster, command: &str) -> String {
    cluster.run(&Vec::from_iter(command.split(' '))).await.unwrap()
}

/// Counts `word` with a scan in worker processes.
async fn scan(cluster: &Cluster, word: &str) -> u64 {
    let request = json!({ "query": format!("/{word}/ | count"), "tuning": { "workers": 4 } });
    cluster.client(0).search_with(&request).await.unwrap().count().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_role_in_another_account_and_region_is_assumed_once_for_all_workers_and_the_queue() {
    let scratch = tempfile::tempdir().unwrap();
    let store = store(&scratch.path().join("store")).await;
    for nth in 0..8 {
        put(&store.endpoint(), &format!("theirs/a/{nth}.log"), "a needle\nhay\n").await;
    }
    let account = Arc::new(Account { store: store.endpoint(), ..Account::default() });
    let aws = mock(axum::Router::new().fallback(serve).with_state(account.clone())).await;
    let cluster = node(scratch.path(), aws.clone()).await;

    let add = "source add theirs s3://theirs/a";
    let with_role = format!("{add} --role-arn {ROLE} --external-id open+sesame");
    for (command, cause) in [
        (add.into(), "Allow s3:ListBucket for the node on arn:aws:s3:::theirs"),
        (format!("{add} --region eu-west-1"), "s3://theirs is in eu-west-2, not in eu-west-1"),
        (format!("{add} --role-arn {ROLE}"), &format!("Allow sts:AssumeRole for the node on {ROLE}")),
        (format!("{add} --role-arn logs"), "a role is like"),
        (format!("{add} --profile none"), "no profile `none`"),
        (format!("{add} --region a.example.com/"), "a region is a name"),
    ] {
        let refusal = refusal(&cluster, &command).await;
        assert!(refusal.contains(cause), "{refusal}");
    }
    run(&cluster, &format!("{with_role} --requester-pays --sqs-queue-url {aws}/1/q")).await;
    cluster.wait_until_indexed().await.unwrap();
    assert_eq!(
        cluster.client(0).get("sources").await.unwrap()[0]["settings"]["access"]["region"],
        "eu-west-2"
    );
    let (sessions, redirects) = (account.sessions.load(Relaxed), account.redirects.load(Relaxed));
    assert_eq!(sessions, 1);
    account.over_quota.store(10, Relaxed);
    assert_eq!(scan(&cluster, "ne.dle").await, 8);
    let hunt = cluster.try_run(&["search", "needle"]).await.unwrap();
    assert_eq!(hunt.stdout.split_inclusive(|&byte| byte == b'\n').count(), 8);
    assert!(
        String::from_utf8_lossy(&hunt.stderr).contains("read 13 B from storage classes that"),
        "{hunt:?}"
    );
    let counts =
        [&account.sessions, &account.redirects, &account.over_quota].map(|count| count.load(Relaxed));
    assert_eq!(counts, [sessions, redirects, 0]);
    let reader =
        wait_for("the queue", PATIENCE, || async { Ok(account.queue_reader.lock().unwrap().clone()) });
    assert_eq!(reader.await.unwrap(), "session-1");

    account.ended.store(1, Relaxed);
    assert_eq!(scan(&cluster, "h.y").await, 8);
    assert!(account.sessions.load(Relaxed) > sessions);

    let unpaid = refusal(&cluster, "source set theirs --requester-pays=false").await;
    assert!(unpaid.contains("--requester-pays") && unpaid.contains(ROLE), "{unpaid}");
    put(&store.endpoint(), "theirs/b/locked.log", "secret\n").await;
    let preview =
        run(&cluster, &format!("{with_role} --requester-pays").replace(add, "source preview s3://theirs/b"))
            .await;
    assert!(
        preview.contains(KEY) && preview.contains("Allow kms:Decrypt") && !preview.contains("token"),
        "{preview}"
    );

    let admin = crate::access::create_token(&cluster, &["ada", "--role=admin"]).await;
    let author = crate::access::create_token(&cluster, &["bo", "--role=author", "--token", &admin]).await;
    for (token, command, is_told) in [
        (&admin, "source list -ojsonl", true),
        (&author, "source list -ojsonl", false),
        (&admin, "status --wait --json", false),
        (&admin, "search --source=_audit role_arn", false),
    ] {
        let said = run(&cluster, &format!("{command} --token {token}")).await;
        assert!(said.contains("theirs") && said.contains("open+sesame") == is_told, "{command}: {said}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn buckets_of_one_name_on_three_servers_are_three_sources() {
    let scratch = tempfile::tempdir().unwrap();
    let mut stores = Vec::new();
    for (name, text) in [("own", "needle one\n"), ("named", "needle two\n"), ("profiled", "needle three\n")] {
        stores.push(store(&scratch.path().join(name)).await);
        put(&stores.last().unwrap().endpoint(), "logs/a.log", text).await;
    }
    std::fs::create_dir(scratch.path().join(".aws")).unwrap();
    let program = r#"echo '{"Version": 1, "AccessKeyId": "a", "SecretAccessKey": "b"}'"#;
    let config =
        format!("[profile far]\nendpoint_url = {}\ncredential_process = {program}\n", stores[2].endpoint());
    std::fs::write(scratch.path().join(".aws/config"), config).unwrap();

    let cluster = node(scratch.path(), stores[0].endpoint()).await;
    run(&cluster, "source add own s3://logs").await;
    run(&cluster, &format!("source add named s3://logs --endpoint {}", stores[1].endpoint())).await;
    run(&cluster, "source add profiled s3://logs --profile far").await;
    let alias = stores[0].endpoint().replace("127.0.0.1", "localhost");
    let again = refusal(&cluster, &format!("source add again s3://logs --endpoint {alias}")).await;
    assert!(again.contains("also in source `own`"), "{again}");
    cluster.wait_until_indexed().await.unwrap();
    let found = run(&cluster, "search needle -oraw").await;
    let found = std::collections::BTreeSet::from_iter(found.lines());
    assert_eq!(found, ["needle one", "needle two", "needle three"].into());
    assert_eq!(scan(&cluster, "ne.dle").await, 3);
}

/// Passes on the requests that are signed with the key `keeper`, unless they name a version.
async fn guard_backup(
    State(store): State<String>,
    (method, uri, headers): (Method, Uri, HeaderMap),
    body: Bytes,
) -> Response {
    let names_a_version =
        uri.to_string().contains("versionId") || body.windows(11).any(|it| it == b"<VersionId>");
    if names_a_version || !headers["authorization"].to_str().unwrap().contains("Credential=keeper/") {
        return complain(403, "AccessDenied", "Access Denied");
    }
    let client = http().tls_certs_only([]).build().unwrap();
    let reply =
        client.request(method, format!("{store}{uri}")).headers(headers).body(body).send().await.unwrap();
    (reply.status(), reply.headers().clone(), reply.bytes().await.unwrap()).into_response()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_the_nodes_own_credentials_cannot_reach_is_made_and_restored_with_its_own() {
    let scratch = tempfile::tempdir().unwrap();
    let [own, vault] = [store(&scratch.path().join("own")).await, store(&scratch.path().join("vault")).await];
    let guarded = mock(axum::Router::new().fallback(guard_backup).with_state(vault.endpoint())).await;
    std::fs::create_dir(scratch.path().join(".aws")).unwrap();
    let program = r#"echo '{"Version": 1, "AccessKeyId": "keeper", "SecretAccessKey": "b"}'"#;
    let config = format!("[profile vault]\nendpoint_url = {guarded}\ncredential_process = {program}\n");
    std::fs::write(scratch.path().join(".aws/config"), config).unwrap();
    put(&own.endpoint(), "logs/a.log", "a needle\n").await;
    let cluster = node(scratch.path(), own.endpoint()).await;
    run(&cluster, "source add logs s3://logs").await;
    cluster.wait_until_indexed().await.unwrap();

    // On its own server, it may have the name of a source's bucket.
    let refused = refusal(&cluster, &format!("backup s3://logs --endpoint {guarded}")).await;
    assert!(refused.contains("Access Denied"), "{refused}");
    for _ in 0..2 {
        let summary = run(&cluster, "backup s3://logs --profile vault --segments all --keep 1 --json").await;
        assert_eq!(
            serde_json::from_str::<serde_json::Value>(&summary).unwrap()["cleanup_error"],
            json!(null)
        );
    }

    // The restore stops before it has copied the segments, so the node and its workers read them from the backup.
    let setup =
        Setup { index: scratch.path().join("restored").display().to_string(), ..cluster.setup.clone() };
    drop(cluster);
    std::fs::create_dir(&setup.index).unwrap();
    std::fs::write(Path::new(&setup.index).join("segments"), "in the way").unwrap();
    let command = || {
        let mut command = setup.command();
        command.env("HOME", scratch.path());
        command
    };
    let restore = async || {
        let args = ["restore", "s3://logs", "--profile", "vault", "--index", &setup.index];
        tokio::process::Command::from(command()).args(args).output().await.unwrap()
    };
    let stopped = restore().await;
    assert!(String::from_utf8_lossy(&stopped.stderr).contains("run this again"), "{stopped:?}");
    std::fs::remove_file(Path::new(&setup.index).join("segments")).unwrap();
    let cluster =
        Cluster { nodes: vec![Node::start_as(command(), &setup).await.unwrap()], setup: setup.clone() };
    // Until its first listing, a restored index may lack files that have landed since its backup.
    let is_listed = || async {
        let gaps = cluster.client(0).search("needle").await?.summary.uncovered;
        Ok(gaps.iter().all(|gap| gap["code"] != "backfill").then_some(()))
    };
    spoor_lab::harness::wait_for("the first listing", std::time::Duration::from_secs(120), is_listed)
        .await
        .unwrap();
    assert_eq!(run(&cluster, "search needle -oraw").await, "a needle\n");
    assert_eq!(scan(&cluster, "ne.dle").await, 1);
    let ended = restore().await;
    assert!(ended.status.success(), "{ended:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_sent_to_a_server_that_the_operator_has_not_named_nor_where_one_redirects() {
    let calls = Arc::new(AtomicU32::new(0));
    let counted = calls.clone();
    let stranger = mock(axum::Router::new().fallback(async move || _ = counted.fetch_add(1, Relaxed))).await;
    let target = stranger.clone();
    let named =
        mock(axum::Router::new().fallback(async move || axum::response::Redirect::temporary(&target))).await;
    let cloud = spoor_store::Cloud::new([
        ("AWS_ACCESS_KEY_ID", "any"),
        ("AWS_SECRET_ACCESS_KEY", "any"),
        ("AWS_SESSION_TOKEN", "token"),
        ("SPOOR_SOURCE_ENDPOINTS", &named),
    ]);
    for (endpoint, cause) in [(stranger, "SPOOR_SOURCE_ENDPOINTS"), (named, "follows no redirect")] {
        for role_arn in [None, Some(ROLE.to_owned())] {
            let access =
                spoor_model::Access { endpoint: Some(endpoint.clone()), role_arn, ..Default::default() };
            let error = cloud.open("s3://logs", &access).unwrap().get(&"a".into()).await.unwrap_err();
            assert!(error.to_string().contains(cause), "{error}");
        }
    }
    assert_eq!(calls.load(Relaxed), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_go_through_the_proxy_that_the_environment_names() {
    let scratch = tempfile::tempdir().unwrap();
    let [proxy, empty] =
        [store(&scratch.path().join("proxy")).await, store(&scratch.path().join("empty")).await];
    put(&proxy.endpoint(), "logs/a.log", "needle\n").await;
    let setup =
        Setup { s3_endpoint: Some(empty.endpoint()), index: "s3://index".into(), ..setup(scratch.path()) };
    let mut command = setup.command();
    command.env("NO_PROXY", "").env_remove("no_proxy").env("HTTP_PROXY", proxy.endpoint());
    let cluster = Cluster { nodes: vec![Node::start_as(command, &setup).await.unwrap()], setup };
    run(&cluster, "source add logs s3://logs").await;
    cluster.wait_until_indexed().await.unwrap();
    assert_eq!(scan(&cluster, "ne.dle").await, 1);
    assert!(empty.admin().stats().await.unwrap().0.is_empty());
}

/// Unlike the mock, MinIO checks signatures: of the call to STS, and of what is then sent with the session.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn a_profile_takes_a_session_from_minio() {
    let (scratch, program) = (tempfile::tempdir().unwrap(), std::env::var("SPOOR_TEST_MINIO").unwrap());
    let minio = Minio::start(program.as_ref(), &scratch.path().join("minio"), &["logs"]).await.unwrap();
    put(&minio.endpoint, "logs/a b.log", "needle\n").await;
    std::fs::create_dir(scratch.path().join(".aws")).unwrap();
    let config = format!(
        "[profile good]\nendpoint_url={0}\nrole_arn={ROLE}\nsource_profile=keys\n[profile bad]\nendpoint_url={0}",
        minio.endpoint
    );
    let keys = "[keys]\naws_access_key_id=spoor-lab\naws_secret_access_key=spoor-lab\n\
                [bad]\naws_access_key_id=spoor-lab\naws_secret_access_key=wrong";
    std::fs::write(scratch.path().join(".aws/config"), config).unwrap();
    std::fs::write(scratch.path().join(".aws/credentials"), keys).unwrap();
    let own = store(&scratch.path().join("store")).await;
    let cluster = node(scratch.path(), own.endpoint()).await;
    let wrong = refusal(&cluster, "source add logs s3://logs --profile bad").await;
    assert!(wrong.contains("The keys of profile `bad` are not valid"), "{wrong}");
    run(&cluster, "source add logs s3://logs --profile good").await;
    cluster.wait_until_indexed().await.unwrap();
    assert_eq!(scan(&cluster, "ne.dle").await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_set_of_sources_is_not_continued_on_another_server() {
    let scratch = tempfile::tempdir().unwrap();
    let (own, other) = (store(&scratch.path().join("own")).await, store(&scratch.path().join("other")).await);
    put(&own.endpoint(), "logs/AWSLogs/111122223333/CloudTrail/a.json", "{}\n").await;
    put(&other.endpoint(), "logs/AWSLogs/111122223333/vpcflowlogs/a.log", "needle\n").await;
    let cluster = node(scratch.path(), own.endpoint()).await;
    run(&cluster, "source add aws s3://logs/AWSLogs").await;
    let add = |name| format!("source add {name} s3://logs/AWSLogs --endpoint {}", other.endpoint());
    let refused = refusal(&cluster, &add("aws")).await;
    assert!(refused.contains("aws-other"), "{refused}");
    run(&cluster, &add("two")).await;
    cluster.wait_until_indexed().await.unwrap();
    assert_eq!(run(&cluster, "search needle -oraw").await.trim(), "needle");
}
