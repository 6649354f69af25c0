//! A node lends its credentials to its worker processes, over a socket pair that nothing else can reach.

use std::io;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use spoor_model::Access;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;

use super::renewed::Fetched;
use super::{Cloud, Grant, Refusal};
use crate::Provider;

const BUFFER_BYTES: usize = 1 << 10;

/// Lines of JSON, a question and its answer in turn.
pub(super) struct Line(BufReader<UnixStream>);

impl Line {
    pub fn new(stream: UnixStream) -> Self {
        Self(BufReader::with_capacity(BUFFER_BYTES, stream))
    }

    async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.0.write_all((serde_json::to_string(message)? + "\n").as_bytes()).await
    }

    async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let mut line = String::new();
        self.0.read_line(&mut line).await?;
        Ok(serde_json::from_str(&line)?)
    }

    pub async fn ask(&mut self, provider: Provider, access: &Access, was_refused: bool) -> Fetched<Grant> {
        let gone = |_| Refusal::passing("the worker's node has gone");
        self.send(&(provider, access, was_refused)).await.map_err(gone)?;
        self.receive().await.map_err(gone)?
    }
}

impl Cloud {
    /// Answers one worker, which has the other end in [`Cloud::of_a_worker`], until it ends.
    pub async fn lend(self: Arc<Self>, stream: UnixStream) -> io::Result<()> {
        let mut line = Line::new(stream);
        loop {
            let (provider, access, was_refused): (Provider, Access, bool) = line.receive().await?;
            let grants = self.grants(provider, &access);
            if was_refused {
                grants.discard();
            }
            line.send(&grants.current().await).await?;
        }
    }
}
