//! One node's link to all others, which can be cut or slowed.
//!
//! It is made of proxies, which cost CPU for every byte. So they stand only where that node's traffic passes, and
//! only in runs that need them.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use nix::unistd::Pid;
use tokio::sync::watch;

use crate::harness::proxy::{self, Proxy, Route};
use crate::harness::{Node, Setup, Throttle};

const SLOW_BITS_PER_SECOND: f64 = 100e6;
/// Of what the node sends.
const SLOW_DELAY: Duration = Duration::from_millis(200);

pub struct Link {
    node: usize,
    wire: Arc<Wire>,
    /// One for each node, at the address that it gives its peers.
    entrances: Vec<Proxy>,
    to_store: Option<Proxy>,
}

struct Wire {
    cut: watch::Sender<bool>,
    sending: Arc<Throttle>,
    receiving: Arc<Throttle>,
    /// Locked while the node starts, since it makes lasting connections before its ID is known here.
    process: tokio::sync::Mutex<Option<Pid>>,
}

impl Wire {
    fn outgoing(&self) -> Route {
        Route {
            cuts: vec![self.cut.subscribe()],
            out: Some(self.sending.clone()),
            back: Some(self.receiving.clone()),
        }
    }

    fn incoming(&self) -> Route {
        let Route { cuts, out, back } = self.outgoing();
        Route { cuts, out: back, back: out }
    }
}

impl Link {
    pub fn of_node(node: usize) -> Link {
        let wire = Arc::new(Wire {
            cut: watch::Sender::new(false),
            sending: Throttle::new(SLOW_BITS_PER_SECOND, SLOW_DELAY).into(),
            receiving: Throttle::new(SLOW_BITS_PER_SECOND, Duration::ZERO).into(),
            process: Default::default(),
        });
        Link { node, wire, entrances: Vec::new(), to_store: None }
    }

    pub fn set_slow(&self, is_slow: bool) {
        self.wire.sending.switch(is_slow);
        self.wire.receiving.switch(is_slow);
    }

    pub fn set_cut(&self, is_cut: bool) {
        self.wire.cut.send_replace(is_cut);
    }

    pub async fn start_node(&mut self, nth: usize, setup: &Setup, store: &str) -> anyhow::Result<Node> {
        let (mut setup, wire, is_troubled) = (setup.clone(), self.wire.clone(), nth == self.node);
        let entrance = if is_troubled {
            let to_store = self.to_store.insert(Proxy::start_with(wire.outgoing()).await?);
            to_store.lead_to(store)?;
            setup.s3_endpoint = Some(format!("https://{}", to_store.address));
            Proxy::start_with(wire.incoming()).await?
        } else {
            Proxy::start(move |from, to| {
                let wire = wire.clone();
                let route = tokio::task::spawn_blocking(move || {
                    let troubled = Vec::from_iter(*wire.process.blocking_lock());
                    proxy::caller(from, to, &[troubled]).map_or_else(Route::default, |_| wire.outgoing())
                });
                route.map(Result::unwrap_or_default).boxed()
            })
            .await?
        };
        setup.node_args.push(format!("--advertise={}", entrance.address));
        let process = if is_troubled { Some(self.wire.process.lock().await) } else { None };
        let node = Node::start(&setup).await?;
        if let Some(mut process) = process {
            *process = Some(node.process.id());
        }
        entrance.lead_to(node.client.url())?;
        self.entrances.push(entrance);
        Ok(node)
    }

    /// None for a sound node, which clients reach directly.
    pub fn url_of(&self, nth: usize) -> Option<String> {
        (nth == self.node).then(|| format!("http://{}", self.entrances[nth].address))
    }
}
