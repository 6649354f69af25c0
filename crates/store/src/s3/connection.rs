//! One HTTP/1.1 connection, worked by the task whose request it carries.
//!
//! A general client gives each connection a task and buffers of its own, and passes a reply on in pieces that
//! must be joined again. Here a body is gathered once, in the buffer that the caller gets.
//! journal/store-cpu.md has what that saves.

use std::future::poll_fn;
use std::io;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes, BytesMut};
use futures::FutureExt;
use http_body_util::BodyExt;
use object_store::client::HttpRequestBody;
use tokio::runtime;

use super::head::{ReplyHead, malformed};
use super::silence::Progress;
use super::socket::{READ_BYTES_MAX, Socket, closed_early};

const HEAD_BYTES_MAX: usize = 400 << 10;
/// A longer body comes in parts of about this size, so a length that a server only claims takes no more memory.
const PART_BYTES: usize = 4 << 20;
const WRITE_BYTES: usize = 64 << 10;

pub(super) struct Connection {
    socket: Socket,
    phase: Phase,
    is_last_request: bool,
}

/// What comes next. Numbers are the bytes left.
#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Idle,
    Head { may_have_body: bool },
    Sized(u64),
    ChunkSize,
    Chunk(u64),
    ChunkEnd,
    Trailers,
    UntilClosed,
}

impl Connection {
    pub fn new(socket: Socket) -> Box<Self> {
        Box::new(Self { socket, phase: Phase::Idle, is_last_request: false })
    }

    pub fn progress(&self) -> &Progress {
        &self.socket.progress
    }

    pub fn is_idle(&self) -> bool {
        self.phase == Phase::Idle
    }

    pub fn is_last_request(&self) -> bool {
        self.is_last_request
    }

    /// Of the body, if its length is known.
    pub fn bytes_left(&self) -> Option<u64> {
        match self.phase {
            Phase::Idle => Some(0),
            Phase::Sized(left) => Some(left),
            _ => None,
        }
    }

    pub fn runtime(&self) -> runtime::Id {
        self.socket.runtime
    }

    /// None unless it can take a request. A reply on it then wakes the current runtime, however busy another is.
    pub fn made_ready(mut self: Box<Self>) -> Option<Box<Self>> {
        self.can_take_request().then_some(())?;
        if self.runtime() != runtime::Handle::current().id() {
            self.socket = self.socket.move_here().ok()?;
        }
        Some(self)
    }

    /// Not if the server has closed it or said anything unasked, which would pass for the next reply.
    pub fn can_take_request(&mut self) -> bool {
        while self.is_idle() && !self.is_last_request && self.socket.received.is_empty() {
            let receive = poll_fn(|context| self.socket.poll_receive(context));
            match tokio::task::unconstrained(receive).now_or_never() {
                None => return true,
                Some(Ok(true)) => {}
                Some(_) => self.is_last_request = true,
            }
        }
        false
    }

    pub async fn send(&mut self, head: &[u8], body: &HttpRequestBody) -> io::Result<ReplyHead> {
        // Until all of it is sent, as the next request would be taken for the rest.
        self.is_last_request = true;
        self.phase = Phase::Head { may_have_body: !head.starts_with(b"HEAD ") };
        self.socket.queue(head)?;
        let mut body = body.clone();
        while let Some(frame) = body.frame().await {
            for part in frame.map_err(io::Error::other)?.into_data().unwrap_or_default().chunks(WRITE_BYTES) {
                if self.socket.queue(part)? >= WRITE_BYTES
                    && let Some(refusal) = poll_fn(|context| self.poll_flush(context)).await?
                {
                    return Ok(refusal);
                }
            }
        }
        if let Some(refusal) = poll_fn(|context| self.poll_flush(context)).await? {
            return Ok(refusal);
        }
        self.is_last_request = false;
        poll_fn(|context| self.poll_head(context)).await
    }

    /// A server may refuse an upload by its head, and read no more of it.
    fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Option<ReplyHead>>> {
        let flushed = self.socket.poll_flush(context).map_ok(|()| None);
        if matches!(flushed, Poll::Ready(Ok(_))) {
            return flushed;
        }
        // After a failed write this ends too, with the refusal or with the connection.
        let head = ready!(self.poll_head(context))?;
        Poll::Ready(match head.status.is_success() {
            true => Err(io::Error::other("it acknowledged a request that it had not read")),
            false => Ok(Some(head)),
        })
    }

    /// Reads the rest of a reply that nobody wants, unless that is over so many bytes.
    pub async fn skip_reply(&mut self, mut bytes: u64) -> Option<()> {
        if matches!(self.phase, Phase::Head { .. }) {
            poll_fn(|context| self.poll_head(context)).await.ok()?;
        }
        while !self.is_idle() {
            bytes.checked_sub(self.bytes_left().unwrap_or(0))?;
            let part = poll_fn(|context| self.poll_body(context)).await.ok()?;
            bytes = bytes.checked_sub(part.map_or(0, |part| part.len() as u64))?;
        }
        Some(())
    }

