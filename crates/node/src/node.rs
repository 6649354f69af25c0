//! Starts a node's services, and drains them.

use std::cell::Cell;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use anyhow::{Context, Result};
use spoor_alerts::Alerts;
use spoor_backup::Restoring;
use spoor_catalog::{Catalog, ClusterClock, Member};
use spoor_indexer::{Hunter, Hunters, Indexer};
use spoor_model::Environment;
use spoor_net::{Dialer, Port, Services, Transport};
use spoor_search::{Lane, OwnReads, Searcher, WorkerCommand};
use spoor_store::{Cloud, Location};
use spoor_upkeep::Upkeep;
use tokio::runtime::Runtime;
use tokio_util::sync::CancellationToken;

use crate::access::provider::Provider;
use crate::access::{Tokens, Views};
use crate::area::open_index;
use crate::audit::{Audit, follow_index, former_index};
use crate::identity::{self, Identity};
use crate::jobs::Jobs;
use crate::older_lines::line_search;
use crate::periods::Periods;
use crate::rule_history::HistorySearches;
use crate::saved_searches::SavedSearches;
use crate::server::{Server, descriptors};
use crate::state::Node;
use crate::{Config, api, job_runner};

/// An eighth of the memory that a node is advised to have.
const COUNTING_BYTES_PER_CORE: usize = 256 << 20;
/// Of alerts by their IDs. One caller may wait for all those of a webhook's message.
const LOOKUPS: spoor_search::QueueLimits =
    spoor_search::QueueLimits { slots: 64, slots_per_principal: 16, waiting_per_principal: 400 };
/// How long searches under way may take to finish once the node is told to stop.
const DRAIN_MAX: Duration = Duration::from_secs(20);
const MERGE_NICENESS: i32 = 10;

pub struct RunningNode {
    node: Arc<Node>,
    catalog: Catalog,
    server: Server,
    upkeep: Upkeep,
    merge_runtime: SideRuntime,
    hunt_threads: [Vec<SideRuntime>; 2],
}

