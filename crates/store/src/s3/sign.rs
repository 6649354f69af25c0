//! AWS's signature version 4.
//!
//! The library's derives the day's key and parses the URL anew for each request, and cannot keep either.

use std::sync::{Arc, LazyLock};

use aws_lc_rs::{digest, hmac};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use http::header::{AUTHORIZATION, CONTENT_LENGTH, DATE, HOST, USER_AGENT};
use http::{HeaderName, HeaderValue};
use http_body_util::BodyExt;
use jiff::{SignedDuration, Timestamp};
use object_store::client::HttpRequest;
use parking_lot::Mutex;

use super::Refusal;
use super::head::RequestHead;
use super::marks::{RESERVED, respell};
use super::sts::Keys;

/// AWS refuses signatures that are five minutes off, and S3 those that are fifteen.
const SKEW_TOLERATED: SignedDuration = SignedDuration::from_mins(4);
const EMPTY_SHA256: &str = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";
/// A session token alone is over a kilobyte.
const USUAL_FORM_BYTES: usize = 2 << 10;

static OF_NOTHING: LazyLock<digest::Digest> = LazyLock::new(|| digest::digest(&digest::SHA256, &[]));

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

/// For one set of keys.
#[derive(Default)]
pub(super) struct Signer(Mutex<Option<Arc<Stamp>>>);

/// What the signatures of one second share.
struct Stamp {
    second: i64,
    service: String,
    region: String,
    time: HeaderValue,
    token: Option<HeaderValue>,
    /// Has taken all of the text to sign but the request's hash.
    signature: hmac::Context,
    /// Up to the names of the headers.
    authorization: HeaderValue,
}

impl Signer {
    /// The path must be spelt as S3 wants it. The host is the `Host` header's, or else the URL's.
    pub async fn sign(
        &self,
        request: &mut HttpRequest,
        keys: &Keys,
        (service, region): (&str, &str),
        now: Timestamp,
    ) -> Result<(), Refusal> {
        let (stamp, is_upload) =
            (self.stamp(keys, service, region, now)?, request.method() == http::Method::PUT);
        let (checksum, payload) = hash_of_body(request).await?;
        if let Some(host) = request.uri().authority().map(|host| value(host.as_str())) {
            request.headers_mut().entry(HOST).or_insert(host?);
        }
        let headers = request.headers_mut();
        headers.insert(const { HeaderName::from_static("x-amz-date") }, stamp.time.clone());
        headers.insert(const { HeaderName::from_static("x-amz-content-sha256") }, payload.clone());
        // A bucket under Object Lock refuses an upload without one.
        if is_upload {
            headers.insert("x-amz-checksum-sha256", value(BASE64_STANDARD.encode(checksum))?);
        }
        if let Some(token) = &stamp.token {
            headers.insert(const { HeaderName::from_static("x-amz-security-token") }, token.clone());
        }

        let mut headers = Vec::with_capacity(request.headers().len());
        let signed =
            request.headers().iter().filter(|(name, _)| **name != CONTENT_LENGTH && **name != USER_AGENT);
        headers.extend(signed.map(|(name, value)| (name.as_str(), text(value).trim())));
        headers.sort_unstable();
        let start = [request.method().as_str(), request.uri().path(), &canonical_query(request.uri())];
        let authorization = stamp.authorization(start, &headers, text(&payload));
        request.headers_mut().insert(AUTHORIZATION, authorization.try_into().map_err(Refusal::lasting)?);
        Ok(())
    }

    /// Adds what [`Self::sign`] would to the head of a GET from S3 with no query. `headers` are those that it has
    /// and that are signed.
    pub fn sign_get<'a>(
        &self,
        (head, path): (&mut RequestHead, &str),
        headers: impl Iterator<Item = (&'a str, &'a str)>,
        keys: &Keys,
        region: &str,
        now: Timestamp,
    ) -> Result<(), Refusal> {
        let stamp = self.stamp(keys, "s3", region, now)?;
        let own = [("x-amz-content-sha256", EMPTY_SHA256), ("x-amz-date", text(&stamp.time))];
        let token = stamp.token.as_ref().map(|token| ("x-amz-security-token", text(token).trim()));
        let mut all = Vec::with_capacity(8);
        all.extend(own.into_iter().chain(token));
        all.iter().for_each(|(name, value)| head.add(name, value.as_bytes()));
        headers.for_each(|header| all.push(header));
        all.sort_unstable();
        head.add("authorization", &stamp.authorization(["GET", path, ""], &all, EMPTY_SHA256));
        Ok(())
    }

    fn stamp(&self, keys: &Keys, service: &str, region: &str, now: Timestamp) -> Result<Arc<Stamp>, Refusal> {
        let (mut last, second) = (self.0.lock(), now.as_second());
        if let Some(last) =
            last.as_ref().filter(|it| (it.second, &*it.service, &*it.region) == (second, service, region))
        {
            return Ok(last.clone());
        }
        let time = now.strftime("%Y%m%dT%H%M%SZ").to_string();
        let scope = [&time[.."YYYYMMDD".len()], region, service, "aws4_request"].join("/");
        let key = |bytes: &[u8]| hmac::Key::new(hmac::HMAC_SHA256, bytes);
        let first = key(format!("AWS4{}", keys.secret_access_key).as_bytes());
        let next = |last, part: &str| key(hmac::sign(&last, part.as_bytes()).as_ref());
        let mut signature = hmac::Context::with_key(&scope.split('/').fold(first, next));
        signature.update(format!("AWS4-HMAC-SHA256\n{time}\n{scope}\n").as_bytes());
        let stamp = Stamp {
            second,
            service: service.into(),
            region: region.into(),
            time: value(&time)?,
            token: keys.session_token.as_ref().map(value).transpose()?,
            signature,
            authorization: value(format!(
                "AWS4-HMAC-SHA256 Credential={}/{scope}, SignedHeaders=",
                keys.access_key_id
            ))?,
        };
        Ok(last.insert(Arc::new(stamp)).clone())
    }
}

