//! Temporary credentials: from STS, from a container's agent, or from a program that a profile names.

use std::process::Stdio;
use std::time::Duration;

use jiff::Timestamp;
use object_store::aws::AwsCredential;
use object_store::client::HttpRequestBody;
use serde::{Deserialize, Serialize};

use super::refusal::{Complaint, Deed};
use super::renewed::Fetched;
use super::sign::{Signer, SigningClock, date_of};
use super::{Refusal, RefusalKind, http_client};
use crate::Retry;

const TIMEOUT: Duration = Duration::from_secs(10);
/// The most that a role may ask for in another role's name, and the least that any role allows.
const SESSION: Duration = Duration::from_secs(3_600);

/// The names are those of STS's replies, of a container's agent and of a `credential_process`.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Keys {
    pub access_key_id: String,
    pub secret_access_key: String,
    #[serde(alias = "Token")]
    pub session_token: Option<String>,
    pub expiration: Option<Timestamp>,
}

impl From<&AwsCredential> for Keys {
    fn from(AwsCredential { key_id, secret_key, token }: &AwsCredential) -> Self {
        let (access_key_id, secret_access_key) = (key_id.clone(), secret_key.clone());
        Self { access_key_id, secret_access_key, session_token: token.clone(), expiration: None }
    }
}

impl Keys {
    fn with_life(self, now: Timestamp) -> (Self, Duration) {
        let left = |end: Timestamp| end.duration_since(now).try_into().unwrap_or_default();
        let life = self.expiration.map_or(SESSION, left).min(SESSION);
        (self, life)
    }

    pub async fn from_container_agent(url: &str, authorization: Option<&str>) -> Fetched<Self> {
        let client = http_client(url, TIMEOUT);
        let attempt = || async {
            let mut request = http::Request::get(url);
            if let Some(token) = authorization {
                request = request.header(http::header::AUTHORIZATION, token.trim());
            }
            let request = request.body(HttpRequestBody::empty()).map_err(Refusal::lasting)?;
            let unreachable = |error| Refusal::unreachable("the container's agent", &error);
            let (head, body) = client.execute(request).await.map_err(unreachable)?.into_parts();
            if !head.status.is_success() {
                return Err(Refusal::passing(format!("the container's agent answers {}", head.status)));
            }
            let keys: Self = serde_json::from_slice(&body.bytes().await.map_err(unreachable)?)
                .map_err(|_| Refusal::lasting("the container's agent gave no credentials"))?;
            Ok(keys.with_life(date_of(&head).unwrap_or_else(Timestamp::now)))
        };
        Retry::BRIEFLY.run(attempt, |it: &Refusal| it.kind.may_pass().into()).await
    }

    pub async fn from_program(profile: &str, command: &str) -> Fetched<Self> {
        let failed =
            |how: &str| Refusal::passing(format!("the credential_process of profile `{profile}` {how}"));
        let mut shell = tokio::process::Command::new("sh");
        let running = shell.args(["-c", command]).stdin(Stdio::null()).kill_on_drop(true).output();
        let ended = tokio::time::timeout(3 * TIMEOUT, running).await.map_err(|_| failed("hangs"))?;
        let output = ended.map_err(|error| failed(&format!("cannot start: {error}")))?;
        if !output.status.success() {
            return Err(failed(&format!("ended with {}", output.status)));
        }
        // What it printed may hold secrets, so none of that is passed on.
        serde_json::from_slice(&output.stdout)
            .map(|keys: Self| keys.with_life(Timestamp::now()))
            .map_err(|_| failed("printed no credentials"))
    }
}

