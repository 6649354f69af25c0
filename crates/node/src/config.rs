//! How one node is set up.

use std::path::PathBuf;
use std::time::Duration;

pub struct Config {
    pub index_url: String,
    pub listen: String,
    /// How other nodes reach this one. By default the listening address, or the host's name if that is a wildcard.
    pub advertise: Option<String>,
    /// Nodes of one zone may fail together.
    pub zone: Option<String>,
    /// Where people reach the page, for the links in messages. By default this node itself.
    pub public_url: Option<String>,
    /// How much of the machine this node takes for indexing, merging and workers.
    pub cores: usize,
    /// An administrator's token that needs no catalog entry.
    pub bootstrap_token: Option<String>,
    pub sign_on: Option<SignOn>,
    pub keys: crate::Keys,
    /// The PEM files of a certificate chain and its key.
    pub tls: Option<(PathBuf, PathBuf)>,
    /// Whether other machines may send plain HTTP, and with it their tokens in clear.
    pub allow_plain_http: bool,
    /// The `spoor` program, which also runs this node's child processes.
    pub program: PathBuf,
    pub block_bytes: Option<usize>,
    /// Divides the size at which the indexer cuts segments.
    pub scale_down: usize,
    /// Dollars a month for polling busy buckets.
    pub polling_budget: Option<u32>,
    pub search: spoor_search::Config,
    pub upkeep: spoor_upkeep::Config,
}

/// An OpenID Connect provider, and this cluster as its client.
pub struct SignOn {
    pub issuer: String,
    pub client_id: String,
    pub client_secret: Option<String>,
    /// Beside `openid`. By default those of the usual ones that the provider lists.
    pub scopes: Option<Vec<String>>,
    /// Each value of each of these claims is a group of the person's.
    pub groups_claims: Vec<String>,
    pub session_length: Duration,
}
