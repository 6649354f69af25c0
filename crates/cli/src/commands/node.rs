//! `spoor node`.

use std::io::IsTerminal;
use std::num::NonZeroUsize;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use spoor_catalog::CatalogError;
use spoor_node::{Config, RunningNode};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use super::scope::{parse_size, parse_span};
use crate::output::say;

/// Starts the one line that a node prints on standard output, once it serves.
pub const READY: &str = "listening on ";
/// A quarter of what the manual asks for.
const SEARCH_MEMORY_PER_CORE: u64 = 512 << 20;

#[derive(clap::Args)]
#[command(
    after_help = "SPOOR_CLUSTER_KEY, the same long secret on every node, seals the secrets in the index area. \
    Only a node that listens on loopback starts without it."
)]
pub struct Args {
    /// Where the index lives: s3://bucket/prefix, az://container/prefix or a directory
    #[arg(long, env = "SPOOR_INDEX", value_name = "URL")]
    index: String,
    /// For clients and other nodes alike
    #[arg(long, env = "SPOOR_LISTEN", default_value = "127.0.0.1:7878", value_name = "ADDR")]
    listen: String,
    /// How other nodes reach this one [default: the listening address, or the host's name]
    #[arg(long, env = "SPOOR_ADVERTISE", value_name = "ADDR")]
    advertise: Option<String>,
    /// This machine's availability zone or rack. Spoor then spreads its roles over zones, and recovers sooner if one is lost
    #[arg(long, env = "SPOOR_ZONE", value_parser = parse_zone, value_name = "NAME")]
    zone: Option<String>,
    /// Where people reach the page, for the links in alerts' messages [default: this node]
    #[arg(long, env = "SPOOR_PUBLIC_URL", value_parser = parse_web_address, value_name = "URL")]
    public_url: Option<String>,
    /// How many cores to keep busy [default: all]
    #[arg(long, value_name = "N")]
    cores: Option<NonZeroUsize>,
    /// Memory for the queries that this node coordinates [default: 512 MiB a core, and a quarter of the machine's at most]
    #[arg(long, env = "SPOOR_SEARCH_MEMORY", value_parser = parse_size, value_name = "SIZE")]
    search_memory: Option<u64>,
    /// The most uncompressed logs that a query reads unless it asks for more [default: 1TB]
    #[arg(long, env = "SPOOR_SCAN_LIMIT", value_parser = parse_size, value_name = "SIZE")]
    scan_limit: Option<u64>,
    /// Dollars a month for polling busy buckets, in the whole cluster. Give every node the same [default: 6500]
    #[arg(long, env = "SPOOR_POLLING_BUDGET", value_name = "DOLLARS")]
    polling_budget: Option<u32>,
    /// A PEM certificate chain for HTTPS [default: one from the cluster's own authority]
    #[arg(long, env = "SPOOR_TLS_CERT", requires = "tls_key", value_name = "FILE")]
    tls_cert: Option<PathBuf>,
    /// Its PEM key
    #[arg(long, env = "SPOOR_TLS_KEY", requires = "tls_cert", value_name = "FILE")]
    tls_key: Option<PathBuf>,
    // Off by default, because tokens and log lines would cross the network in clear. It lets a proxy end TLS; the
    // CPU that this saves was not measured. Turn it on only if nothing but that proxy can reach the node. The safe
    // defaults are in journal/access.md; no entry weighs this one.
    /// Take plain HTTP from other machines too, as behind a proxy that ends TLS
    #[arg(long, env = "SPOOR_ALLOW_PLAIN_HTTP")]
    allow_plain_http: bool,
    #[command(flatten)]
    sign_on: SignOn,
    #[command(flatten)]
    tuning: Tuning,
    // Off by default, because a service's standard input is closed from the start. It leaves no orphan when a parent
    // is killed, which was not measured. For programs that start nodes themselves. It has no journal entry.
    /// Stop when standard input closes, so that a node never outlives `spoor up`
    #[arg(long, hide = true)]
    stop_with_stdin: bool,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Single sign-on")]
struct SignOn {
    /// An OpenID Connect provider, spelled as it names itself
    #[arg(long, env = "SPOOR_OIDC_ISSUER", requires = "oidc_client_id", value_name = "URL")]
    oidc_issuer: Option<String>,
    /// Spoor's client ID there. If the client has a secret, set SPOOR_OIDC_CLIENT_SECRET
    #[arg(long, env = "SPOOR_OIDC_CLIENT_ID", requires = "oidc_issuer", value_name = "ID")]
    oidc_client_id: Option<String>,
    /// The scopes to ask for [default: those of email,profile,groups that the provider lists]
    #[arg(long, env = "SPOOR_OIDC_SCOPES", value_delimiter = ',', value_name = "LIST")]
    oidc_scopes: Option<Vec<String>>,
    /// The claims that name a person's groups. For Google, give hd,email
    #[arg(
        long,
        env = "SPOOR_OIDC_GROUPS_CLAIM",
        value_delimiter = ',',
        default_value = "groups",
        value_name = "LIST"
    )]
    oidc_groups_claim: Vec<String>,
    /// How long a session lasts, and so how long a change at the provider can go unnoticed
    #[arg(long, env = "SPOOR_SESSION_LENGTH", value_parser = parse_span, default_value = "12h", value_name = "SPAN")]
    session_length: Duration,
}