#[derive(Deserialize)]
struct Reply {
    #[serde(rename = "AssumeRoleResult", alias = "AssumeRoleWithWebIdentityResult")]
    result: Session,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Session {
    credentials: Keys,
}

pub(super) struct Sts {
    pub url: String,
    pub region: String,
}

/// How the caller shows that it may take a role.
pub(super) enum Proof {
    Keys { who: String, keys: Keys, external_id: Option<String> },
    WebIdentity { token: String, session_name: Option<String> },
}

impl Sts {
    pub async fn assume(&self, role: &str, proof: Proof) -> Fetched<Keys> {
        let (action, who, extra) = match &proof {
            Proof::Keys { who, external_id, .. } => {
                ("sts:AssumeRole", &**who, external_id.as_deref().map(|id| ("ExternalId", id)))
            }
            Proof::WebIdentity { token, .. } => (
                "sts:AssumeRoleWithWebIdentity",
                "the web identity",
                Some(("WebIdentityToken", token.trim())),
            ),
        };
        let session_name = match &proof {
            Proof::WebIdentity { session_name: Some(name), .. } => name,
            _ => "spoor",
        };
        let form = form_urlencoded::Serializer::new(String::new())
            .extend_pairs([("Action", &action["sts:".len()..]), ("Version", "2011-06-15"), ("RoleArn", role)])
            .append_pair("RoleSessionName", session_name)
            .append_pair("DurationSeconds", &SESSION.as_secs().to_string())
            .extend_pairs(extra)
            .finish();
        let (client, deed) = (http_client(&self.url, TIMEOUT), Deed { who, action, resource: role.into() });
        let clock = SigningClock::default();
        let attempt = || async {
            let signed_at = clock.now();
            let mut request = http::Request::post(&self.url)
                .header("content-type", "application/x-www-form-urlencoded")
                .body(HttpRequestBody::from(form.clone()))
                .map_err(Refusal::lasting)?;
            if let Proof::Keys { keys, .. } = &proof {
                Signer::default().sign(&mut request, keys, ("sts", &self.region), signed_at).await?;
            }
            let unreachable = |error| Refusal::unreachable(&self.url, &error);
            let (head, body) = client.execute(request).await.map_err(unreachable)?.into_parts();
            if !head.status.is_success() {
                let refusal = Complaint::read(head.status, body).await.refusal(&deed);
                let may_pass = clock.learn_from_refusal(&head, signed_at);
                return Err(if may_pass { Refusal::passing(refusal) } else { refusal });
            }
            let reply: Reply = quick_xml::de::from_reader(&*body.bytes().await.map_err(unreachable)?)
                .map_err(|_| Refusal::lasting(format!("{} does not answer as STS does", self.url)))?;
            Ok(reply.result.credentials.with_life(date_of(&head).unwrap_or(signed_at)))
        };
        Retry::BRIEFLY.run(attempt, |it| it.kind.may_pass().into()).await.map_err(|it| {
            // The bucket's pace is not to blame for STS's quota.
            let kind = if it.kind.may_pass() { RefusalKind::Passing } else { it.kind };
            Refusal::new(kind, format!("cannot assume {role}: {it}"))
        })
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn a_role_is_taken_and_its_life_counted_by_the_clock_of_sts() {
        const SESSION: &str = "<R><AssumeRoleResult><Credentials><AccessKeyId>new</AccessKeyId>\
            <SecretAccessKey>s</SecretAccessKey><Expiration>2020-03-01T10:30:00Z</Expiration>\
            </Credentials></AssumeRoleResult></R>";
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let sts = Sts { url: format!("http://{}", listener.local_addr().unwrap()), region: "r".into() };
        tokio::spawn(async move {
            while let Ok((mut stream, _)) = listener.accept().await {
                let mut request = String::new();
                while !request.ends_with("DurationSeconds=3600") {
                    request.push(stream.read_u8().await.unwrap().into());
                }
                let (status, body) =
                    if request.contains("x-amz-date: 20200301T10") { (200, SESSION) } else { (403, "") };
                let head = "Date: Sun, 01 Mar 2020 10:00:00 GMT\r\nConnection: close";
                stream
                    .write_all(format!("HTTP/1.1 {status} X\r\n{head}\r\n\r\n{body}").as_bytes())
                    .await
                    .unwrap();
            }
        });
        let keys =
            Keys::from(&AwsCredential { key_id: "id".into(), secret_key: "secret".into(), token: None });
        let proof = Proof::Keys { who: "a".into(), keys, external_id: None };
        let (keys, life) = sts.assume("role", proof).await.unwrap();
        assert_eq!((&*keys.access_key_id, life), ("new", Duration::from_secs(1_800)));
    }
}
