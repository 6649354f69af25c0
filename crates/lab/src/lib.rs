//! Spoor's test bench: everything needed to judge the product from outside.

pub mod bench;
pub mod check;
pub mod compare;
pub mod drill;
mod gap;
pub mod generate;
pub mod harness;
pub mod load;
pub mod oracle;
pub mod peak;
mod questions;
mod report;
pub mod scan;
mod size;
pub mod store;
pub mod truth;

/// For plain HTTP to servers of our own, so it needs no proxy and no certificates.
fn http_client() -> reqwest::Client {
    // A node closes a connection that has been idle for 30 s, and a request that meets that close fails.
    let builder = reqwest::Client::builder().pool_idle_timeout(std::time::Duration::from_secs(20));
    builder.no_proxy().tls_certs_only([]).build().expect("these settings are valid")
}