impl RunningNode {
    pub async fn start(config: Config) -> Result<Self> {
        let environment = Environment::system();
        let provider = config.sign_on.map(Provider::new).transpose()?;
        let listener = Server::bind(&config.listen).await?;
        let listening = listener.local_addr()?;
        let me = config.advertise.clone().unwrap_or_else(|| default_advertised(listening));
        let loopback = listening.ip().is_loopback();
        anyhow::ensure!(
            loopback || config.keys.current.is_some(),
            "{listening} is not a loopback address, so the index's secrets must be sealed: set SPOOR_CLUSTER_KEY \
             to the same long secret on every node. Clients need a token too, at first SPOOR_TOKEN"
        );
        if loopback {
            Cloud::of_this_process().trust_loopback();
        }
        let (index_url, store) = open_index(&config.index_url)?;
        let (index, restoring) =
            Restoring::follow(store.clone(), |url, access| Cloud::of_this_process().open(url, access))
                .await?;
        let (proven, identity) = tokio::join!(
            spoor_store::check_conditional_writes(&store),
            identity::join(&store, &config.keys, &environment)
        );
        proven?;
        let Identity { authority, key: cluster_key, key_is_new } = identity?;

        let (services, store) = (Services::default(), index);
        let transport: Arc<dyn Transport> = Arc::new(Dialer::new(&authority, me.clone(), services.clone())?);
        let client_tls = match &config.tls {
            Some((certificate, key)) => spoor_net::client_facing_tls(certificate, key)
                .with_context(|| format!("cannot use {} and {}", certificate.display(), key.display()))?,
            None => authority.client_facing_tls(own_names(&me))?,
        };
        let port = Port::new(&authority, client_tls, services.clone())?;
        let server = Server::start(listener, port, config.allow_plain_http)?;

        let member = Member { zone: config.zone, ..Member::new(&me, config.cores as u32) };
        let catalog = Catalog::start(
            store.clone(),
            transport.clone(),
            &services,
            member,
            environment.clone(),
            spoor_catalog::Config { checks_uploads: true, ..Default::default() },
        )
        .await?;
        spoor_alerts::seal_destinations(&catalog, &cluster_key, key_is_new, &environment).await?;
        let place = Location::parse(&index_url)?;
        let store_time = move || Cloud::of_this_process().time_at(&place, &Default::default());
        let clock = ClusterClock::new(environment.clone(), store_time.clone());
        let tokens = match Tokens::new(
            catalog.clone(),
            clock.clone(),
            environment.clone(),
            config.bootstrap_token.as_deref(),
            loopback,
        ) {
            Ok(tokens) => Arc::new(tokens),
            Err(refusal) => {
                catalog.shut_down().await;
                return Err(refusal);
            }
        };

        if let Some(note) = catalog.latest().note_earlier_holders() {
            // Another node may be first. Until one succeeds, limited tokens only see less.
            let _ = catalog.commit(note).await;
        }

        if let Some(area) = former_index(&catalog, &index_url) {
            crate::trial::begin_if_running(&catalog, &index_url, &area).await?;
        }
        if catalog.latest().is_trial() {
            tracing::warn!("{}", crate::trial::NOTICE);
        }

        let started_indexer = Arc::new(OnceLock::new());
        let started_node = Arc::new(OnceLock::new());
        let scheme = if loopback && config.tls.is_none() { "http" } else { "https" };
        let alerting = spoor_alerts::Config {
            page_url: Some(config.public_url.clone().unwrap_or_else(|| format!("{scheme}://{me}"))),
            cluster_key,
            store_clock: Arc::new(move || Some(store_time()?.from)),
            counting_bytes: (config.cores * COUNTING_BYTES_PER_CORE).clamp(512 << 20, 2 << 30),
            indexing_lag: indexing_lag(started_indexer.clone()),
            may_be_indexing: may_be_indexing(started_indexer.clone()),
            search: line_search(catalog.clone(), started_node.clone()),
            ..Default::default()
        };
        let alerts = Alerts::start(catalog.clone(), store.clone(), environment.clone(), alerting);
        let mut indexing = spoor_indexer::Config::new(me.clone(), store.clone(), index_url.clone());
        let hunters = indexing.hunters.clone();
        indexing.threads = config.cores;
        indexing.restoring = restoring.clone();
        indexing.block_bytes = config.block_bytes.unwrap_or(indexing.block_bytes);
        indexing.segment_memory_bytes = indexing.segment_memory_bytes.div_ceil(config.scale_down);
        // Each file counts for 32 KiB, so with less, tiny ones would take a commit each.
        indexing.fresh_batch_work = (indexing.fresh_batch_work / config.scale_down as u64).max(2 << 20);
        indexing.polling_budget = config.polling_budget.unwrap_or(indexing.polling_budget);
        indexing.lists_uploads = true;
        let node = started_node.clone();
        indexing.written = Arc::new(move |segment| {
            node.get()
                .and_then(Weak::upgrade)
                .inspect(|node: &Arc<Node>| node.searcher.note_written(segment));
        });
        indexing.trial_command = Some(vec![config.program.clone().into(), "trial".into()]);
        indexing.breadcrumbs = Some(lasting_folder().join(format!("spoor-{me}.reading")));
        if let Some(area) = former_index(&catalog, &index_url) {
            let excluded = spoor_indexer::exclude_former_index(&catalog, &indexing.cloud, &area).await;
            excluded
                .with_context(|| format!("cannot leave {area}, where the index was, out of the sources"))?;
            follow_index(&catalog, &index_url).await.context("cannot move the audit log's source")?;
        }
        let indexer = Indexer::start(
            catalog.clone(),
            alerts.rules().clone(),
            transport.clone(),
            &services,
            environment.clone(),
            indexing,
        );
        started_indexer.get_or_init(|| indexer.clone());
        let index_and_backup = restoring
            .backup()
            .map(|(url, access)| [index_url.clone(), url.clone(), serde_json::json!(access).to_string()]);
        let workers = Arc::new(
            WorkerCommand::new(config.program, vec!["worker".into()]).restoring(index_and_backup.clone()),
        );
        let stores = spoor_search::real_stores(Cloud::of_this_process());
        // A restored index uses the numbers of lost commits again.
        let fork = catalog.latest().forks().last().map(|(number, _)| number.to_string()).unwrap_or_default();
        let threads_of = |name, lane: Lane| -> Result<Vec<_>> {
            let hunters = (lane == Lane::Large).then_some(&hunters);
            (0..config.cores).map(|_| SideRuntime::new(name, 1, lane.niceness(), hunters)).collect()
        };
        let hunt_threads = [threads_of("hunt", Lane::Quick)?, threads_of("hunt-large", Lane::Large)?];
        let threads = hunt_threads.each_ref().map(|lane| lane.iter().map(SideRuntime::handle).collect());
        let search = spoor_search::Config {
            own_reads: Some(OwnReads {
                opener: index_and_backup.into_iter().fold(stores, spoor_search::with_backup),
                threads,
            }),
            lists: Some(alerts.rules().lists().clone()),
            cursor_key: authority.shared_key(&format!("cursors{fork}")),
            ..config.search
        };
        let searcher =
            Searcher::start(catalog.clone(), transport.clone(), &services, &index_url, workers, search);
        alerts.start_hunting(searcher.clone(), Default::default());
        alerts.start_scheduling(Arc::new(Periods { searcher: searcher.clone(), indexer: indexer.clone() }));
        alerts.start_first_seen(Arc::new(HistorySearches::for_duties(searcher.clone())));
        let merge_runtime = SideRuntime::new("merge", config.cores, MERGE_NICENESS, None)?;
        let storage_classes = Cloud::of_this_process().storage_classes(&index_url)?;
        let upkeep_config = spoor_upkeep::Config { storage_classes, ..config.upkeep };
        let directory = match Location::parse(&index_url)? {
            Location::Directory(directory) => Some(directory),
            Location::Bucket { .. } => None,
        };
        let upkeep = spoor_upkeep::Config {
            merge_runtime: Some(merge_runtime.handle()),
            directory,
            ..upkeep_config.clone()
        };
        let upkeep =
            Upkeep::start(catalog.clone(), store.clone(), transport, &services, environment.clone(), upkeep);
        let audit = Audit::start(catalog.clone(), store.clone(), &index_url, environment.clone());

        let draining = CancellationToken::new();
        let node = Arc::new(Node {
            catalog: Views::of(catalog.clone()),
            searcher,
            indexer,
            alerts,
            jobs: Jobs::new(catalog.clone(), clock.clone(), environment.clone()),
            saved_searches: SavedSearches::of(catalog.clone()),
            tokens,
            provider,
            audit,
            upkeep: upkeep_config,
            environment,
            clock,
            index: store,
            index_url: index_url.clone(),
            restoring,
            backups: Arc::default(),
            draining,
            feeds: spoor_search::FairQueue::new(feed_limits()),
            lookups: spoor_search::FairQueue::new(LOOKUPS),
        });
        started_node.get_or_init(|| Arc::downgrade(&node));
        job_runner::start(node.clone(), catalog.clone());
        server.open(api::router(node.clone()));
        tracing::info!(%listening, advertised = me, index = index_url, "node started");
        Ok(Self { catalog, node, server, upkeep, merge_runtime, hunt_threads })
    }

