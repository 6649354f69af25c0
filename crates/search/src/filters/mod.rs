//! Rules out the segments that are too young for a router, by filters of their keys that nodes keep in memory.
//!
//! At a peak such segments are three in four of a hunt's lookups, and each lives for seconds. A node coordinates too few
//! hunts in that time to repay a filter of its own, so each filter has one *keeper*, which every coordinator asks while
//! it reads the routers. That is the node that wrote the segment, which need not read it back, or else one of a few.
//! A segment is skipped only if a keeper says that it cannot match. See `journal/fresh-segments.md`.

mod inquiry;
mod keeper;
mod placement;
mod stock;

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use spoor_catalog::{Catalog, SIXTH, Segment};
use spoor_model::Seq;
use spoor_net::{NetError, NodeAddress, Services, Transport, call_stream, serve_stream};
use spoor_segment::{BuiltSegment, SoughtKeys};
use tokio_util::task::AbortOnDropHandle;

use self::inquiry::Inquiry;
pub use self::keeper::Verdicts;
use self::keeper::{FilterRequest, Keeper};
use self::placement::{Keepers, gets_filter};
use self::stock::SLOWEST_BUILD;
use crate::metrics::FilterTotals;
use crate::peers::Peers;
use crate::protocol::Lane;
use crate::segment_groups::KnownGroups;
use crate::{Config, OwnReads};

const SERVICE: &str = "search.filters.1";

pub struct Filters {
    catalog: Catalog,
    transport: Arc<dyn Transport>,
    peers: Arc<Peers>,
    budget: u64,
    keeper: Arc<Keeper>,
    _building: AbortOnDropHandle<()>,
}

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
        // Small hunts wait for the newest filters, and their slices go to the last thread last.
        let _building = AbortOnDropHandle::new(threads[Lane::Quick as usize].last()?.spawn(building));
        let served = keeper.clone();
        services.register(SERVICE, serve_stream(move |request| served.clone().answer(request)));
        let (catalog, transport, peers) = (catalog.clone(), transport.clone(), peers.clone());
        Some(Self { catalog, transport, peers, budget: config.filter_bytes, keeper, _building })
    }

    /// Nodes of format 5 keep none.
    pub fn may_have_one(&self, segment: &Segment) -> bool {
        self.catalog.format() >= SIXTH && gets_filter(segment, self.budget)
    }

    /// One verdict for each of the segments, which are of the snapshot at `seq`.
    pub fn ask(&self, sought: SoughtKeys, segments: &[&Segment], seq: Seq) -> BoxStream<'static, Verdicts> {
        let (me, keeper, transport) =
            (self.catalog.me().address.clone(), self.keeper.clone(), self.transport.clone());
        let call = move |node: &NodeAddress, request: FilterRequest| match *node == me {
            true => keeper.clone().answer(request).map(Ok::<_, NetError>).boxed(),
            false => call_stream(&*transport, node, SERVICE, &request),
        };
        let keepers = Keepers::of(segments.iter().map(|it| it.meta.id), &self.catalog);
        Inquiry::new(keepers, self.peers.clone(), Box::new(call), sought, segments, seq).verdicts()
    }

    /// By then keepers call any build overdue, and a stand-in for one that is out has had time for its own.
    pub fn patience(&self) -> Duration {
        SLOWEST_BUILD + 2 * self.peers.usual_round_trip()
    }

    /// Its filter is then ready by the time that it is committed.
    pub fn keep(&self, written: &BuiltSegment) {
        let id = written.meta.id;
        if Keepers::of([id], &self.catalog).first(id) == Some(&self.catalog.me().address) {
            self.keeper.keep(written);
        }
    }

    pub fn totals(&self) -> FilterTotals {
        self.keeper.totals()
    }
}
