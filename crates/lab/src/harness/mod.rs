//! Starts real `spoor` processes on this machine and uses them as a user would.

mod azurite;
mod client;
mod cluster;
mod cores;
mod minio;
mod process;
pub(crate) mod proxy;
mod testbed;
mod throttle;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};

pub use azurite::Azurite;
pub(crate) use client::send;
pub use client::{Answer, Client, Line, Refused, SearchStats, Summary};
pub use cluster::{Cluster, Node, STORE_AUTHORITY, Setup};
pub(crate) use cores::Cores;
pub use minio::Minio;
pub use nix::sys::signal::Signal;
pub use process::{Process, Usage};
pub(crate) use testbed::{Testbed, TestbedArgs};
pub(crate) use throttle::Throttle;

/// The dummy access key and secret of every store that the harness starts.
pub(crate) const CREDENTIAL: &str = "spoor-lab";

/// A client for a bucket of the stand-in or of [`Minio`]. It never retries, so faults show.
pub fn bucket(endpoint: &str, bucket: &str) -> anyhow::Result<spoor_store::Store> {
    Ok(cloud(endpoint).open_without_retries(bucket)?)
}

pub(crate) fn cloud(endpoint: &str) -> std::sync::Arc<spoor_store::Cloud> {
    spoor_store::Cloud::new([
        ("AWS_ENDPOINT_URL", endpoint),
        ("AWS_ACCESS_KEY_ID", CREDENTIAL),
        ("AWS_SECRET_ACCESS_KEY", CREDENTIAL),
    ])
}

/// The one that was given, or else the one beside this program.
pub(crate) fn spoor_program(given: Option<&Path>) -> anyhow::Result<PathBuf> {
    let spoor = given.map_or(std::env::current_exe()?.with_file_name("spoor"), PathBuf::from);
    ensure!(spoor.is_file(), "{} is missing: run `cargo build --release`, or give --spoor", spoor.display());
    Ok(spoor)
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
    let bind = |_| {
        let address = ("127.0.0.1", rand::random_range(10_000..32_000));
        // The UDP port stays taken until this process ends, so that no other test picks the same number meanwhile.
        std::mem::forget(std::net::UdpSocket::bind(address).ok()?);
        std::net::TcpListener::bind(address).ok()
    };
    Ok((0..100).find_map(bind).context("no free port")?.local_addr()?)
}
