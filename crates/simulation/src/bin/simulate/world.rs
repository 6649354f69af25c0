//! The machines, the store and the network, and the record of what happens to them.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use parking_lot::Mutex;
use spoor_alerts::{Alerts, Outcome, Request, Sender};
use spoor_backup::Restoring;
use spoor_catalog::{Catalog, Member};
use spoor_indexer::Indexer;
use spoor_model::{Clock, Environment, Timestamp};
use spoor_net::Services;
use spoor_net::memory::Network;
use spoor_search::Searcher;
use spoor_simulation::{Link, Process, Status};
use spoor_store::Store;
use spoor_store::testing::Faults;
use spoor_upkeep::Upkeep;
use spoor_upkeep::policy::Policy;
use spoor_upkeep::router_policy::RouterPolicy;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::Xxh3;

use crate::excuses::Outages;
use crate::history::History;
use crate::logs::{BUCKET, FileName, START, Version};
use crate::{Plant, indexing, panics, searching, workload};

pub const PIN_LEASE: Duration = Duration::from_secs(20);
pub const ORPHAN_AGE: Duration = Duration::from_secs(6);

pub struct World {
    pub bucket: Store,
    pub backup_bucket: Store,
    /// From then on the history's commits are not the catalog's.
    pub is_restored: AtomicBool,
    /// The run writes and judges logs that the history knows nothing of.
    pub has_own_logs: AtomicBool,
    pub has_cold_storage: bool,
    pub has_list: bool,
    pub has_first_seen: bool,
    pub network: Network,
    pub plant: Option<Plant>,
    pub history: Mutex<History>,
    /// By address. A crashed one stays until another takes its address.
    pub machines: Mutex<BTreeMap<String, Arc<Machine>>>,
    /// Until then, a node may have been out of touch for longer than its pins hold.
    pub pins_excused_until: Mutex<Option<Instant>>,
    pub outages: Mutex<Outages>,
    pub violation: watch::Sender<Option<String>>,
    began: Instant,
    seed: u64,
    dice: Environment,
    trace: bool,
    events: Mutex<(Xxh3, BTreeMap<&'static str, u64>)>,
}

pub struct Machine {
    pub address: String,
    pub latest_format: u16,
    pub process: Arc<Process>,
    pub link: Link,
    pub clock: Arc<SkewedClock>,
    pub node: watch::Sender<Option<Node>>,
}

/// What a started machine offers its clients.
#[derive(Clone)]
pub struct Node {
    pub catalog: Catalog,
    pub alerts: Alerts,
    pub indexer: Indexer,
    pub searcher: Searcher,
    pub store: Store,
    pub environment: Environment,
}

pub struct SkewedClock {
    began: Instant,
    pub skew_seconds: AtomicI64,
}

impl Clock for SkewedClock {
    fn now(&self) -> Timestamp {
        Timestamp(
            START.plus(self.began.elapsed()).0 + Timestamp::from_seconds(self.skew_seconds.load(Relaxed)).0,
        )
    }
}

impl World {
    pub fn new(
        seed: u64,
        plant: Option<Plant>,
        has_cold_storage: bool,
        has_list: bool,
        has_first_seen: bool,
        trace: bool,
    ) -> Arc<Self> {
        let began = Instant::now();
        Arc::new(Self {
            bucket: Arc::new(InMemory::new()),
            backup_bucket: Arc::new(InMemory::new()),
            is_restored: false.into(),
            has_own_logs: false.into(),
            has_cold_storage,
            has_list,
            has_first_seen,
            network: Network::default(),
            plant,
            history: Mutex::default(),
            machines: Mutex::default(),
            pins_excused_until: Mutex::default(),
            outages: Mutex::default(),
            violation: watch::Sender::new(None),
            began,
            seed,
            dice: Environment::seeded(seed, Arc::new(SkewedClock { began, skew_seconds: 0.into() })),
            trace,
            events: Mutex::default(),
        })
    }

    pub fn below(&self, bound: u64) -> u64 {
        self.dice.random() % bound
    }

    pub fn one_in(&self, chances: u64) -> bool {
        self.below(chances) == 0
    }

    pub fn pick<T: Clone>(&self, choices: &[T]) -> Option<T> {
        (!choices.is_empty()).then(|| choices[self.below(choices.len() as u64) as usize].clone())
    }

    pub fn up_to(&self, seconds: f64) -> Duration {
        Duration::from_millis(self.below((seconds * 1e3) as u64))
    }

    pub fn note(&self, kind: &'static str, detail: impl Display) {
        let line = format!("{:8.3} {kind}: {detail}", self.began.elapsed().as_secs_f64());
        if self.trace {
            println!("{line}");
        }
        let (digest, counts) = &mut *self.events.lock();
        digest.update(line.as_bytes());
        *counts.entry(kind).or_default() += 1;
    }

