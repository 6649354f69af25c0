//! What the gateway needs to know of a request before the S3 layer parses it.

use anyhow::Context;
use bytes::{Buf, Bytes};
use hyper::Method;
use hyper::http::request::Parts;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Get,
    Head,
    List,
    /// Copies and each step of a multipart upload too.
    Put,
    Delete,
}

impl Kind {
    pub const ALL: [Kind; 5] = [Kind::Get, Kind::Head, Kind::List, Kind::Put, Kind::Delete];

    pub fn writes(self) -> bool {
        matches!(self, Kind::Put | Kind::Delete)
    }
}

pub struct Target {
    pub kind: Kind,
    /// `bucket/key`, or `bucket/prefix` for a listing.
    pub name: String,
    /// False for requests on a bucket, which no one shard owns.
    pub is_object: bool,
    pub is_conditional_put: bool,
}

impl Target {
    pub fn of(request: &Parts) -> Target {
        let path = decode(request.uri.path().trim_start_matches('/'));
        // A path of Azure's emulator has the account before the container.
        let is_container = request.uri.query().is_some_and(|query| query.starts_with("restype=container"));
        let is_object = !is_container && path.split_once('/').is_some_and(|(_, key)| !key.is_empty());
        let kind = match request.method {
            Method::GET if is_object => Kind::Get,
            Method::GET => Kind::List,
            Method::HEAD => Kind::Head,
            Method::DELETE => Kind::Delete,
            Method::POST if !is_object => Kind::Delete,
            _ => Kind::Put,
        };
        let name = if is_object {
            path
        } else {
            let prefix =
                request.uri.query().unwrap_or("").split('&').find_map(|pair| pair.strip_prefix("prefix="));
            format!("{}/{}", path.trim_end_matches('/'), decode(prefix.unwrap_or("")))
        };
        let is_conditional_put = kind == Kind::Put
            && ["if-match", "if-none-match"].iter().any(|name| request.headers.contains_key(*name));
        Target { kind, name, is_object, is_conditional_put }
    }

    pub fn bucket(&self) -> &str {
        self.name.split_once('/').map_or(&self.name, |(bucket, _)| bucket)
    }

    /// The bucket and the first folder, if there is one: what counters are kept by.
    pub fn area(&self) -> &str {
        let end = self.name.match_indices('/').take(2).last().map_or(0, |(at, _)| at);
        &self.name[..end]
    }

    /// The folder and the first two characters of the name: what rates are limited by. It stands for a
    /// bucket that S3 has had time to partition.
    pub fn partition(&self) -> &str {
        let name_start = self.name.rfind('/').map_or(0, |at| at + 1);
        &self.name[..self.name.ceil_char_boundary(name_start + 2)]
    }
}

/// The key of a `bucket/key` name.
pub fn key_of(name: &str) -> &str {
    name.split_once('/').map_or(name, |(_, key)| key)
}

pub fn decode(text: &str) -> String {
    percent_encoding::percent_decode_str(text).decode_utf8_lossy().into_owned()
}

/// Takes the signature off a request, and its `aws-chunked` framing off the body. The S3 layer would
/// do that only for credentials it knows, and this store accepts any.
pub fn unsign(request: &mut Parts, mut body: Bytes) -> anyhow::Result<Bytes> {
    request.headers.remove("authorization");
    let payload = request.headers.remove("x-amz-content-sha256");
    if !payload.is_some_and(|payload| payload.as_bytes().starts_with(b"STREAMING-")) {
        return Ok(body);
    }
    let mut plain = Vec::with_capacity(body.len());
    loop {
        let line_end = body.iter().position(|&byte| byte == b'\n').context("a chunk has no header")?;
        let digits = body.iter().take_while(|byte| byte.is_ascii_hexdigit()).count();
        let length = usize::from_str_radix(str::from_utf8(&body[..digits])?, 16)?;
        if length == 0 {
            request.headers.remove("x-amz-decoded-content-length");
            request.headers.remove("transfer-encoding");
            request.headers.insert("content-length", plain.len().into());
            return Ok(plain.into());
        }
        body.advance(line_end + 1);
        plain.extend_from_slice(body.get(..length).context("a chunk is cut short")?);
        body.advance(body.len().min(length + 2));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunked_uploads_lose_their_framing() {
        let unframed = |body: &'static str| {
            let request =
                hyper::Request::put("/b/k").header("x-amz-content-sha256", "STREAMING-ANY").body(());
            unsign(&mut request.unwrap().into_parts().0, body.into()).ok()
        };
        let whole =
            "3;chunk-signature=ab\r\na\r\n\r\nA\r\n0123456789\r\n0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n";
        assert_eq!(unframed(whole).unwrap(), "a\r\n0123456789");
        assert_eq!(unframed("5\r\nabc"), None);
        assert_eq!(unframed("3\r\nabc\r\n"), None);
    }
}
