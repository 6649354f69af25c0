//! What every part of one node's indexer shares.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use spoor_alerts::RuleBook;
use spoor_catalog::Catalog;
use spoor_model::{Access, Environment, Source, TimeRange};
use spoor_net::{NodeAddress, Transport, call};
use spoor_store::{Abilities, Location, OpenError, Reader};
use tokio::time::{sleep, timeout};

use crate::lag::LagView;
use crate::protocol::Request;
use crate::sightings::Sightings;
use crate::views::Views;
use crate::{Config, Totals};

/// Before asking again a node that failed or did not lead.
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(200);

pub(crate) struct Node {
    pub catalog: Catalog,
    pub rules: RuleBook,
    pub transport: Arc<dyn Transport>,
    pub environment: Environment,
    pub config: Config,
    pub lag: LagView,
    pub totals: Mutex<Totals>,
    /// By place, so that connections and what hedging has learnt outlive a batch.
    pub readers: Mutex<HashMap<(String, Access), Reader>>,
    pub sightings: Sightings,
    /// By a directory's path.
    pub views: Mutex<HashMap<String, Arc<Views>>>,
}

/// Where a source's files are, or would be.
#[derive(Clone, Copy)]
pub(crate) struct Place<'a> {
    pub url: &'a str,
    pub access: &'a Access,
}

impl<'a> Place<'a> {
    pub fn of(source: &'a Source) -> Self {
        Self { url: &source.url, access: &source.settings.access }
    }
}

impl Node {
    pub fn reader(&self, Place { url, access }: Place) -> Result<Reader, OpenError> {
        let (mut readers, key) = (self.readers.lock(), (url.to_owned(), access.clone()));
        if let Some(reader) = readers.get(&key) {
            return Ok(reader.clone());
        }
        let reader = Reader::from((self.config.open)(url, access)?).with_abilities(Abilities::of(url));
        readers.insert(key, reader.clone());
        Ok(reader)
    }

    pub fn views(&self, root: &str) -> Arc<Views> {
        let new = || Arc::new(Views::new(self.catalog.clone(), self.transport.clone(), root.to_owned()));
        self.views.lock().entry(root.to_owned()).or_insert_with(new).clone()
    }

    /// The earliest and latest that it can be by the clock that dates the files there. Only for a store that
    /// never says is this node's own clock the best guess.
    pub fn time_at(&self, Place { url, access }: Place) -> TimeRange {
        let told =
            Location::parse(url).ok().and_then(|location| self.config.cloud.time_at(&location, access));
        told.unwrap_or_else(|| TimeRange::at(self.environment.now()))
    }

    /// The node that hands out leases: the leader, or its deputy.
    pub fn dispatcher(&self) -> Option<NodeAddress> {
        self.catalog.acting_leaders().borrow().clone()
    }

    /// Ends when the dispatcher is no longer this one.
    pub async fn dispatcher_replaced(&self, dispatcher: Option<&NodeAddress>) {
        if self.catalog.acting_leaders().wait_for(|now| now.as_ref() != dispatcher).await.is_err() {
            std::future::pending().await
        }
    }

    /// `None` if there is no answer in time, or as soon as another node dispatches.
    pub async fn ask_dispatcher<Q: Request>(&self, request: &Q, patience: Duration) -> Option<Q::Reply> {
        let dispatcher = self.dispatcher()?;
        tokio::select! {
            reply = timeout(patience, call(&*self.transport, &dispatcher, Q::SERVICE, request)) => reply.ok()?.ok()?,
            () = self.dispatcher_replaced(Some(&dispatcher)) => None,
        }
    }

    /// Keeps asking, through failovers, until `patience` runs out.
    pub async fn insist<Q: Request>(&self, request: &Q, patience: Duration) -> Option<Q::Reply> {
        let keep_asking = async {
            loop {
                match self.ask_dispatcher(request, patience).await {
                    Some(reply) => return reply,
                    None => sleep(RETRY_PAUSE).await,
                }
            }
        };
        timeout(patience, keep_asking).await.ok()
    }
}