    /// The digest is the same exactly when every event happened at the same moment.
    pub fn summary(&self) -> String {
        let (digest, counts) = &*self.events.lock();
        let counts: Vec<_> = counts.iter().map(|(kind, count)| format!("{kind}={count}")).collect();
        format!("{:016x} seconds={} {}", digest.digest(), self.began.elapsed().as_secs(), counts.join(" "))
    }

    pub fn usual_faults(&self) -> Faults {
        Faults { ignores_conditions: self.plant == Some(Plant::NoFence), ..Link::usual_faults() }
    }

    pub fn alive(&self) -> Vec<Arc<Machine>> {
        let machines = self.machines.lock();
        machines.values().filter(|machine| machine.process.status() != Status::Crashed).cloned().collect()
    }

    /// Starts a machine with nothing on its disk. It runs until its process crashes.
    pub fn boot(self: &Arc<Self>, address: String) -> Arc<Machine> {
        self.note("boots", &address);
        let process = Arc::<Process>::default();
        let link = Link::new(self.bucket.clone(), process.clone(), self.dice.random());
        link.set_faults(self.usual_faults());
        let clock = Arc::new(SkewedClock { began: self.began, skew_seconds: 0.into() });
        let latest_format = self.release_for(&address);
        let machine = Arc::new(Machine {
            address,
            latest_format,
            process,
            link,
            clock,
            node: watch::Sender::new(None),
        });
        self.machines.lock().insert(machine.address.clone(), machine.clone());
        let (world, booted) = (self.clone(), machine.clone());
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = machine.process.wait_for(|status| status == Status::Crashed) => {}
                () = world.run(&machine) => machine.process.set(Status::Crashed),
            }
            if let Some(node) = machine.node.send_replace(None) {
                node.indexer.abort();
                node.catalog.abort();
                node.alerts.abort();
            }
            world.network.leave(&machine.address);
            world.note("crashes", &machine.address);
        });
        booted
    }

    /// Returns only if the node cannot start.
    async fn run(self: &Arc<Self>, machine: &Machine) {
        let environment = Environment::seeded(self.dice.random(), machine.clock.clone());
        let (services, store): (_, Store) = (Services::default(), Arc::new(machine.link.clone()));
        let is_restored = self.is_restored.load(Relaxed);
        let open_backup = |_: &str, _: &_| Ok(Arc::new(self.backup_link(machine.process.clone())) as Store);
        let followed = if is_restored {
            Restoring::follow(store, open_backup).await
        } else {
            Ok((store, Restoring::default()))
        };
        let Ok((store, restoring)) = followed else { return };
        let (world, network) = (self.clone(), self.network.join(&machine.address, services.clone()));
        let find = move |address: &String| Some(world.machines.lock().get(address)?.process.clone());
        let transport = machine.process.transport(network, find, environment.clone());
        let me = Member::new(machine.address.clone(), 2);
        let latest_format = machine.latest_format;
        let starting = Catalog::start(
            store.clone(),
            transport.clone(),
            &services,
            me,
            environment.clone(),
            spoor_catalog::Config { latest_format, ..catalog_config() },
        );
        let catalog = match starting.await {
            Ok(catalog) => catalog,
            Err(spoor_catalog::CatalogError::OfLaterRelease { format, .. }) if format > latest_format => {
                return self.note("refused releases", &machine.address);
            }
            Err(error) => return self.judge(workload::tolerate(error)),
        };
        let _upkeep = Upkeep::start(
            catalog.clone(),
            store.clone(),
            transport.clone(),
            &services,
            environment.clone(),
            match self.has_cold_storage {
                true => crate::cold::configure(upkeep_config(), Arc::new(machine.link.clone())),
                false => upkeep_config(),
            },
        );
        let sender = Arc::new(Receiver { world: self.clone(), process: machine.process.clone() });
        let config = spoor_alerts::Config { sender, ..crate::crews::config(self.seed) };
        let alerts = Alerts::start(catalog.clone(), store.clone(), environment.clone(), config);
        let started = Arc::new(OnceLock::<Searcher>::new());
        let keeper = started.clone();
        let written =
            Arc::new(move |segment: &_| keeper.get().into_iter().for_each(|it| it.note_written(segment)));
        let (rules, config) = (
            alerts.rules().clone(),
            spoor_indexer::Config { restoring, written, ..indexing::config(self, &machine.address, &store) },
        );
        let indexer =
            Indexer::start(catalog.clone(), rules, transport.clone(), &services, environment.clone(), config);
        let searcher =
            searching::start(self, catalog.clone(), transport, &services, Arc::new(machine.link.clone()));
        started.get_or_init(|| searcher.clone());
        if self.has_list {
            alerts.start_hunting(searcher.clone(), crate::lists::hunt_limits());
        }
        if self.has_first_seen {
            alerts.start_first_seen(Arc::new(spoor_node::HistorySearches::for_duties(searcher.clone())));
        }
        let node = Node { catalog, alerts, indexer, searcher, store, environment };
        machine.node.send_replace(Some(node.clone()));
        if is_restored || self.has_own_logs.load(Relaxed) {
            return std::future::pending().await;
        }
        let started = Instant::now();
        tokio::select! {
            biased;
            _ = node.catalog.outdated() => self.note("outdated nodes", &machine.address),
            () = workload::run(self, &node) => return,
        }
        // Only one that the leader has not yet heard of, or not for a whole lease, may be left behind.
        if started.elapsed() > PIN_LEASE && !self.may_have_lost_pins(started) {
            self.judge(Err(anyhow::anyhow!("a format started that {} does not know", machine.address)));
        }
    }

    /// The latest format that a new machine knows. The first run the old release, and now and then that comes back.
    fn release_for(&self, address: &str) -> u16 {
        let is_old = address.starts_with("node")
            && !self.is_restored.load(Relaxed)
            && self.began.elapsed().as_millis().is_multiple_of(4);
        if is_old { spoor_catalog::latest_format() } else { self.final_format() }
    }

    /// Every other run is upgraded.
    pub fn final_format(&self) -> u16 {
        spoor_catalog::latest_format() + u16::from(self.seed % 2 == 1)
    }

    pub fn backup_link(&self, process: Arc<Process>) -> Link {
        Link::new(self.backup_bucket.clone(), process, self.dice.random())
    }

    /// Half of the files are announced. Listings must find the others.
    pub async fn land(&self, name: FileName, version: Version) {
        let key = name.key_in_bucket();
        let put = self.bucket.put(&key.as_str().into(), name.content(version).into()).await;
        let etag = put.ok().and_then(|put| put.e_tag).expect("memory takes every write");
        self.history.lock().by_etag.insert(etag, (name, version));
        self.history.lock().landed.insert(name, version);
        let told = self.pick(&self.alive()).filter(|_| self.one_in(2));
        if let Some(node) = told.and_then(|machine| machine.node.borrow().clone()) {
            let event = serde_json::json!({"s3": {"bucket": {"name": BUCKET}, "object": {"key": key}}});
            tokio::spawn(async move { node.indexer.notify(event.to_string().as_bytes()).await });
        }
    }

    /// Whether a node that was at work since then may have been out of touch for longer than its pins hold.
    pub fn may_have_lost_pins(&self, since: Instant) -> bool {
        self.pins_excused_until.lock().is_some_and(|until| since <= until)
    }

    pub fn judge(&self, verdict: anyhow::Result<()>) {
        if let Err(violation) = verdict {
            self.note("violations", format_args!("{violation:#}"));
            self.violation.send_modify(|first| _ = first.get_or_insert(format!("{violation:#}")));
        }
    }
}

