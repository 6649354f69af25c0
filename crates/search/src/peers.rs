//! The other nodes as this one knows them: who they are, how they answer, and how much they have been given.

use std::collections::{BTreeSet, HashSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use spoor_catalog::{Catalog, Member, SIXTH};
use spoor_net::{NodeAddress, Services, Transport, call, serve};

use crate::schedule::health::{Health, Standing};
use crate::schedule::placement::{Assignment, Neighbours, Peer, Placement};

const SERVICE: &str = "search.ping.2";
/// Of format 5. Its answer is empty, so no node can tell that its own link is the slow one.
const PING: &str = "search.ping";
/// Stands for a peer's usual round trip, and is longer than any of this node's.
const UNTOLD: Duration = Duration::from_hours(1);
/// A node's pings cost the same in a cluster of any size. They also keep its connections open, without which
/// a node that seldom coordinates would begin most hunts with handshakes.
const BETWEEN_PINGS: Duration = Duration::from_millis(50);

pub struct Peers {
    pub placement: Placement,
    catalog: Catalog,
    transport: Arc<dyn Transport>,
    health: Arc<Mutex<Health>>,
    neighbours: Mutex<(Arc<[Member]>, Arc<Neighbours>)>,
}

impl Peers {
    pub fn start(catalog: Catalog, transport: Arc<dyn Transport>, services: &Services) -> Arc<Self> {
        let health = Arc::<Mutex<Health>>::default();
        let served = health.clone();
        services.register(SERVICE, serve(move |()| std::future::ready(served.lock().usual_round_trip())));
        services.register(PING, serve(|(): ()| std::future::ready(())));
        let neighbours = Mutex::new(survey(&catalog));
        let peers =
            Arc::new(Self { placement: Placement::default(), catalog, transport, health, neighbours });
        tokio::spawn(Self::ping_in_turn(Arc::downgrade(&peers)));
        peers
    }

    pub fn neighbours(&self) -> Arc<Neighbours> {
        let mut known = self.neighbours.lock();
        if !Arc::ptr_eq(&known.0, &self.catalog.members()) {
            *known = survey(&self.catalog);
            let members: HashSet<_> = known.0.iter().map(|member| &member.address).collect();
            self.health.lock().retain(|node| members.contains(node));
        }
        known.1.clone()
    }

    /// See [`Placement::assign`].
    pub fn assign(&self, workers: usize, tried: &[NodeAddress]) -> Assignment {
        self.placement.assign(&self.neighbours(), workers, tried, |node| self.is_out(node))
    }

    pub fn is_out(&self, node: &NodeAddress) -> bool {
        let health = self.health.lock();
        if self.is_me(node) { health.has_slow_link() } else { health.is_out(node) }
    }

    /// Whether the slices that it has should leave it. Not giving it new ones costs nothing, and takes less.
    pub fn is_lost(&self, node: &NodeAddress) -> bool {
        let health = self.health.lock();
        if self.is_me(node) { health.has_slow_link() } else { health.is_lost(node) }
    }

    pub fn harmless_silence(&self) -> Duration {
        self.health.lock().harmless_silence()
    }

    pub fn standing(&self, node: &NodeAddress) -> Standing {
        match self.is_out(node) {
            false => Standing::Fit,
            true if self.health.lock().is_dead(node) => Standing::Dead,
            true => Standing::Out,
        }
    }

    pub fn usual_round_trip(&self) -> Duration {
        self.health.lock().usual_round_trip()
    }

    /// Those that are out, and those that have lately failed slices.
    pub fn avoided(&self) -> BTreeSet<NodeAddress> {
        let failing = self.placement.avoided();
        self.health.lock().peers_out().cloned().chain(failing).collect()
    }

    /// Unless it has just been. A node that has a slice is pinged out of turn, so that a fault shows at once.
    pub fn ping(&self, node: &NodeAddress) {
        if self.is_me(node) || !self.health.lock().begin_ping(node) {
            return;
        }
        let (transport, health, node) = (self.transport.clone(), self.health.clone(), node.clone());
        let format = self.catalog.format();
        tokio::spawn(async move {
            let answer = match format {
                SIXTH.. => call(&*transport, &node, SERVICE, &()).await,
                _ => call(&*transport, &node, PING, &()).await.map(|()| UNTOLD),
            };
            health.lock().end_ping(&node, answer.ok());
        });
    }

    fn is_me(&self, node: &NodeAddress) -> bool {
        *node == self.catalog.me().address
    }

    async fn ping_in_turn(peers: Weak<Self>) {
        let mut round = BTreeSet::new();
        while let Some(peers) = peers.upgrade() {
            if round.is_empty() {
                round.extend(peers.neighbours().likely_peers().cloned());
                // They get no slices, so nothing else would show that they are back.
                round.extend(peers.health.lock().peers_out().cloned());
            }
            if let Some(node) = round.pop_first() {
                peers.ping(&node);
            }
            let looks = peers.health.lock().link();
            peers.catalog.observe_link(looks);
            drop(peers);
            tokio::time::sleep(BETWEEN_PINGS).await;
        }
    }
}

fn survey(catalog: &Catalog) -> (Arc<[Member]>, Arc<Neighbours>) {
    let peer = |member: &Member| Peer { address: member.address.clone(), cores: member.cores as usize };
    let members = catalog.members();
    let working = members.iter().filter(|member| member.cores > 0);
    let neighbours = Neighbours::new(&peer(catalog.me()), working.map(peer).collect());
    (members, Arc::new(neighbours))
}
