//! Bytes to and from a server, under TLS or not.
//!
//! A TLS stream of the usual kind asks the kernel for 4 KB at a time, and has buffers for each connection, which
//! have left the processor's cache by the time a reply comes. Here all that has arrived is read at once into the
//! thread's one buffer, and decrypted there.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use rustls::ClientConfig;
use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::ServerName;
use rustls::unbuffered::{ConnectionState, EncodeError, EncryptError};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::{self, Handle};

use super::silence::{Arrivals, Progress};

pub(super) const READ_BYTES_MAX: usize = 128 << 10;

thread_local! {
    static ARRIVED: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES_MAX]);
}

pub(super) trait Stream: AsyncRead + AsyncWrite + Unpin + Send + Sync + 'static {
    /// Has the current runtime watch it in place of another. It fails unless it is open and has nothing to read.
    fn move_here(self: Box<Self>) -> io::Result<Box<dyn Stream>>;
}

impl Stream for TcpStream {
    fn move_here(self: Box<Self>) -> io::Result<Box<dyn Stream>> {
        let stream = self.into_std()?;
        // The other runtime may have been too busy to notice, and this one has not looked yet.
        match stream.peek(&mut [0]) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(Box::new(Self::from_std(stream)?)),
            _ => Err(closed_early()),
        }
    }
}

#[cfg(test)]
impl Stream for tokio::io::DuplexStream {
    fn move_here(self: Box<Self>) -> io::Result<Box<dyn Stream>> {
        Ok(self)
    }
}

pub(super) struct Socket {
    stream: Box<dyn Stream>,
    /// The one that wakes its reader.
    pub runtime: runtime::Id,
    tls: Option<Tls>,
    /// The start of a TLS record whose end has not arrived.
    partial: Vec<u8>,
    unsent: BytesMut,
    /// In the clear. The caller takes from it.
    pub received: BytesMut,
    pub progress: Progress,
}

struct Tls {
    session: UnbufferedClientConnection,
    is_closed: bool,
}

impl Socket {
    pub fn plain(stream: impl Stream) -> Self {
        let (partial, unsent, received) = Default::default();
        let (stream, runtime) = (Box::new(stream), Handle::current().id());
        Self { stream, runtime, tls: None, partial, unsent, received, progress: Progress::new() }
    }

    pub async fn secure(
        stream: impl Stream,
        config: Arc<ClientConfig>,
        name: ServerName<'static>,
    ) -> io::Result<Self> {
        let session = UnbufferedClientConnection::new(config, name).map_err(io::Error::other)?;
        let mut socket = Self { tls: Some(Tls { session, is_closed: false }), ..Self::plain(stream) };
        socket.queue(&[])?;
        loop {
            poll_fn(|context| socket.poll_flush(context)).await?;
            if socket.tls.as_ref().is_some_and(|tls| !tls.session.is_handshaking()) {
                return Ok(socket);
            }
            if !poll_fn(|context| socket.poll_receive(context)).await? {
                return Err(closed_early());
            }
        }
    }

    pub fn move_here(self) -> io::Result<Self> {
        Ok(Self { stream: self.stream.move_here()?, runtime: Handle::current().id(), ..self })
    }

    /// Gives how many bytes now await [`Self::poll_flush`].
    pub fn queue(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match &mut self.tls {
            Some(tls) => {
                let used = tls.process(&mut self.partial, &mut self.received, bytes, &mut self.unsent)?;
                self.partial.drain(..used);
            }
            None => self.unsent.extend_from_slice(bytes),
        }
        Ok(self.unsent.len())
    }

    pub fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            let written = ready!(Pin::new(&mut self.stream).poll_write(context, &self.unsent))?;
            if written == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            self.progress.note(written);
            self.unsent.advance(written);
        }
        self.unsent = BytesMut::new();
        Poll::Ready(Ok(()))
    }

    /// Adds to `received` what has arrived, which may be nothing yet. False if the server has finished.
    pub fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<bool>> {
        if self.tls.as_ref().is_some_and(|tls| tls.is_closed) {
            return Poll::Ready(Ok(false));
        }
        ARRIVED.with_borrow_mut(|arrived| {
            let mut room = ReadBuf::new(&mut arrived[self.partial.len()..]);
            ready!(Pin::new(&mut self.stream).poll_read(context, &mut room))?;
            let new = room.filled().len();
            self.progress.note(new);
            Arrivals::note(new);
            let arrived = &mut arrived[..self.partial.len() + new];
            let Some(tls) = &mut self.tls else {
                self.received.extend_from_slice(arrived);
                return Poll::Ready(Ok(new > 0));
            };
            // Anyone on the way can end the stream, so only TLS's own farewell means that a reply is whole.
            if new == 0 {
                return Poll::Ready(Err(closed_early()));
            }
            if self.received.capacity() == 0 && !tls.session.is_handshaking() {
                self.received.reserve(arrived.len());
            }
            arrived[..self.partial.len()].copy_from_slice(&self.partial);
            let used = tls.process(arrived, &mut self.received, &[], &mut self.unsent)?;
            self.partial = arrived[used..].to_vec();
            Poll::Ready(Ok(true))
        })
    }
}

