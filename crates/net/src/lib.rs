//! Calls between nodes: one request, and a stream of replies.

mod call;
pub mod memory;

pub use call::{
    Frames, NetError, NodeAddress, Service, Services, Transport, call, call_stream, serve, serve_stream,
};