impl SignOn {
    fn settings(self) -> Option<spoor_node::SignOn> {
        Some(spoor_node::SignOn {
            issuer: self.oidc_issuer?,
            client_id: self.oidc_client_id?,
            client_secret: super::keys::variable("SPOOR_OIDC_CLIENT_SECRET"),
            scopes: self.oidc_scopes,
            groups_claims: self.oidc_groups_claim,
            session_length: self.session_length,
        })
    }
}

#[derive(clap::Args)]
#[command(next_help_heading = "Tuning, for tests and measurements")]
struct Tuning {
    /// Uncompressed size of a block [default: 1 MiB]
    #[arg(long, value_name = "N")]
    block_bytes: Option<NonZeroUsize>,
    /// How long merged-away segments stay, and so how long a cursor lasts [default: 15m]
    #[arg(long, value_parser = parse_span, value_name = "SPAN")]
    retired_grace: Option<Duration>,
    /// How long an upload may wait for its commit before it is deleted [default: 6h]
    #[arg(long, value_parser = parse_span, value_name = "SPAN")]
    orphan_age: Option<Duration>,
    /// Segments with this many bytes of logs are not merged further [default: 2.8 TiB]
    #[arg(long, value_name = "N")]
    segment_bytes: Option<u64>,
    // Off (1) by default, because real traffic would then make far too many segments: a thousand a second for fifty,
    // at 55000. It lets 16 GB stand for a year's 3,472 segments. Turn it on only in tests and measurements. See
    // journal/router.md and journal/twelve-machines.md.
    /// Divide by this every size at which segments are cut, merged or routed, and the cache of the index, so that
    /// fewer logs take the shape of many
    #[arg(long, default_value = "1", value_name = "F")]
    scale_down: NonZeroUsize,
    // Off by default, because late files would stay unmerged. It lets a scaled-down year keep its shape beside traffic
    // of true size. Turn it on only in measurements. See journal/large-estate.md.
    /// Segments whose lines are all earlier than this, such as 2027-01-03T00:00:00Z, are not merged further
    #[arg(long, env = "SPOOR_FINISHED_BEFORE", value_name = "TIME")]
    finished_before: Option<spoor_model::Timestamp>,
    /// How long an idle worker process is kept [default: 30s]
    #[arg(long, value_parser = parse_span, value_name = "SPAN")]
    worker_idle: Option<Duration>,
}

fn parse_zone(name: &str) -> Result<String, &'static str> {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    (is_plain && (1..=63).contains(&name.len()))
        .then(|| name.to_owned())
        .ok_or("write up to 63 letters, digits, dots, hyphens and underscores, like eu-west-1a")
}

fn parse_web_address(text: &str) -> Result<String, &'static str> {
    let url = reqwest::Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    url.map(String::from).ok_or("write an address like https://spoor.example.com")
}

pub fn all_cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

