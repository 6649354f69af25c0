//! How a node proves who it is to Azure and Google. A mock on loopback stands for every service that gives tokens.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use axum::extract::{Query, Request, State};
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use object_store::ObjectStoreExt;
use serde_json::json;
use spoor_lab::harness::Azurite;
use spoor_store::{Cloud, ReadError, Reader};

use super::google::Google;
use super::{assert_finds, lines, pass_on, serve, start_azurite, start_user, variables};
use crate::user::eventually;

/// To read and list until 2099, signed with the dummy key of the lab's Azurite.
const SIGNATURE: &str = "?sv=2020-12-06&ss=b&srt=co&sp=rl&se=2099-01-01T00:00:00Z&sig=eGK0La6OnUNWRt%2F5QyxWoy0B3y%2BLgdkzIpftif4cgYM%3D";

#[derive(Default)]
struct Issuer {
    /// Each with its headers and body. The nth gets the token `token-n`.
    requests: Vec<String>,
    revoked: usize,
}

type Shared = Arc<Mutex<Issuer>>;

async fn issue(State(issuer): State<Shared>, uri: Uri, headers: HeaderMap, body: String) -> Response {
    let requests = &mut issuer.lock().unwrap().requests;
    requests.push(format!("{uri} {headers:?} {body}"));
    let (token, ends) = (format!("token-{}", requests.len()), jiff::Timestamp::now().as_second() + 3_600);
    axum::Json(json!({ "access_token": token, "expires_in": 3_600, "expires_on": ends.to_string() }))
        .into_response()
}

/// Azurite takes tokens only over TLS. So this checks the token, and passes the request on to a public container.
async fn guard(State((issuer, origin)): State<(Shared, String)>, mut request: Request) -> Response {
    let token = request.headers_mut().remove("authorization");
    let number = token.and_then(|it| it.to_str().ok()?.strip_prefix("Bearer token-")?.parse().ok());
    if number <= Some(issuer.lock().unwrap().revoked) {
        return (StatusCode::UNAUTHORIZED, "<Error><Code>InvalidAuthenticationInfo</Code></Error>")
            .into_response();
    }
    pass_on(&origin, request).await
}