impl Stamp {
    /// Given a request's method, path and query, its sorted headers and its body's hash.
    fn authorization(&self, start: [&str; 3], headers: &[(&str, &str)], payload: &str) -> Vec<u8> {
        let mut form = String::with_capacity(USUAL_FORM_BYTES);
        start.iter().for_each(|part| form.extend([part, "\n"]));
        headers.iter().for_each(|(name, value)| form.extend([name, ":", value, "\n"]));
        let names = form.len() + "\n".len();
        for (nth, (name, _)) in headers.iter().enumerate() {
            form.extend([if nth == 0 { "\n" } else { ";" }, name]);
        }
        let names = names..form.len();
        form.extend(["\n", payload]);
        let mut signature = self.signature.clone();
        signature.update(&in_hex(digest::digest(&digest::SHA256, form.as_bytes())));
        [self.authorization.as_bytes(), form[names].as_bytes(), b", Signature=", &in_hex(signature.sign())]
            .concat()
    }
}

fn text(value: &HeaderValue) -> &str {
    value.to_str().unwrap_or_default()
}

fn value(text: impl AsRef<[u8]>) -> Result<HeaderValue, Refusal> {
    HeaderValue::from_bytes(text.as_ref()).map_err(Refusal::lasting)
}

fn in_hex(hash: impl AsRef<[u8]>) -> [u8; 2 * digest::SHA256_OUTPUT_LEN] {
    let mut digits = [0; _];
    hex::encode_to_slice(hash, &mut digits).expect("it is of SHA-256");
    digits
}

/// With the header that gives it.
async fn hash_of_body(request: &HttpRequest) -> Result<(digest::Digest, HeaderValue), Refusal> {
    if request.body().content_length() == 0 {
        return Ok((*OF_NOTHING, const { HeaderValue::from_static(EMPTY_SHA256) }));
    }
    let (mut body, mut hash) = (request.body().clone(), digest::Context::new(&digest::SHA256));
    while let Some(Ok(frame)) = body.frame().await {
        frame.data_ref().inspect(|data| hash.update(data));
    }
    let hash = hash.finish();
    Ok((hash, value(in_hex(hash))?))
}

fn canonical_query(uri: &http::Uri) -> String {
    let pairs = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
    let mut pairs = Vec::from_iter(pairs.map(|(name, value)| [name, value].map(|it| respell(&it, RESERVED))));
    pairs.sort_unstable();
    Vec::from_iter(pairs.iter().map(|pair| pair.join("="))).join("&")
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
    async fn a_get_is_signed_alike_with_a_map_of_headers_and_without() {
        let headers = [("x-amz-request-payer", "requester"), ("host", "h"), ("range", "bytes=1-2")];
        for token in [None, Some("to/ken=".to_owned())] {
            let keys = Keys::from(&AwsCredential { key_id: "id".into(), secret_key: "secret".into(), token });
            let (signer, now, path) = (Signer::default(), Timestamp::UNIX_EPOCH, "/b/a%20b");
            let request =
                headers.iter().fold(http::Request::get(path), |it, (name, value)| it.header(*name, *value));
            let mut request = request.body(Vec::new().into()).unwrap();
            signer.sign(&mut request, &keys, ("s3", "eu-west-1"), now).await.unwrap();
            let mut head = RequestHead::new(&http::Method::GET, path);
            headers.iter().for_each(|(name, value)| head.add(name, value.as_bytes()));
            signer.sign_get((&mut head, path), headers.into_iter(), &keys, "eu-west-1", now).unwrap();
            let [ours, expected] = [head.finish(), super::super::head::head_of(&request)].map(|head| {
                std::collections::BTreeSet::from_iter(
                    str::from_utf8(&head).unwrap().lines().map(String::from),
                )
            });
            assert_eq!(ours, expected);
        }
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
