//! A call as an HTTP/2 stream: the path names the service, and the response is a run of frames.
//!
//! A frame is a big-endian `u32` length, a tag byte and the payload. The end has a frame of its own,
//! so a stream that was cut short never looks finished.

use std::convert::Infallible;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use http_body_util::BodyExt;
use hyper::body::{Frame, Incoming};
use tokio_util::codec::LengthDelimitedCodec;
use tokio_util::io::StreamReader;

use crate::{Frames, NetError};

pub(crate) const MESSAGE_BYTES_MAX: usize = 1 << 30;
/// How far one call may run ahead of its reader.
pub(crate) const CALL_WINDOW_BYTES: u32 = 512 << 10;
/// The protocol's largest, so that unread calls never hold up others on the same connection.
pub(crate) const CONNECTION_WINDOW_BYTES: u32 = i32::MAX as u32;
pub(crate) const HTTP_FRAME_BYTES: u32 = 256 << 10;
/// A connection whose peer answers no ping for this long is closed, and the next call dials afresh.
pub(crate) const SILENCE_MAX: Duration = Duration::from_secs(10);
pub(crate) const PING_INTERVAL: Duration = Duration::from_secs(3);

const REPLY: u8 = 0;
const FAILURE: u8 = 1;
const END: u8 = 2;

pub(crate) fn encode(replies: Frames) -> impl Stream<Item = Result<Frame<Bytes>, Infallible>> {
    let frames = replies.map(|reply| match reply {
        Ok(payload) => frame(REPLY, &payload),
        Err(error) => frame(FAILURE, error.0.as_bytes()),
    });
    frames.chain(stream::iter([frame(END, &[])])).map(|bytes| Ok(Frame::data(bytes)))
}

fn frame(tag: u8, payload: &[u8]) -> Bytes {
    let mut frame = Vec::with_capacity(payload.len() + 5);
    frame.put_u32(payload.len() as u32 + 1);
    frame.put_u8(tag);
    frame.put_slice(payload);
    frame.into()
}

pub(crate) fn decode(body: Incoming) -> Frames {
    let bytes = StreamReader::new(body.into_data_stream().map_err(std::io::Error::other));
    let frames = LengthDelimitedCodec::builder().max_frame_length(MESSAGE_BYTES_MAX).new_read(bytes);
    stream::try_unfold(frames, |mut frames| async move {
        let frame = frames.try_next().await.map_err(|error| NetError(error.to_string()))?;
        let mut frame = frame.unwrap_or_default().freeze();
        match frame.try_get_u8() {
            Ok(REPLY) => Ok(Some((frame, frames))),
            Ok(FAILURE) => Err(NetError(String::from_utf8_lossy(&frame).into_owned())),
            Ok(END) => Ok(None),
            _ => Err(NetError("the reply was cut short".to_owned())),
        }
    })
    .boxed()
}
