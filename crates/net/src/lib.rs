//! Calls between nodes: one request, and a stream of replies.

mod authority;
mod call;
mod dial;
mod listen;
pub mod memory;
mod wire;

pub use authority::{Authority, TlsError, client_facing_tls};
pub use call::{
    Frames, NetError, NodeAddress, Service, Services, Transport, call, call_stream, decode, encode, serve,
    serve_stream,
};
pub use dial::Dialer;
pub use listen::{ClientConnection, Connection, Port};