pub fn run(args: Args, bootstrap_token: Option<String>) -> Result<()> {
    start_logging();
    // Each worker and each store connection takes a descriptor, and the usual soft limit is 1,024.
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });

    let (tuning, cores) = (args.tuning, args.cores.map_or_else(all_cores, NonZeroUsize::get));
    let mut search = spoor_search::Config::default();
    search.worker_idle_for = tuning.worker_idle.unwrap_or(search.worker_idle_for);
    let usual_memory = (cores as u64 * SEARCH_MEMORY_PER_CORE).min(crate::memory_limit::memory_limit() / 4);
    search.memory_bytes = args.search_memory.unwrap_or(usual_memory) as usize;
    search.scan_limit_bytes = args.scan_limit.unwrap_or(search.scan_limit_bytes);
    let mut upkeep = spoor_upkeep::Config::default();
    upkeep.retired_grace = tuning.retired_grace.unwrap_or(upkeep.retired_grace);
    upkeep.orphan_age = tuning.orphan_age.unwrap_or(upkeep.orphan_age);
    upkeep.policy.tier_bytes =
        upkeep.policy.tier_bytes.map(|bytes| bytes.min(tuning.segment_bytes.unwrap_or(u64::MAX)));
    upkeep.policy.finished_before = tuning.finished_before.unwrap_or(upkeep.policy.finished_before);
    let scale_down = tuning.scale_down.get();
    upkeep.scale_down(scale_down as u64);
    search.index_cache_bytes /= scale_down as u64;
    search.filter_bytes /= scale_down as u64;
    let config = Config {
        index_url: args.index,
        listen: args.listen,
        advertise: args.advertise,
        zone: args.zone,
        public_url: args.public_url,
        cores,
        bootstrap_token,
        sign_on: args.sign_on.settings(),
        keys: super::keys::given(),
        tls: args.tls_cert.zip(args.tls_key),
        allow_plain_http: args.allow_plain_http,
        // An upgrade may replace the file under a running node, whose workers must still be of its own release.
        program: format!("/proc/{}/exe", std::process::id()).into(),
        block_bytes: tuning.block_bytes.map(NonZeroUsize::get),
        scale_down,
        polling_budget: args.polling_budget,
        search,
        upkeep,
    };
    // A second thread keeps heartbeats going while one is busy.
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(cores.clamp(2, 16))
        .enable_all()
        .build()?;
    let served = runtime.block_on(serve(config, args.stop_with_stdin));
    runtime.shutdown_background();
    match served {
        Err(cause) if matches!(cause.downcast_ref(), Some(CatalogError::LeftBehind)) => {
            Err(start_afresh(&cause))
        }
        served => served,
    }
}

/// Nothing that it has in memory may be kept, since that could be of another history. Returns only if it fails.
fn start_afresh(cause: &anyhow::Error) -> anyhow::Error {
    tracing::warn!("{cause}, so it starts afresh");
    let mut args = std::env::args_os();
    Command::new("/proc/self/exe").arg0(args.next().unwrap_or_default()).args(args).exec().into()
}

async fn serve(config: Config, stop_with_stdin: bool) -> Result<()> {
    let scheme = if config.tls.is_some() { "https" } else { "http" };
    let signalled = stop_signal()?;
    let mut stop = std::pin::pin!(async {
        let (mut stdin, mut nowhere) = (tokio::io::stdin(), tokio::io::sink());
        tokio::select! {
            () = signalled => {}
            _ = tokio::io::copy(&mut stdin, &mut nowhere), if stop_with_stdin => {}
        }
    });
    let node = tokio::select! {
        node = RunningNode::start(config) => node?,
        () = &mut stop => return Ok(()),
    };
    let _ = say(&format!("{READY}{scheme}://{}", node.address()));
    tokio::select! {
        () = stop => {}
        refusal = node.outdated() => return Err(refusal),
    }
    node.drain().await;
    Ok(())
}

/// Resolves at SIGINT or SIGTERM. The handlers are in place once this returns.
pub fn stop_signal() -> Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// JSON lines, unless a person is watching.
fn start_logging() {
    let filter = EnvFilter::try_from_env("SPOOR_LOG").unwrap_or_else(|_| EnvFilter::new("warn,spoor=info"));
    let logs = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(std::io::stderr)
        .log_internal_errors(false);
    if std::io::stderr().is_terminal() { logs.init() } else { logs.json().flatten_event(true).init() }
}