    pub fn address(&self) -> SocketAddr {
        self.server.address()
    }

    /// Returns once the cluster has started a format that this program does not know, or has left this node behind.
    pub async fn outdated(&self) -> anyhow::Error {
        self.catalog.outdated().await.into()
    }

    /// Takes no new work, lets what is under way finish, and hands on the node's duties.
    pub async fn drain(self) {
        let Self { catalog, node, server, upkeep, merge_runtime, hunt_threads: _until_drained } = self;
        tracing::info!("draining");
        node.draining.cancel();
        drop((upkeep, merge_runtime));
        let has_peers = catalog.members().iter().any(|it| it.address != catalog.me().address);
        let finish = async {
            tokio::join!(
                catalog.leave(),
                node.indexer.drain(),
                node.alerts.stop(),
                server.finish_clients(has_peers)
            );
        };
        let _ = tokio::time::timeout(DRAIN_MAX, finish).await;
        let hand_over = async {
            tokio::join!(node.audit.flush(), catalog.shut_down());
        };
        let _ = tokio::time::timeout(DRAIN_MAX / 4, hand_over).await;
    }
}

/// For what must outlast a crash. Under systemd the temporary folder may be emptied at every restart.
fn lasting_folder() -> PathBuf {
    let given = std::env::var_os("STATE_DIRECTORY").and_then(|list| std::env::split_paths(&list).next());
    given.unwrap_or_else(std::env::temp_dir)
}

