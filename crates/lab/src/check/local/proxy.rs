//! TCP proxies that stand for the network.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Context;
use futures::future::BoxFuture;
use nix::unistd::Pid;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

/// While it holds true, nothing passes and nobody is told, as when packets are lost.
pub type Cut = watch::Receiver<bool>;

pub struct Proxy {
    pub address: SocketAddr,
    target: Arc<Mutex<Option<SocketAddr>>>,
    _accepting: AbortOnDropHandle<()>,
}

impl Proxy {
    /// `cuts_of` says which cuts apply to a connection, given its two ends.
    pub async fn start(
        cuts_of: impl Fn(SocketAddr, SocketAddr) -> BoxFuture<'static, Vec<Cut>> + Send + 'static,
    ) -> anyhow::Result<Proxy> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let (address, target) = (listener.local_addr()?, Arc::new(Mutex::new(None)));
        let current = target.clone();
        let accepting = tokio::spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                while connections.try_join_next().is_some() {}
                if let Ok((stream, from)) = listener.accept().await {
                    connections.spawn(forward(stream, current.clone(), cuts_of(from, address)));
                }
            }
        });
        Ok(Proxy { address, target, _accepting: AbortOnDropHandle::new(accepting) })
    }

    pub fn lead_to(&self, url: &str) -> anyhow::Result<()> {
        *self.target.lock() = Some(url.trim_start_matches("http://").parse()?);
        Ok(())
    }

    /// Connections are then closed at once. A dead node's port may soon be a stranger's.
    pub fn lead_nowhere(&self) {
        *self.target.lock() = None;
    }
}

async fn forward(
    mut near: TcpStream,
    target: Arc<Mutex<Option<SocketAddr>>>,
    cuts: BoxFuture<'static, Vec<Cut>>,
) -> anyhow::Result<()> {
    let cuts = cuts.await;
    let target = target.lock().context("nothing is behind the proxy")?;
    let mut far = TcpStream::connect(target).await?;
    near.set_nodelay(true)?;
    far.set_nodelay(true)?;
    let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
    tokio::try_join!(pump(from_near, to_far, cuts.clone()), pump(from_far, to_near, cuts))?;
    Ok(())
}

/// What was held back arrives after the cut, so a write can land long after its sender gave up.
async fn pump(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, mut cuts: Vec<Cut>) -> anyhow::Result<()> {
    let mut buffer = vec![0; 16 << 10];
    loop {
        let read = from.read(&mut buffer).await;
        for cut in &mut cuts {
            cut.wait_for(|is_cut| !is_cut).await?;
        }
        match read? {
            0 => return Ok(to.shutdown().await?),
            length => to.write_all(&buffer[..length]).await?,
        }
    }
}

/// Which of the families opened the connection from `from` to `to`. All nodes share one address, and their
/// traffic is encrypted, so only the kernel can tell.
pub fn caller(from: SocketAddr, to: SocketAddr, families: &[Vec<Pid>]) -> Option<usize> {
    let ends = format!(":{:04X} 0100007F:{:04X} ", from.port(), to.port());
    let table = std::fs::read_to_string("/proc/net/tcp").ok()?;
    let inode = table.lines().find(|row| row.contains(&ends))?.split_whitespace().nth(9)?;
    let socket = std::path::PathBuf::from(format!("socket:[{inode}]"));
    let holds_it = |process: &Pid| {
        let mut descriptors =
            std::fs::read_dir(format!("/proc/{process}/fd")).into_iter().flatten().flatten();
        descriptors.any(|descriptor| std::fs::read_link(descriptor.path()).is_ok_and(|link| link == socket))
    };
    families.iter().position(|family| family.iter().any(holds_it))
}