    fn poll_head(&mut self, context: &mut Context<'_>) -> Poll<io::Result<ReplyHead>> {
        let head = loop {
            match ReplyHead::take(&mut self.socket.received)? {
                Some(head) if head.status.is_informational() => {}
                Some(head) => break head,
                None => ready!(self.poll_more(context))?,
            }
        };
        let has_body =
            self.phase == Phase::Head { may_have_body: true } && !matches!(head.status.as_u16(), 204 | 304);
        self.phase = if has_body { start_of_body(&head)? } else { Phase::Idle };
        self.is_last_request |= !head.is_http_11
            || self.phase == Phase::UntilClosed
            || head.items("connection").any(|it| it.eq_ignore_ascii_case(b"close"));
        Poll::Ready(Ok(head))
    }

    /// The next part of the body, if there is one.
    pub fn poll_body(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Option<Bytes>>> {
        loop {
            let received = &mut self.socket.received;
            let held = received.len() as u64;
            let (bytes, next) = match self.phase {
                Phase::Idle => return Poll::Ready(Ok(None)),
                Phase::Sized(left) if held >= left => (left, Phase::Idle),
                Phase::Sized(left) if received.len() >= PART_BYTES => (held, Phase::Sized(left - held)),
                Phase::Chunk(left) if held >= left => (left, Phase::ChunkEnd),
                Phase::Chunk(left) if held > 0 => (held, Phase::Chunk(left - held)),
                Phase::UntilClosed if held > 0 => (held, Phase::UntilClosed),
                phase => {
                    match take_framing(received, phase)? {
                        Some(next) => self.phase = next,
                        None => ready!(self.poll_more(context))?,
                    }
                    continue;
                }
            };
            self.phase = next;
            // An idle connection must not keep a share of its last body's buffer.
            let part =
                if bytes == held { std::mem::take(received) } else { received.split_to(bytes as usize) };
            return Poll::Ready(Ok(Some(part.freeze())));
        }
    }

    fn poll_more(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let received = &mut self.socket.received;
        if let Phase::Sized(left) = self.phase {
            grow_to(received, left.min((PART_BYTES + READ_BYTES_MAX) as u64) as usize);
        } else if received.len() > HEAD_BYTES_MAX {
            return Poll::Ready(Err(malformed("its head has no end")));
        }
        if !ready!(self.socket.poll_receive(context))? {
            if self.phase != Phase::UntilClosed {
                return Poll::Ready(Err(closed_early()));
            }
            self.phase = Phase::Idle;
        }
        Poll::Ready(Ok(()))
    }
}

/// Unlike `reserve`, it takes no more than is asked for.
fn grow_to(buffer: &mut BytesMut, capacity: usize) {
    if buffer.capacity() < capacity {
        let old = std::mem::replace(buffer, BytesMut::with_capacity(capacity));
        buffer.extend_from_slice(&old);
    }
}

fn start_of_body(head: &ReplyHead) -> io::Result<Phase> {
    if let Some(coding) = head.items("transfer-encoding").last() {
        return Ok(if coding.eq_ignore_ascii_case(b"chunked") {
            Phase::ChunkSize
        } else {
            Phase::UntilClosed
        });
    }
    let mut lengths = head.items("content-length").map(|digits| number(digits, 10));
    let Some(length) = lengths.next() else { return Ok(Phase::UntilClosed) };
    match length.filter(|_| lengths.all(|other| other == length)) {
        Some(0) => Ok(Phase::Idle),
        Some(length) => Ok(Phase::Sized(length)),
        None => Err(malformed("its length is unclear")),
    }
}

fn number(digits: &[u8], radix: u32) -> Option<u64> {
    u64::from_str_radix(str::from_utf8(digits).ok()?, radix).ok()
}

/// Passes over a line between chunks, if one is due and has arrived. Gives what follows it.
fn take_framing(received: &mut BytesMut, phase: Phase) -> io::Result<Option<Phase>> {
    if !matches!(phase, Phase::ChunkSize | Phase::ChunkEnd | Phase::Trailers) {
        return Ok(None);
    }
    let Some(length) = received.windows(2).position(|pair| pair == b"\r\n") else { return Ok(None) };
    let before_extensions = received[..length].split(|&byte| byte == b';').next().unwrap_or_default();
    let next = match (phase, length, number(before_extensions.trim_ascii_end(), 16)) {
        (Phase::ChunkSize, _, Some(0)) | (Phase::Trailers, 1.., _) => Phase::Trailers,
        (Phase::ChunkSize, _, Some(size)) => Phase::Chunk(size),
        (Phase::ChunkEnd, 0, _) => Phase::ChunkSize,
        (Phase::Trailers, 0, _) => Phase::Idle,
        _ => return Err(malformed("a chunk's length is wrong")),
    };
    received.advance(length + 2);
    Ok(Some(next))
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::super::head::head_of;
    use super::*;

    /// The status and the body, and whether the connection could be used again. The server reads only the request's
    /// head, and replies `pipe` bytes at a time.
    async fn ask(
        method: &str,
        upload: usize,
        reply: &str,
        pipe: usize,
        closes: bool,
    ) -> io::Result<(u16, String, bool)> {
        let ((ours, mut theirs), reply) = (tokio::io::duplex(pipe), reply.to_owned());
        let _server = tokio::spawn(async move {
            let mut head = Vec::new();
            while !head.ends_with(b"\r\n\r\n") {
                head.push(theirs.read_u8().await.unwrap());
            }
            _ = theirs.write_all(reply.as_bytes()).await;
            (!closes).then_some(theirs)
        });
        let (mut connection, mut body) = (Connection::new(Socket::plain(ours)), Vec::new());
        let request = http::Request::builder().method(method).uri("/a").body(vec![0; upload].into());
        let request = request.unwrap();
        let status = connection.send(&head_of(&request), request.body()).await?.status.as_u16();
        while let Some(part) = poll_fn(|context| connection.poll_body(context)).await? {
            body.extend_from_slice(&part);
        }
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        Ok((status, String::from_utf8(body).unwrap(), connection.can_take_request()))
    }

    const SIZED: &str = "HTTP/1.1 200 OK\r\nEmpty:\r\nContent-Length: 5\r\n\r\nhello";
    const CHUNKED: &str =
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: Chunked\r\n\r\n2;a=b\r\nhe\r\n03\r\nllo\r\n0\r\nA: b\r\n\r\n";

    #[tokio::test(start_paused = true)]
    async fn every_framing_is_read_however_it_arrives_and_only_a_clean_connection_is_kept() {
        for (method, reply, closes, status, body, is_kept) in [
            ("GET", SIZED, false, 200, "hello", true),
            ("GET", SIZED, true, 200, "hello", false),
            ("GET", CHUNKED, false, 200, "hello", true),
            ("GET", &format!("HTTP/1.1 100 Continue\r\n\r\n{SIZED}"), false, 200, "hello", true),
            ("GET", &SIZED.repeat(2), false, 200, "hello", false),
            ("GET", &SIZED.replace("1.1", "1.0"), false, 200, "hello", false),
            ("GET", &SIZED.replace("Empty:", "Connection: x, Close"), false, 200, "hello", false),
            ("GET", "HTTP/1.1 200 OK\r\n\r\nhello", true, 200, "hello", false),
            ("GET", "HTTP/1.1 304 Same\r\nContent-Length: 5\r\n\r\n", false, 304, "", true),
            ("HEAD", "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\n", false, 200, "", true),
            ("DELETE", "HTTP/1.1 204 Done\r\n\r\n", false, 204, "", true),
        ] {
            for pipe in 1..=reply.len() {
                assert_eq!(
                    ask(method, 0, reply, pipe, closes).await.unwrap(),
                    (status, body.into(), is_kept),
                    "{reply} {pipe}"
                );
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_of_several_parts_arrives_whole() {
        let body = "0123456".repeat(PART_BYTES / 3);
        let reply = format!("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        assert!(ask("GET", 0, &reply, 100_000, false).await.unwrap() == (200, body, true));
    }

    #[tokio::test(start_paused = true)]
    async fn a_reply_that_is_cut_short_or_malformed_is_an_error() {
        for cut in [SIZED, CHUNKED].iter().flat_map(|reply| (0..reply.len()).map(|end| &reply[..end])) {
            assert!(ask("GET", 0, cut, 100, true).await.is_err(), "{cut}");
        }
        for reply in [
            "SSH-2.0\r\n".into(),
            SIZED.replace("Empty:", "Content-Length: 4"),
            SIZED.replace('5', "-5"),
            SIZED.replace("Empty:", &format!("Long: {}", "a".repeat(2 * HEAD_BYTES_MAX))),
            CHUNKED.replace("03", "02"),
            CHUNKED.replace("03", ""),
            CHUNKED.replace("03", "10000000000000003"),
        ] {
            assert_eq!(
                ask("GET", 0, &reply, 50_000, false).await.unwrap_err().kind(),
                io::ErrorKind::InvalidData
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_can_be_refused_before_it_is_read_but_not_acknowledged() {
        for closes in [false, true] {
            let refused = ask("PUT", 1 << 20, &SIZED.replace("200", "403"), 1_000, closes).await;
            assert_eq!(refused.unwrap(), (403, "hello".into(), false));
            assert!(ask("PUT", 1 << 20, SIZED, 1_000, closes).await.is_err());
        }
    }
}
