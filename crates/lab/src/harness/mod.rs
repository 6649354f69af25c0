//! Starts real `spoor` processes on this machine and uses them as a user would.

mod client;
mod cluster;
mod minio;
mod process;
mod testbed;

use std::time::Duration;

use anyhow::Context;

pub(crate) use client::send;
pub use client::{Answer, Client, Line, Refused, SearchStats, Summary};
pub use cluster::{Cluster, Node, STORE_AUTHORITY, Setup};
pub use minio::Minio;
pub use nix::sys::signal::Signal;
pub use process::{Process, Usage};
pub(crate) use testbed::{Testbed, TestbedArgs};

/// The dummy access key and secret of every store that the harness starts.
pub(crate) const CREDENTIAL: &str = "spoor-lab";

/// A client for a bucket of the stand-in or of [`Minio`]. It never retries, so faults show.
pub fn bucket(endpoint: &str, bucket: &str) -> anyhow::Result<spoor_store::Store> {
    let variables = [
        ("AWS_ENDPOINT_URL", endpoint),
        ("AWS_ACCESS_KEY_ID", CREDENTIAL),
        ("AWS_SECRET_ACCESS_KEY", CREDENTIAL),
    ];
    Ok(spoor_store::Cloud::new(variables).open_without_retries(bucket)?)
}

/// Tries until `attempt` gives a value. An error ends the wait at once.
pub async fn wait_for<T, Attempt: Future<Output = anyhow::Result<Option<T>>>>(
    what: &str,
    patience: Duration,
    mut attempt: impl FnMut() -> Attempt,
) -> anyhow::Result<T> {
    let attempts = async {
        loop {
            if let Some(value) = attempt().await? {
                return Ok(value);
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(patience, attempts).await.with_context(|| format!("gave up waiting for {what}"))?
}

/// Below the range that the kernel hands to outgoing connections, which could take the port before the
/// program binds it.
pub(crate) fn free_address() -> anyhow::Result<std::net::SocketAddr> {
    let bind = |_| std::net::TcpListener::bind(("127.0.0.1", rand::random_range(10_000..32_000))).ok();
    Ok((0..100).find_map(bind).context("no free port")?.local_addr()?)
}
