//! AWS's signature version 4.
//!
//! The library's derives the day's key and parses the URL anew for each request, and cannot keep either.

use std::fmt::Write;
use std::sync::Arc;

use aws_lc_rs::{digest, hmac};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use http::HeaderValue;
use http::header::{AUTHORIZATION, CONTENT_LENGTH, DATE, HOST, USER_AGENT};
use http_body_util::BodyExt;
use jiff::{SignedDuration, Timestamp};
use object_store::client::HttpRequest;
use parking_lot::Mutex;

use super::Refusal;
use super::marks::{RESERVED, respell};
use super::sts::Keys;

/// AWS refuses signatures that are five minutes off, and S3 those that are fifteen.
const SKEW_TOLERATED: SignedDuration = SignedDuration::from_mins(4);

/// This machine's clock, put right by the server's once that has refused it.
#[derive(Default)]
pub(super) struct SigningClock(Mutex<SignedDuration>);

impl SigningClock {
    pub fn now(&self) -> Timestamp {
        Timestamp::now().saturating_add(*self.0.lock()).expect("a duration has no calendar units")
    }

    /// Whether the time may be why the request was refused. The code is no help, as a HEAD's reply has none.
    pub fn learn_from_refusal(&self, reply: &http::response::Parts, signed_at: Timestamp) -> bool {
        let date = date_of(reply).filter(|date| {
            matches!(reply.status.as_u16(), 400 | 403)
                && date.duration_since(signed_at).abs() > SKEW_TOLERATED
        });
        date.inspect(|date| *self.0.lock() = date.duration_since(Timestamp::now())).is_some()
    }
}

pub(super) fn date_of(reply: &http::response::Parts) -> Option<Timestamp> {
    jiff::fmt::rfc2822::DateTimeParser::new().parse_timestamp(reply.headers.get(DATE)?).ok()
}

/// The last scope that was signed for, and its key.
#[derive(Default)]
pub(super) struct Signer(Mutex<Option<Arc<(String, hmac::Key)>>>);

impl Signer {
    /// The path must be spelt as S3 wants it. The host is the `Host` header's, or else the URL's.
    pub async fn sign(
        &self,
        request: &mut HttpRequest,
        keys: &Keys,
        (service, region): (&str, &str),
        now: Timestamp,
    ) -> Result<(), Refusal> {
        let (mut body, mut payload) = (request.body().clone(), digest::Context::new(&digest::SHA256));
        while let Some(Ok(frame)) = body.frame().await {
            frame.data_ref().inspect(|data| payload.update(data));
        }
        let (is_upload, checksum) = (request.method() == http::Method::PUT, payload.finish());
        let (time, payload) = (now.strftime("%Y%m%dT%H%M%SZ").to_string(), hex::encode(checksum));
        let value = |text: &str| HeaderValue::from_str(text).map_err(Refusal::lasting);
        if let Some(host) = request.uri().authority().map(|host| value(host.as_str())) {
            request.headers_mut().entry(HOST).or_insert(host?);
        }
        let headers = request.headers_mut();
        headers.insert("x-amz-date", value(&time)?);
        headers.insert("x-amz-content-sha256", value(&payload)?);
        // A bucket under Object Lock refuses an upload without one.
        if is_upload {
            headers.insert("x-amz-checksum-sha256", value(&BASE64_STANDARD.encode(checksum))?);
        }
        if let Some(token) = &keys.session_token {
            headers.insert("x-amz-security-token", value(token)?);
        }

        let (canonical, names) = canonical_form(request, &payload);
        let scope = [&time[.."YYYYMMDD".len()], region, service, "aws4_request"].join("/");
        let hash = hex::encode(digest::digest(&digest::SHA256, canonical.as_bytes()));
        let text = ["AWS4-HMAC-SHA256", &time, &scope, &hash].join("\n");
        let signature = hex::encode(hmac::sign(&self.key(keys, &scope).1, text.as_bytes()));
        let id = &keys.access_key_id;
        let parts = [
            "AWS4-HMAC-SHA256 Credential=",
            id,
            "/",
            &scope,
            ", SignedHeaders=",
            &names,
            ", Signature=",
            &signature,
        ];
        request.headers_mut().insert(AUTHORIZATION, value(&parts.concat())?);
        Ok(())
    }

