//! Rules out the segments that are too young for a router, by filters of their keys that a few nodes keep in memory.
//!
//! At a peak such segments are three in four of a hunt's lookups, and each lives for seconds. A node coordinates too few
//! hunts in that time to repay a filter of its own, so each filter has one *keeper*, which every coordinator asks while
//! it reads the routers. A segment is skipped only if its keeper answers in time that it cannot match. See
//! `journal/fresh-segments.md`.

mod keeper;
mod placement;
mod stock;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use spoor_catalog::{Catalog, Snapshot};
use spoor_model::SegmentId;
use spoor_net::{NodeAddress, Services, Transport, call, serve};
use spoor_segment::{Plan, SoughtKeys};
use tokio_util::task::AbortOnDropHandle;

use self::keeper::{Keeper, Request};
use self::placement::{Keepers, gets_filter};
use crate::metrics::FilterTotals;
use crate::peers::Peers;
use crate::protocol::Lane;
use crate::segment_groups::KnownGroups;
use crate::{Config, OwnReads};

const SERVICE: &str = "search.filters.1";
/// About when the routers will have answered, so a silent keeper hardly delays a hunt.
const PATIENCE: Duration = Duration::from_millis(50);

pub struct Filters {
    catalog: Catalog,
    transport: Arc<dyn Transport>,
    peers: Arc<Peers>,
    budget: u64,
    segments_min: usize,
    keeper: Arc<Keeper>,
    _building: AbortOnDropHandle<()>,
}

/// What one query asks of each keeper.
pub struct Requests(Vec<(NodeAddress, Request)>);

impl Filters {
    /// None on a node that does not read the store itself.
    pub fn start(
        catalog: &Catalog,
        groups: &Arc<KnownGroups>,
        transport: &Arc<dyn Transport>,
        services: &Services,
        peers: &Arc<Peers>,
        index_url: &str,
        config: &Config,
    ) -> Option<Self> {
        let OwnReads { opener, threads } = config.own_reads.as_ref()?;
        let keeper = Arc::new(Keeper::new(config.filter_bytes));
        let building = keeper.clone().run(catalog.clone(), groups.clone(), opener.clone(), index_url.into());
        // Slices go to the last thread last.
        let _building = AbortOnDropHandle::new(threads[Lane::Large as usize].last()?.spawn(building));
        let served = keeper.clone();
        services.register(SERVICE, serve(move |request| std::future::ready(served.rule_out(request))));
        let (catalog, transport, peers) = (catalog.clone(), transport.clone(), peers.clone());
        let (budget, segments_min) = (config.filter_bytes, config.filtered_segments_min);
        Some(Self { catalog, transport, peers, budget, segments_min, keeper, _building })
    }

    /// None if asking cannot pay. `loose` are the query's segments that no router answers for.
    pub fn requests(&self, plans: &[Plan], snapshot: &Snapshot, loose: &[SegmentId]) -> Option<Requests> {
        let loose = loose.iter().filter_map(|&id| snapshot.segment(id));
        let small = Vec::from_iter(loose.filter(|it| gets_filter(it, self.budget)).map(|it| it.meta.id));
        if small.len() < self.segments_min {
            return None;
        }
        let (sought, members) = (SoughtKeys::of(plans)?, self.catalog.members());
        let (keepers, mut shares) = (Keepers::among(&members), BTreeMap::<_, Vec<_>>::new());
        for id in small {
            shares.entry(keepers.of(id)?).or_default().push(id);
        }
        shares.retain(|node, _| self.is_me(node) || !self.peers.is_out(node));
        let request = |segments| Request { sought: sought.clone(), segments };
        Some(Requests(shares.into_iter().map(|(node, segments)| (node.clone(), request(segments))).collect()))
    }

    /// The segments that cannot hold a match, in order.
    pub async fn rule_out(&self, Requests(requests): Requests) -> Vec<SegmentId> {
        let mut ruled_out =
            join_all(requests.into_iter().map(|(node, it)| self.ask(node, it))).await.concat();
        ruled_out.sort_unstable();
        ruled_out
    }

    pub fn totals(&self) -> FilterTotals {
        self.keeper.totals()
    }

    async fn ask(&self, node: NodeAddress, request: Request) -> Vec<SegmentId> {
        if self.is_me(&node) {
            return self.keeper.rule_out(request);
        }
        match tokio::time::timeout(PATIENCE, call(&*self.transport, &node, SERVICE, &request)).await {
            Ok(Ok(ruled_out)) => ruled_out,
            _ => {
                self.peers.ping(&node);
                Vec::new()
            }
        }
    }

    fn is_me(&self, node: &NodeAddress) -> bool {
        *node == self.catalog.me().address
    }
}