pub(super) fn closed_early() -> io::Error {
    io::Error::new(io::ErrorKind::UnexpectedEof, "connection closed before message completed")
}

impl Tls {
    /// Decrypts the whole records in `arrived`, then encrypts `to_send`. Gives how much of `arrived` is done with.
    fn process(
        &mut self,
        arrived: &mut [u8],
        received: &mut BytesMut,
        to_send: &[u8],
        unsent: &mut BytesMut,
    ) -> io::Result<usize> {
        let mut used = 0;
        loop {
            let status = self.session.process_tls_records(&mut arrived[used..]);
            used += status.discard;
            match status.state.map_err(io::Error::other)? {
                ConnectionState::ReadTraffic(mut records) => {
                    while let Some(record) = records.next_record().transpose().map_err(io::Error::other)? {
                        used += record.discard;
                        received.extend_from_slice(record.payload);
                    }
                }
                ConnectionState::EncodeTlsData(mut message) => {
                    append(unsent, |room| match message.encode(room) {
                        Err(EncodeError::InsufficientSize(lack)) => Ok(lack.required_size),
                        written => written.map_err(io::Error::other),
                    })?
                }
                // It is ahead of all later bytes in `unsent`, which is as good as sent.
                ConnectionState::TransmitTlsData(message) => message.done(),
                ConnectionState::PeerClosed => self.is_closed = true,
                ConnectionState::WriteTraffic(_) | ConnectionState::BlockedHandshake
                    if to_send.is_empty() =>
                {
                    return Ok(used);
                }
                ConnectionState::WriteTraffic(mut writer) => {
                    append(unsent, |room| match writer.encrypt(to_send, room) {
                        Err(EncryptError::InsufficientSize(lack)) => Ok(lack.required_size),
                        written => written.map_err(io::Error::other),
                    })?;
                    return Ok(used);
                }
                _ => return Err(closed_early()),
            }
        }
    }
}

/// `write` gives the size of what it has written, or would have with enough room.
fn append(to: &mut BytesMut, mut write: impl FnMut(&mut [u8]) -> io::Result<usize>) -> io::Result<()> {
    let start = to.len();
    loop {
        let end = start + write(&mut to[start..])?;
        let had_room = end <= to.len();
        to.resize(end, 0);
        if had_room {
            return Ok(());
        }
    }
}

#[cfg(test)]
mod tests {
    use rustls::pki_types::PrivateKeyDer;
    use rustls::version::{TLS12, TLS13};
    use rustls::{RootCertStore, ServerConfig, SupportedProtocolVersion};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio_rustls::TlsAcceptor;

    use super::*;

    const BYTES: usize = 300_000;

    /// Whether a server for `store`, behind a pipe that holds so many bytes, gives back what it was sent.
    async fn echo(
        name: &'static str,
        version: &'static SupportedProtocolVersion,
        pipe: usize,
        says_farewell: bool,
    ) -> io::Result<bool> {
        let own = rcgen::generate_simple_self_signed(["store".into()]).unwrap();
        let key = PrivateKeyDer::Pkcs8(own.signing_key.serialize_der().into());
        let config =
            ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
        let config = config.with_protocol_versions(&[version]).unwrap().with_no_client_auth();
        let config = Arc::new(config.with_single_cert(vec![own.cert.der().clone()], key).unwrap());
        let (ours, theirs) = tokio::io::duplex(pipe);
        tokio::spawn(async move {
            let (mut stream, mut bytes) = (TlsAcceptor::from(config).accept(theirs).await?, vec![0; BYTES]);
            stream.write_all(b"hello").await?;
            stream.flush().await?;
            stream.read_exact(&mut bytes).await?;
            // Only TLS 1.3 can.
            _ = stream.get_mut().1.refresh_traffic_keys();
            stream.write_all(&bytes).await?;
            if says_farewell { stream.shutdown().await } else { stream.flush().await }
        });
        let mut roots = RootCertStore::empty();
        roots.add(own.cert.der().clone()).unwrap();
        let config = super::super::client::tls(roots).into();
        let mut socket = Socket::secure(ours, config, name.try_into().unwrap()).await?;
        while socket.received != "hello" {
            poll_fn(|context| socket.poll_receive(context)).await?;
        }
        socket.received.clear();
        let sent = Vec::from_iter((0..BYTES).map(|nth| (nth % 251) as u8));
        socket.queue(&sent)?;
        poll_fn(|context| socket.poll_flush(context)).await?;
        while poll_fn(|context| socket.poll_receive(context)).await? {}
        Ok(socket.received == sent)
    }

    #[tokio::test]
    async fn bytes_pass_however_records_are_cut_but_not_from_a_stranger_or_with_no_farewell() {
        for version in [&TLS12, &TLS13] {
            for pipe in [7, 1_000, 16_400, 1 << 20] {
                assert!(echo("store", version, pipe, true).await.unwrap(), "{version:?} {pipe}");
            }
            assert_eq!(
                echo("store", version, 1 << 20, false).await.unwrap_err().kind(),
                io::ErrorKind::UnexpectedEof
            );
            assert!(
                echo("other", version, 1 << 20, true).await.unwrap_err().to_string().contains("certificate")
            );
        }
    }
}
