//! A network inside one process, with faults, for tests and simulations.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::sync::watch;

use crate::call::failed;
use crate::{Frames, NetError, NodeAddress, Services, Transport};

#[derive(Clone, Default)]
pub struct Network(Arc<watch::Sender<Wiring>>);

#[derive(Default)]
struct Wiring {
    /// With the number of the join, so that a restarted node does not inherit calls.
    nodes: BTreeMap<NodeAddress, (u64, Services)>,
    joins: u64,
    /// From, to.
    cut: BTreeSet<(NodeAddress, NodeAddress)>,
    isolated: BTreeSet<NodeAddress>,
    muted: BTreeSet<NodeAddress>,
    delay: Duration,
    /// On top of that, by sender.
    lags: BTreeMap<NodeAddress, Duration>,
}

impl Network {
    /// Makes `services` reachable at `address`, and gives that node's way out.
    pub fn join(&self, address: &str, services: Services) -> Arc<dyn Transport> {
        self.0.send_modify(|wiring| {
            wiring.joins += 1;
            wiring.nodes.insert(address.to_owned(), (wiring.joins, services));
        });
        Arc::new(Endpoint { network: self.clone(), me: address.to_owned() })
    }

    /// As when a process dies: calls to it fail at once, those under way too.
    pub fn leave(&self, address: &str) {
        self.0.send_modify(|wiring| drop(wiring.nodes.remove(address)));
    }

    /// Holds back, in silence, what `from` sends to `to`, until [`Self::heal`].
    pub fn cut(&self, from: &str, to: &str) {
        self.0.send_modify(|wiring| _ = wiring.cut.insert((from.to_owned(), to.to_owned())));
    }

    /// Cuts a node off from every other, both ways.
    pub fn isolate(&self, address: &str) {
        self.0.send_modify(|wiring| _ = wiring.isolated.insert(address.to_owned()));
    }

    /// Holds back the calls that a node makes, but not its replies.
    pub fn mute(&self, address: &str) {
        self.0.send_modify(|wiring| _ = wiring.muted.insert(address.to_owned()));
    }

    pub fn heal(&self) {
        self.0.send_modify(|wiring| {
            wiring.cut.clear();
            wiring.isolated.clear();
            wiring.muted.clear();
        });
    }

    /// How long each request and each reply travels.
    pub fn set_delay(&self, delay: Duration) {
        self.0.send_modify(|wiring| wiring.delay = delay);
    }

    /// Makes all that one node sends travel this much longer.
    pub fn set_lag(&self, address: &str, lag: Duration) {
        self.0.send_modify(|wiring| _ = wiring.lags.insert(address.to_owned(), lag));
    }

    async fn wait_until(&self, condition: impl FnMut(&Wiring) -> bool) {
        let _ = self.0.subscribe().wait_for(condition).await;
    }

    async fn travel(&self, from: &NodeAddress, to: &NodeAddress) {
        let lag = self.0.borrow().lags.get(from).copied().unwrap_or_default();
        let delay = self.0.borrow().delay + lag;
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let link = (from.clone(), to.clone());
        let blocked = |wiring: &Wiring| {
            wiring.cut.contains(&link) || wiring.isolated.contains(from) || wiring.isolated.contains(to)
        };
        self.wait_until(|wiring| from == to || !blocked(wiring)).await;
    }
}

struct Endpoint {
    network: Network,
    me: NodeAddress,
}

struct Call {
    network: Network,
    caller: NodeAddress,
    callee: NodeAddress,
}

impl Call {
    async fn start(self, service: String, request: Bytes) -> Frames {
        self.network.wait_until(|it| self.caller == self.callee || !it.muted.contains(&self.caller)).await;
        self.network.travel(&self.caller, &self.callee).await;
        let Some((join, services)) = self.network.0.borrow().nodes.get(&self.callee).cloned() else {
            return failed(NetError(format!("{}: connection refused", self.callee)));
        };
        let replies = services.dispatch(&service, request);
        stream::unfold(Some((self, replies)), move |state| async move {
            let (call, mut replies) = state?;
            let gone = |wiring: &Wiring| wiring.nodes.get(&call.callee).is_none_or(|node| node.0 != join);
            let reply = tokio::select! {
                biased;
                () = call.network.wait_until(gone) => {
                    return Some((Err(NetError(format!("{}: connection reset", call.callee))), None));
                }
                reply = replies.next() => reply,
            };
            call.network.travel(&call.callee, &call.caller).await;
            Some((reply?, Some((call, replies))))
        })
        .boxed()
    }
}

impl Transport for Endpoint {
    fn open(&self, node: &NodeAddress, service: &str, request: Bytes) -> Frames {
        let call = Call { network: self.network.clone(), caller: self.me.clone(), callee: node.clone() };
        stream::once(call.start(service.to_owned(), request)).flatten().boxed()
    }
}