    fn key(&self, keys: &Keys, scope: &str) -> Arc<(String, hmac::Key)> {
        let mut last = self.0.lock();
        last.take_if(|last| last.0 != scope);
        let derive = || {
            let key = |bytes: &[u8]| hmac::Key::new(hmac::HMAC_SHA256, bytes);
            let first = key(format!("AWS4{}", keys.secret_access_key).as_bytes());
            let next = |last, part: &str| key(hmac::sign(&last, part.as_bytes()).as_ref());
            Arc::new((scope.to_owned(), scope.split('/').fold(first, next)))
        };
        last.get_or_insert_with(derive).clone()
    }
}

/// With the names of the headers in it.
fn canonical_form(request: &HttpRequest, payload: &str) -> (String, String) {
    let pairs = form_urlencoded::parse(request.uri().query().unwrap_or_default().as_bytes());
    let mut pairs = Vec::from_iter(pairs.map(|(name, value)| [name, value].map(|it| respell(&it, RESERVED))));
    pairs.sort_unstable();
    let query = Vec::from_iter(pairs.iter().map(|pair| pair.join("="))).join("&");
    let signed =
        request.headers().iter().filter(|(name, _)| **name != CONTENT_LENGTH && **name != USER_AGENT);
    let mut headers =
        Vec::from_iter(signed.map(|(name, value)| (name.as_str(), value.to_str().unwrap_or_default())));
    headers.sort_unstable();

    let mut form = String::with_capacity(2 << 10);
    _ = writeln!(form, "{}\n{}\n{query}", request.method(), request.uri().path());
    headers.iter().for_each(|(name, value)| form.extend([name, ":", value.trim(), "\n"]));
    let names = Vec::from_iter(headers.iter().map(|(name, _)| *name)).join(";");
    form.extend(["\n", &names, "\n", payload]);
    (form, names)
}

#[cfg(test)]
mod tests {
    use object_store::aws::{AwsAuthorizer, AwsCredential};

    use super::*;

    #[tokio::test]
    async fn an_upload_has_the_checksum_that_object_lock_demands() {
        let keys =
            Keys::from(&AwsCredential { key_id: "id".into(), secret_key: "secret".into(), token: None });
        let mut request = http::Request::put("https://host/b/a").body("abc".to_owned().into()).unwrap();
        Signer::default()
            .sign(&mut request, &keys, ("s3", "us-east-1"), Timestamp::UNIX_EPOCH)
            .await
            .unwrap();
        assert_eq!(
            request.headers()["x-amz-checksum-sha256"],
            "ungWv48Bz+pBQUDeXa4iI7ADYaOWF3qctBD/YfIAFa0="
        );
    }

    #[tokio::test]
    async fn signatures_equal_the_librarys() {
        let (signer, token) = (Signer::default(), Some("to/ken=".to_owned()));
        let theirs = AwsCredential { key_id: "id".into(), secret_key: "se/cret".into(), token };
        for (method, url, body, scope) in [
            ("GET", "https://host/b/a%20b%2B/c~.gz", "", ("s3", "eu-west-1")),
            ("GET", "http://host:9000/b?start-after=a+b%2B%2F*&list-type=2&prefix=", "", ("s3", "eu-west-1")),
            ("POST", "https://host/b?delete", "<Delete/>", ("s3", "us-east-1")),
            ("POST", "https://host", "Action=AssumeRole", ("sts", "us-east-1")),
        ] {
            let request = http::Request::builder().method(method).uri(url).header("if-match", "\"1\"");
            let mut ours: HttpRequest = request.body(body.to_owned().into()).unwrap();
            let mut expected = ours.clone();
            AwsAuthorizer::new(&theirs, scope.0, scope.1).try_authorize(&mut expected, None).unwrap();
            let time = expected.headers()["x-amz-date"].to_str().unwrap().parse().unwrap();
            signer.sign(&mut ours, &Keys::from(&theirs), scope, time).await.unwrap();
            assert_eq!(ours.headers()[AUTHORIZATION], expected.headers()[AUTHORIZATION], "{url}");
        }
    }
}