fn default_advertised(listening: SocketAddr) -> String {
    if listening.ip().is_unspecified() {
        format!("{}:{}", rustix::system::uname().nodename().to_string_lossy(), listening.port())
    } else {
        listening.to_string()
    }
}

fn own_names(advertised: &str) -> Vec<String> {
    let host = advertised.rsplit_once(':').map_or(advertised, |(host, _)| host).trim_matches(['[', ']']);
    [host, "localhost", "127.0.0.1", "::1"].map(str::to_owned).into()
}

/// Threads for work that would hold up heartbeats. Unlike a plain runtime, it may be dropped in async code.
struct SideRuntime(Option<Runtime>);

impl SideRuntime {
    /// Its threads count among the `hunters` while they have work.
    fn new(name: &str, threads: usize, niceness: i32, hunters: Option<&Arc<Hunters>>) -> Result<Self> {
        thread_local!(static HUNTER: Cell<Option<Hunter>> = const { Cell::new(None) });
        let lower_priority = move || _ = rustix::process::nice(niceness);
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(threads).thread_name(name).on_thread_start(lower_priority).enable_all();
        if let Some(hunters) = hunters.cloned() {
            builder.on_thread_unpark(move || HUNTER.set(Some(hunters.enter())));
            builder.on_thread_park(|| HUNTER.set(None));
        }
        Ok(Self(Some(builder.build()?)))
    }

    fn handle(&self) -> tokio::runtime::Handle {
        self.0.as_ref().expect("it is only taken on drop").handle().clone()
    }
}

impl Drop for SideRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

/// The indexer needs the rule book, so it starts after counting does. Until then the lag is not known.
fn indexing_lag(indexer: Arc<OnceLock<Indexer>>) -> spoor_alerts::IndexingLag {
    Arc::new(move |source| {
        let lag = indexer.get().map(|indexer| indexer.lag(|id| id == source));
        let seconds = lag.map_or([None; 2], |lag| [lag.seconds, lag.late_seconds]);
        seconds.map(|seconds| Duration::try_from_secs_f64(seconds?).ok())
    })
}

/// One caller leaves a quarter of the places to the others.
fn feed_limits() -> spoor_search::QueueLimits {
    let slots = descriptors() / 4;
    spoor_search::QueueLimits { slots, slots_per_principal: slots - slots / 4, waiting_per_principal: slots }
}

fn may_be_indexing(indexer: Arc<OnceLock<Indexer>>) -> spoor_alerts::MayBeIndexing {
    Arc::new(move |age| {
        let sources = indexer.get().map(Indexer::sources).unwrap_or_default();
        sources.iter().any(|it| it.oldest_pending_seconds >= Some(age.as_secs_f64()))
    })
}
