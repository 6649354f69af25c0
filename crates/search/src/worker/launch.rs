//! Starting a worker, and the framed link to it.

use std::io;
use std::os::fd::OwnedFd;
use std::path::PathBuf;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, SinkExt, StreamExt};
use rustix::process::{Pid, Resource, Rlimit, getpid, getpriority_process, getrlimit, setrlimit};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::process::{Child, Command};
use tokio_util::codec::{Framed, LengthDelimitedCodec};

use super::priority::lower_priority;
use crate::protocol::Lane;

const LARGEST_FRAME_BYTES: usize = 1 << 30;

pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

/// Something that runs [`serve_worker`](crate::serve_worker) on the far end of `stream`.
pub struct Launched {
    pub stream: Box<dyn Duplex>,
    pub process: Box<dyn Process>,
}

/// Dropping it ends the worker, even one that is paused or stuck.
pub trait Process: Send {
    /// Whether it is computing or waiting for a processor, either of which explains a silence.
    fn wants_processor(&self) -> bool;
}

impl Process for Child {
    fn wants_processor(&self) -> bool {
        let status = self.id().and_then(|id| std::fs::read_to_string(format!("/proc/{id}/stat")).ok());
        // The state follows the program's name, which is in brackets and may hold anything.
        status.is_none_or(|status| status.rsplit_once(") ").is_none_or(|(_, rest)| rest.starts_with('R')))
    }
}

pub trait Launcher: Send + Sync {
    fn launch(&self, lane: Lane) -> BoxFuture<'static, io::Result<Launched>>;
}

/// Starts processes that call [`worker_main`](crate::worker_main), with a socket as their standard input.
pub struct WorkerCommand {
    program: PathBuf,
    arguments: Vec<String>,
    restoring: Option<[String; 3]>,
}

/// Every user of the machine can read a process's arguments, and a backup's access may have an external ID.
pub(super) const RESTORING: &str = "SPOOR_WORKER_RESTORING";

impl WorkerCommand {
    /// Also raises this process's limit on open files, since each worker takes three.
    pub fn new(program: PathBuf, arguments: Vec<String>) -> Self {
        let maximum = getrlimit(Resource::Nofile).maximum;
        if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
            tracing::warn!(%error, "cannot raise the limit on open files");
        }
        Self { program, arguments, restoring: None }
    }

    /// The index's URL, and the URL and access of the backup from which it is being restored.
    pub fn restoring(self, restoring: Option<[String; 3]>) -> Self {
        Self { restoring, ..self }
    }
}

impl Launcher for WorkerCommand {
    fn launch(&self, lane: Lane) -> BoxFuture<'static, io::Result<Launched>> {
        let mut command = Command::new(&self.program);
        // Huge pages speed up a node's indexing, but would triple the memory of each of its many workers.
        command.env("MIMALLOC_ALLOW_THP", "0");
        command.env(RESTORING, serde_json::json!(self.restoring).to_string());
        // Its own group, so that Ctrl-C reaches only the node, which may still need it to drain.
        command.args(&self.arguments).process_group(0).kill_on_drop(true);
        // Spawning waits for the child to be scheduled, which on a busy machine would stall other queries.
        let spawned = tokio::task::spawn_blocking(move || {
            let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
            let (lender, borrower) = std::os::unix::net::UnixStream::pair()?;
            let child = command.stdin(OwnedFd::from(theirs)).stdout(OwnedFd::from(borrower)).spawn()?;
            lender.set_nonblocking(true)?;
            tokio::spawn(
                spoor_store::Cloud::of_this_process().lend(tokio::net::UnixStream::from_std(lender)?),
            );
            if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id as i32)) {
                lower_priority(pid, lane, getpriority_process(Some(getpid()))?);
            }
            ours.set_nonblocking(true)?;
            Ok(Launched {
                stream: Box::new(tokio::net::UnixStream::from_std(ours)?),
                process: Box::new(child),
            })
        });
        spawned.map(|joined| joined?).boxed()
    }
}

pub struct Link(Framed<Box<dyn Duplex>, LengthDelimitedCodec>);

impl Link {
    pub fn new(stream: Box<dyn Duplex>) -> Self {
        Self(LengthDelimitedCodec::builder().max_frame_length(LARGEST_FRAME_BYTES).new_framed(stream))
    }

    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.queue(message).await?;
        self.flush().await
    }

    /// Leaves the sending to the next `send` or `receive`, so it does not wait for a paused peer.
    pub async fn queue(&mut self, message: &impl Serialize) -> io::Result<()> {
        let frame = postcard::to_stdvec(message).map_err(io::Error::other)?;
        self.0.feed(Bytes::from(frame)).await
    }

    /// Changes while a long message is on its way in either direction.
    pub fn bytes_under_way(&self) -> (usize, usize) {
        (self.0.read_buffer().len(), self.0.write_buffer().len())
    }

    async fn flush(&mut self) -> io::Result<()> {
        SinkExt::<Bytes>::flush(&mut self.0).await
    }

    /// Safe to drop midway.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        self.flush().await?;
        let frame = self.0.next().await.ok_or(io::ErrorKind::UnexpectedEof)??;
        postcard::from_bytes(&frame).map_err(io::Error::other)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rustix::process::{Signal, kill_process};

    use super::*;

    #[tokio::test]
    async fn a_process_that_computes_is_told_from_one_that_is_stopped() {
        let child =
            Command::new("sh").args(["-c", "while :; do :; done"]).kill_on_drop(true).spawn().unwrap();
        let until = async |wanted| {
            while child.wants_processor() != wanted {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        let stop = async {
            until(true).await;
            kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), Signal::STOP).unwrap();
            until(false).await;
        };
        tokio::time::timeout(Duration::from_secs(60), stop).await.unwrap();
    }
}