/// Small enough that chunks, checkpoints, compactions and sweeps happen every few commits.
fn catalog_config() -> spoor_catalog::Config {
    spoor_catalog::Config {
        commit_timeout: Duration::from_secs(20),
        pin_lease: PIN_LEASE,
        sweep_interval: Duration::from_secs(1),
        chunk_bytes: 800,
        chunks_per_checkpoint: 3,
        ledger_block_bytes: 200,
        ledger_cache_bytes: 20_000,
        checks_uploads: true,
        before_step: panics::before_step,
        ..Default::default()
    }
}

/// With hardly any grace, so that only pins and fences stand between the collector and live data.
fn upkeep_config() -> spoor_upkeep::Config {
    spoor_upkeep::Config {
        policy: Policy { fan_in: 3, fan_in_max: 6, ..Policy::default() },
        routers: RouterPolicy { fan_in: 2, settling: Duration::ZERO, ..RouterPolicy::default() },
        merge_task_bytes: 8 << 10,
        router_draft_objects: 1,
        retired_grace: Duration::from_secs(1),
        orphan_age: ORPHAN_AGE,
        ..Default::default()
    }
}

/// A webhook that sometimes fails, before or after it has taken the message.
struct Receiver {
    world: Arc<World>,
    process: Arc<Process>,
}

impl Sender for Receiver {
    fn send(&self, request: Request) -> BoxFuture<'_, Outcome> {
        let exchange = async move {
            self.process.step().await;
            let taken = !self.world.one_in(10);
            if taken {
                let message: serde_json::Value = serde_json::from_slice(&request.body).expect("it is JSON");
                let ids =
                    message["data"]["ids"].as_array().into_iter().flatten().filter_map(|id| id.as_str());
                // A stand-in has its alert's ID.
                if message["data"]["alerts"][0]["unreadable"] != true {
                    self.world.history.lock().delivered.extend(ids.map(str::to_owned));
                }
            }
            sleep(self.world.up_to(0.1)).await;
            self.process.step().await;
            if taken && !self.world.one_in(10) {
                Outcome::Accepted
            } else {
                Outcome::Failed { reason: "status 503".into(), retry_after: None }
            }
        };
        exchange.boxed()
    }
}
