//! The head of an HTTP/1.1 message, as it is on the wire.

use std::io::{self, Write};
use std::mem::MaybeUninit;
use std::ops::Range;

use bytes::{Bytes, BytesMut};
use http::header::CONTENT_LENGTH;
use http::{HeaderName, HeaderValue, Method, StatusCode};
use httparse::{ParserConfig, Status};
use object_store::client::HttpRequest;

/// An object's metadata can bring any number more, and only their bytes are limited.
const USUAL_HEADERS: usize = 128;
/// A session token alone is over a kilobyte.
const USUAL_REQUEST_BYTES: usize = 2 << 10;

pub(super) fn malformed(what: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the reply is not HTTP: {what}"))
}

/// Without the empty line that ends it.
pub(super) struct RequestHead(Vec<u8>);

impl RequestHead {
    pub fn new(method: &Method, target: &str) -> Self {
        let mut head = Self(Vec::with_capacity(USUAL_REQUEST_BYTES));
        head.append([method.as_str(), " ", target, " HTTP/1.1\r\n"].map(str::as_bytes));
        head
    }

    /// The value must be one that a header may have.
    pub fn add(&mut self, name: &str, value: &[u8]) {
        self.append([name.as_bytes(), b": ", value, b"\r\n"]);
    }

    fn append(&mut self, parts: [&[u8]; 4]) {
        parts.iter().for_each(|part| self.0.extend_from_slice(part));
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.0.extend_from_slice(b"\r\n");
        self.0
    }
}

pub(super) fn head_of(request: &HttpRequest) -> Vec<u8> {
    let target = request.uri().path_and_query().map_or("/", |it| it.as_str());
    let mut head = RequestHead::new(request.method(), target);
    for (name, value) in request.headers().iter().filter(|(name, _)| **name != CONTENT_LENGTH) {
        head.add(name.as_str(), value.as_ref());
    }
    let length = request.body().content_length();
    if length > 0
        || request.headers().contains_key(CONTENT_LENGTH)
        || matches!(*request.method(), Method::PUT | Method::POST)
    {
        _ = write!(head.0, "content-length: {length}\r\n");
    }
    head.finish()
}

/// A read of a range wants four of a dozen headers, so no map is made of them unless it is asked for.
pub(super) struct ReplyHead {
    pub status: StatusCode,
    pub is_http_11: bool,
    /// It shares the body's buffer.
    text: Bytes,
    /// The places of each name and value.
    headers: Vec<[Range<usize>; 2]>,
}

impl ReplyHead {
    /// None if it has not all arrived.
    pub fn take(received: &mut BytesMut) -> io::Result<Option<Self>> {
        if received.is_empty() {
            return Ok(None);
        }
        let (mut room, mut parsed) =
            ([MaybeUninit::uninit(); USUAL_HEADERS], httparse::Response::new(&mut []));
        let (parser, mut more_room) = (ParserConfig::default(), Vec::new());
        let mut outcome = parser.parse_response_with_uninit_headers(&mut parsed, received, &mut room);
        if outcome == Err(httparse::Error::TooManyHeaders) {
            more_room.resize(received.iter().filter(|&&byte| byte == b'\n').count(), MaybeUninit::uninit());
            outcome = parser.parse_response_with_uninit_headers(&mut parsed, received, &mut more_room);
        }
        let Status::Complete(length) = outcome.map_err(malformed)? else { return Ok(None) };
        let place = |part: &[u8]| {
            let start = part.as_ptr().addr() - received.as_ptr().addr();
            start..start + part.len()
        };
        Ok(Some(Self {
            status: StatusCode::from_u16(parsed.code.unwrap_or_default()).map_err(malformed)?,
            is_http_11: parsed.version == Some(1),
            headers: parsed.headers.iter().map(|it| [place(it.name.as_bytes()), place(it.value)]).collect(),
            text: received.split_to(length).freeze(),
        }))
    }

    pub fn values(&self, name: &str) -> impl Iterator<Item = &[u8]> {
        let named = self.headers.iter().filter(move |[it, _]| {
            it.len() == name.len() && self.text[it.clone()].eq_ignore_ascii_case(name.as_bytes())
        });
        named.map(|[_, value]| &self.text[value.clone()])
    }

    /// The first value, if it is printable ASCII.
    pub fn text_of(&self, name: &str) -> Option<&str> {
        str::from_utf8(self.values(name).next()?).ok().filter(|value| value.is_ascii())
    }

    /// Of a header that is a list.
    pub fn items(&self, name: &str) -> impl Iterator<Item = &[u8]> {
        self.values(name).flat_map(|it| it.split(|&byte| byte == b',')).map(<[u8]>::trim_ascii)
    }

    pub fn with_body<B>(self, body: B) -> io::Result<http::Response<B>> {
        let (mut reply, text) = (http::Response::new(body), Bytes::copy_from_slice(&self.text));
        *reply.status_mut() = self.status;
        reply.headers_mut().try_reserve(self.headers.len()).map_err(malformed)?;
        for [name, value] in self.headers {
            let (name, value) =
                (HeaderName::from_bytes(&text[name]), HeaderValue::from_maybe_shared(text.slice(value)));
            reply
                .headers_mut()
                .try_append(name.map_err(malformed)?, value.map_err(malformed)?)
                .map_err(malformed)?;
        }
        Ok(reply)
    }
}
