//! `spoor-lab store`: a stand-in for S3, with its latency, limits and faults.
//!
//! A request passes `gateway` (counters and faults, in the process that the client reached), `shards`
//! (to the process that owns the key), `api` (the S3 operations) and `disk`.

mod admin;
mod api;
mod bandwidth;
mod connections;
mod copies;
mod counters;
mod disk;
mod faults;
mod gateway;
mod http2;
mod latency;
mod listing;
mod meter;
mod object;
mod request;
mod shards;
mod tls;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use crate::size::parse_size;
use gateway::Gateway;

pub use admin::Admin;
pub use counters::{Stats, Tally};
pub use faults::{Faults, Latency, Refusal};
pub use request::Kind;
pub(crate) use request::Target;
pub use shards::shard_of;

#[derive(Clone, clap::Args)]
pub struct Args {
    /// Where this process keeps its objects
    #[arg(long)]
    pub dir: PathBuf,
    /// It checks no credentials, so listen only where every client is trusted
    #[arg(long)]
    pub listen: SocketAddr,
    /// Serve a directory's files as a bucket, without copying them. A forwarder serves all of its own copy
    #[arg(long, value_name = "BUCKET=DIR", value_parser = parse_preload)]
    pub preload: Vec<(String, PathBuf)>,
    /// The processes that hold the objects, in the same order everywhere
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    pub shards: Vec<String>,
    /// This process's position in --shards, from 0; without it, it holds nothing and only forwards
    #[arg(long, requires = "shards")]
    pub shard: Option<usize>,
    /// Send other processes at most this much a second of large reads, so that small ones never queue behind them
    #[arg(long, value_name = "SIZE", value_parser = parse_size, requires = "shard")]
    pub bandwidth: Option<u64>,
    /// A PEM certificate chain, to serve HTTPS beside HTTP on the same port
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    pub tls_cert: Option<PathBuf>,
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    pub tls_key: Option<PathBuf>,
    /// Serve HTTPS with a new certificate like S3's, and write its authority to this file, for SSL_CERT_FILE
    #[arg(long, value_name = "FILE", conflicts_with = "tls_cert")]
    pub tls_authority: Option<PathBuf>,
    /// Date new objects and replies so far ahead of this machine's clock; behind, if negative
    #[arg(long, default_value_t = 0, allow_negative_numbers = true, value_name = "SECONDS")]
    pub clock_ahead: i64,
    /// Give no object its MD5 as ETag, as under KMS
    #[arg(long)]
    pub opaque_etags: bool,
    /// Hold nothing, and put the latency, faults and counters before this other server, such as Azurite
    #[arg(long, value_name = "URL", conflicts_with_all = ["shards", "preload"])]
    pub upstream: Option<String>,
    #[command(flatten)]
    pub faults: Faults,
}

impl Args {
    /// One process on a free loopback port, with no latency and no faults.
    pub fn local(dir: PathBuf) -> Args {
        let listen = ([127, 0, 0, 1], 0).into();
        Args {
            dir,
            listen,
            preload: Vec::new(),
            shards: Vec::new(),
            shard: None,
            bandwidth: None,
            tls_cert: None,
            tls_key: None,
            tls_authority: None,
            clock_ahead: 0,
            opaque_etags: false,
            upstream: None,
            faults: Faults::default(),
        }
    }
}

fn parse_preload(text: &str) -> Result<(String, PathBuf), &'static str> {
    text.split_once('=').map(|(bucket, directory)| (bucket.into(), directory.into())).ok_or("use BUCKET=DIR")
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let server = Server::start(args).await?;
    println!("listening on {}", server.endpoint());
    Ok(server.task.await?)
}

/// A running store. Dropping it closes its connections.
pub struct Server {
    address: SocketAddr,
    task: AbortOnDropHandle<()>,
}

impl Server {
    pub async fn start(args: Args) -> anyhow::Result<Server> {
        let socket = if args.listen.is_ipv4() {
            tokio::net::TcpSocket::new_v4()
        } else {
            tokio::net::TcpSocket::new_v6()
        }?;
        socket.set_reuseaddr(true)?;
        socket.bind(args.listen).with_context(|| format!("listening on {}", args.listen))?;
        // Thousands of workers connect at once, and a full backlog would cost them a second each.
        Server::start_on(socket.listen(65_535)?, args).await
    }

    /// For shards on free ports, whose addresses must be known before any of them starts.
    pub async fn start_on(listener: tokio::net::TcpListener, mut args: Args) -> anyhow::Result<Server> {
        rlimit::increase_nofile_limit(1 << 20)?;
        let address = listener.local_addr()?;
        if args.shards.is_empty() {
            (args.shards, args.shard) = (vec![address.to_string()], Some(0));
        }
        ensure!(args.shard.is_none_or(|shard| shard < args.shards.len()), "--shard is beyond --shards");
        let tls = match (&args.tls_cert, &args.tls_key, &args.tls_authority) {
            (Some(certificate), Some(key), _) => Some(tls::from_files(certificate, key)?),
            (.., Some(authority)) => Some(tls::from_new_authority(authority, address.ip())?),
            _ => None,
        };
        let gateway = Arc::new(tokio::task::spawn_blocking(move || Gateway::open(args)).await??);
        let task = tokio::spawn(async move {
            tokio::join!(connections::accept(listener, tls, &gateway), gateway.share_rates());
        });
        Ok(Server { address, task: AbortOnDropHandle::new(task) })
    }

    /// The value for `AWS_ENDPOINT_URL`.
    pub fn endpoint(&self) -> String {
        format!("http://{}", self.address)
    }

    pub fn tls_endpoint(&self) -> String {
        format!("https://{}", self.address)
    }

    pub fn admin(&self) -> Admin {
        Admin::new(vec![self.endpoint()])
    }
}

/// Even a timer that is already due would cost up to a millisecond.
pub async fn pause_until(deadline: Instant) {
    if deadline > Instant::now() {
        sleep_until(deadline).await;
    }
}
