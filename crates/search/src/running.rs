//! The queries that a node coordinates, so that they can be listed and cancelled from any node.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use spoor_catalog::Catalog;
use spoor_net::{NodeAddress, Services, Transport, call, serve};
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use crate::{QueryState, RunningQuery};

const SERVICE: &str = "search.queries";
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
const NODES_AT_ONCE: usize = 128;
const MOST_TEXT_BYTES: usize = 1 << 10;

pub struct Running {
    catalog: Catalog,
    transport: Arc<dyn Transport>,
    own: Arc<Own>,
}

type Own = Mutex<HashMap<String, Entry>>;

struct Entry {
    query: RunningQuery,
    started: Instant,
    cancelled: CancellationToken,
}

/// Keeps a query in the list until it is dropped.
pub struct Listing {
    own: Arc<Own>,
    id: String,
    pub cancelled: CancellationToken,
}

#[derive(Serialize, Deserialize)]
pub struct Request {
    /// Only this principal's queries.
    pub user: Option<String>,
    /// Only the query with this ID, which is also cancelled.
    pub cancel: Option<String>,
}

/// The queries of a cluster, oldest first.
#[derive(Debug, Default)]
pub struct Queries {
    pub running: Vec<RunningQuery>,
    /// Nodes whose queries are not known, with the reason.
    pub silent: Vec<(NodeAddress, String)>,
}

impl Running {
    pub fn start(catalog: Catalog, transport: Arc<dyn Transport>, services: &Services) -> Self {
        let own = Arc::<Own>::default();
        let served = own.clone();
        services.register(SERVICE, serve(move |request| std::future::ready(answer(&served, &request))));
        Self { catalog, transport, own }
    }

    pub fn add(&self, user: &str, text: &str, started: Instant) -> Listing {
        let (id, cancelled) = (format!("{:016x}", RandomState::new().hash_one(())), CancellationToken::new());
        let query = RunningQuery {
            id: id.clone(),
            node: self.catalog.me().address.clone(),
            user: user.into(),
            query: text[..text.floor_char_boundary(MOST_TEXT_BYTES)].into(),
            ..RunningQuery::default()
        };
        self.own.lock().insert(id.clone(), Entry { query, started, cancelled: cancelled.clone() });
        Listing { own: self.own.clone(), id, cancelled }
    }

    pub async fn ask_all(&self, request: &Request) -> Queries {
        let (me, members) = (&self.catalog.me().address, self.catalog.members());
        // A node that is cut off from the others still answers its clients.
        let silent = timeout(ANSWER_WITHIN, self.catalog.silent_nodes()).await.unwrap_or_default();
        let nodes =
            members.iter().map(|it| it.address.clone()).chain(silent.into_iter().map(|(node, _)| node));
        let others = std::collections::BTreeSet::from_iter(nodes.filter(|it| it != me));
        let ask = |node: NodeAddress| async move {
            let reply =
                timeout(ANSWER_WITHIN, call::<_, Vec<_>>(&*self.transport, &node, SERVICE, request)).await;
            (node, reply)
        };
        let mut replies = stream::iter(others).map(ask).buffer_unordered(NODES_AT_ONCE);
        let mut queries = Queries { running: answer(&self.own, request), silent: Vec::new() };
        while let Some((node, reply)) = replies.next().await {
            match reply {
                Ok(Ok(running)) => queries.running.extend(running),
                Ok(Err(error)) => queries.silent.push((node, error.to_string())),
                Err(_) => queries.silent.push((node, "it did not answer in time".into())),
            }
        }
        queries.running.sort_by(|a, b| b.elapsed_seconds.total_cmp(&a.elapsed_seconds));
        queries
    }
}

fn answer(own: &Own, Request { user, cancel }: &Request) -> Vec<RunningQuery> {
    let is_meant = |Entry { query, cancelled, .. }: &&Entry| {
        user.as_ref().is_none_or(|user| *user == query.user)
            && cancel.as_ref().is_none_or(|id| *id == query.id)
            && !cancelled.is_cancelled()
    };
    let tell = |entry: &Entry| {
        if cancel.is_some() {
            entry.cancelled.cancel();
        }
        RunningQuery { elapsed_seconds: entry.started.elapsed().as_secs_f64(), ..entry.query.clone() }
    };
    own.lock().values().filter(is_meant).map(tell).collect()
}

impl Listing {
    pub fn set_state(&self, state: QueryState) {
        self.change(|query| query.state = state);
    }

    pub fn set_progress(&self, lines: u64, scanned_bytes: u64) {
        self.change(|query| (query.lines, query.scanned_bytes) = (lines, scanned_bytes));
    }

    fn change(&self, change: impl FnOnce(&mut RunningQuery)) {
        self.own.lock().get_mut(&self.id).map(|entry| &mut entry.query).map(change);
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        self.own.lock().remove(&self.id);
    }
}