async fn publish(azure: &Azurite) {
    azure
        .put("public?restype=container", &[("x-ms-blob-public-access", "container")], "".into())
        .await
        .unwrap();
    azure.container("public").unwrap().put(&"a".into(), lines(0..2_000).into()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_AZURITE"]
async fn each_entra_identity_gets_one_token_for_a_node_and_its_workers_and_another_once_it_is_refused() {
    let scratch = tempfile::tempdir().unwrap();
    let (azure, file) = (start_azurite(scratch.path()).await, scratch.path().join("token"));
    publish(&azure).await;
    std::fs::write(&file, "of-the-pod").unwrap();
    for (identity, path, proof) in [
        (
            ("AZURE_FEDERATED_TOKEN_FILE", file.to_str().unwrap()),
            "/tenant/oauth2/v2.0/token ",
            "client_assertion=of-the-pod",
        ),
        (("AZURE_CLIENT_SECRET", "dummy"), "/tenant/oauth2/v2.0/token ", "client_secret=dummy"),
        (("SPOOR_INSTANCE_CREDENTIALS", "true"), "/managed?", r#""x-identity-header": "of-the-app""#),
    ] {
        let issuer = Shared::default();
        let (tokens, _tokens) = serve(axum::Router::new().fallback(issue).with_state(issuer.clone())).await;
        let guarded = axum::Router::new().fallback(guard).with_state((issuer.clone(), azure.origin.clone()));
        let (blobs, _blobs) = serve(guarded).await;
        let variables = variables([
            ("AZURE_STORAGE_ENDPOINT", &format!("{blobs}/own")),
            ("AZURE_AUTHORITY_HOST", &format!("{tokens}/")),
            ("IDENTITY_ENDPOINT", &format!("{tokens}/managed")),
            ("IDENTITY_HEADER", "of-the-app"),
            ("AZURE_TENANT_ID", "tenant"),
            ("AZURE_CLIENT_ID", "spoor"),
            identity,
        ]);
        let user = start_user(None, None, &variables).await;
        user.ok(&["source", "add", "logs", "az://public", &format!("--endpoint={blobs}/spoorlab")]).await;
        user.cluster.wait_until_indexed().await.unwrap();
        assert_finds(&user, 0..2_000).await;
        let requests = issuer.lock().unwrap().requests.clone();
        let is_right =
            |it: &str| it.starts_with(path) && it.contains(proof) && it.contains("client_id=spoor");
        assert!(matches!(&requests[..], [only] if is_right(only)), "{requests:?}");

        issuer.lock().unwrap().revoked = 1;
        eventually("a new token", async || user.run(&["search", "/e.e.t/ | count"]).await.code == 0).await;
        assert!(issuer.lock().unwrap().requests.len() > 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_AZURITE"]
async fn a_shared_access_signature_reads_logs_and_is_in_no_message() {
    let scratch = tempfile::tempdir().unwrap();
    let azure = start_azurite(scratch.path()).await;
    azure.container("logs").unwrap().put(&"a".into(), lines(0..10).into()).await.unwrap();
    let connection = format!("BlobEndpoint={}/spoorlab;SharedAccessSignature={SIGNATURE}", azure.origin);
    let user = start_user(None, None, &variables([("AZURE_STORAGE_CONNECTION_STRING", &connection)])).await;
    user.ok(&["source", "add", "logs", "az://logs"]).await;
    user.cluster.wait_until_indexed().await.unwrap();
    assert_finds(&user, 0..10).await;

    let denied = user.run(&["backup", "az://index/backup"]).await.err;
    drop(azure);
    let unreachable = user.run(&["source", "add", "other", "az://index"]).await.err;
    assert!(denied.contains("Storage Blob Data Contributor") && !denied.contains("sig="), "{denied}");
    assert!(unreachable.contains("no answer") && !unreachable.contains("sig="), "{unreachable}");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_AZURITE"]
async fn unsigned_requests_read_only_a_public_container() {
    let scratch = tempfile::tempdir().unwrap();
    let azure = start_azurite(scratch.path()).await;
    publish(&azure).await;
    let unsigned =
        [&Azurite::variables(&azure.origin)[..], &variables([("AZURE_SKIP_SIGNATURE", "true")])].concat();
    let user = start_user(None, None, &unsigned).await;
    assert!(user.run(&["source", "add", "logs", "az://logs"]).await.err.contains("403"));
    user.ok(&["source", "add", "logs", "az://public"]).await;
    user.cluster.wait_until_indexed().await.unwrap();
    assert_finds(&user, 0..2_000).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs openssl"]
async fn google_takes_the_token_of_the_machine_or_of_a_service_account() {
    let (google, issuer, home) = (Google::start().await, Shared::default(), tempfile::tempdir().unwrap());
    let (tokens, _tokens) = serve(axum::Router::new().fallback(issue).with_state(issuer.clone())).await;
    let (metadata, file) = (tokens.trim_start_matches("http://"), home.path().join("key.json"));
    let key = String::from_utf8(
        std::process::Command::new("openssl").args(["genrsa", "2048"]).output().unwrap().stdout,
    );
    let account = json!({ "type": "service_account", "private_key": key.unwrap(), "private_key_id": "1", "client_email": "a@example.com" });
    std::fs::write(&file, account.to_string()).unwrap();
    google.put("a", lines(0..2_000));
    // A service account signs its own token, whose header starts so.
    for (key_file, token) in [("", "token-1"), (file.to_str().unwrap(), "eyJ")] {
        google.expect_token(token);
        let variables = variables([
            ("GOOGLE_BASE_URL", &google.origin),
            ("GCE_METADATA_HOST", metadata),
            ("GCE_METADATA_IP", metadata),
            ("HOME", home.path().to_str().unwrap()),
            ("SPOOR_INSTANCE_CREDENTIALS", "true"),
            ("GOOGLE_APPLICATION_CREDENTIALS", key_file),
        ]);
        let user = start_user(None, None, &variables).await;
        user.ok(&["source", "add", "logs", "gs://logs"]).await;
        user.cluster.wait_until_indexed().await.unwrap();
        assert_finds(&user, 0..2_000).await;
        assert_eq!(issuer.lock().unwrap().requests.len(), 1);
    }
}

/// Azure goes by the signature's own version unless the query names another. An older server may not know that one.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_AZURITE"]
async fn an_old_signature_does_not_choose_the_version_and_a_listing_under_an_old_one_is_refused() {
    let scratch = tempfile::tempdir().unwrap();
    let azure = start_azurite(scratch.path()).await;
    azure.container("logs").unwrap().put(&"a".into(), lines(0..10).into()).await.unwrap();
    for parameter in ["api-version", "sv"] {
        let origin = azure.origin.clone();
        let answer = async move |Query(query): Query<HashMap<String, String>>, request: Request| {
            let mut reply = pass_on(&origin, request).await;
            reply
                .headers_mut()
                .insert("x-ms-version", query.get(parameter).unwrap_or(&query["sv"]).parse().unwrap());
            reply
        };
        let (proxy, _proxy) = serve(axum::Router::new().fallback(answer)).await;
        let connection = format!("BlobEndpoint={proxy}/spoorlab;SharedAccessSignature={SIGNATURE}");
        let user =
            start_user(None, None, &variables([("AZURE_STORAGE_CONNECTION_STRING", &connection)])).await;
        let added = user.run(&["source", "add", "logs", "az://logs"]).await;
        let is_refused = parameter == "sv";
        assert_eq!(
            (added.code != 0, added.err.contains("version 2020-12-06")),
            (is_refused, is_refused),
            "{}",
            added.err
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_AZURITE"]
async fn only_azures_word_about_a_blob_is_a_denial() {
    let scratch = tempfile::tempdir().unwrap();
    let azure = start_azurite(scratch.path()).await;
    let logs = azure.container("logs").unwrap();
    logs.put(&"open".into(), lines(0..10).into()).await.unwrap();
    logs.put(&"secret".into(), lines(10..20).into()).await.unwrap();
    let (origin, code) = (azure.origin.clone(), Arc::new(Mutex::new("")));
    let refusal = code.clone();
    let answer = async move |request: Request| {
        let code = *refusal.lock().unwrap();
        if code.is_empty() || !request.uri().path().ends_with("/secret") {
            return pass_on(&origin, request).await;
        }
        (StatusCode::FORBIDDEN, format!("<Error><Code>{code}</Code></Error>")).into_response()
    };
    let (proxy, _proxy) = serve(axum::Router::new().fallback(answer)).await;
    let store = Cloud::new(Azurite::variables(&proxy)).open("az://logs", &Default::default()).unwrap();
    let reader = Reader::from(store);
    for refusal in ["AuthenticationFailed", "AuthorizationFailure", "PublicAccessNotPermitted"] {
        *code.lock().unwrap() = refusal;
        assert!(matches!(reader.whole(&"secret".into()).await, Err(ReadError::Unavailable(_))), "{refusal}");
    }

    *code.lock().unwrap() = "AuthorizationPermissionMismatch";
    let user = start_user(None, None, &Azurite::variables(&proxy)).await;
    user.ok(&["source", "add", "logs", "az://logs"]).await;
    eventually("a denial", async || {
        user.run(&["files", "--state=failed"]).await.out.contains("access denied")
    })
    .await;
    assert_eq!(user.cluster.client(0).search("event").await.unwrap().summary.status, "partial");
    *code.lock().unwrap() = "";
    user.cluster.wait_until_indexed().await.unwrap();
    assert_finds(&user, 0..20).await;
}
