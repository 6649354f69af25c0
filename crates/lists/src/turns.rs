//! Lets a change of a list commit, however often others change it.
//!
//! A change starts again if another commits first, so a long one would never end beside short ones. Once it has been
//! overtaken it takes the list's *turn*, a register that every other change waits for before it starts. The turn
//! decides only who waits: a commit is still refused if its list has changed.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use spoor_catalog::{Catalog, Command, CommitError, Refusal, RegisterChange, RegisterUpdate};
use spoor_model::Seq;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use crate::error::Result;

const PREFIX: &str = "list-turn/";
const RENEWED_EVERY: Duration = Duration::from_secs(3);
/// A turn that has not been renewed for so long, by the clock of whoever waits, is that of a node that has died.
const ABANDONED_AFTER: Duration = Duration::from_secs(15);
const LOOKED_AT_EVERY: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub(crate) struct Turns {
    catalog: Catalog,
    /// The version of each turn that is taken, and when this node first saw that.
    seen: Arc<Mutex<HashMap<String, (Seq, Instant)>>>,
}

/// One change's place among the others. Dropping it gives the turn back.
pub(crate) struct Attempts<'a> {
    turns: &'a Turns,
    list: &'a str,
    has_tried: bool,
    held: Option<oneshot::Sender<()>>,
}

impl Turns {
    pub fn new(catalog: Catalog) -> Self {
        Self { catalog, seen: Arc::default() }
    }

    pub fn attempts<'a>(&'a self, list: &'a str) -> Attempts<'a> {
        Attempts { turns: self, list, has_tried: false, held: None }
    }

    pub async fn is_taken(&self, list: &str) -> Result<bool> {
        let Some(version) = self.catalog.latest().register(&format!("{PREFIX}{list}")).map(|it| it.version)
        else {
            self.seen.lock().remove(list);
            return Ok(false);
        };
        let since = {
            let mut seen = self.seen.lock();
            let since = seen.get(list).filter(|it| it.0 == version).map_or_else(Instant::now, |it| it.1);
            seen.insert(list.to_owned(), (version, since));
            since
        };
        Ok(since.elapsed() < ABANDONED_AFTER
            || self.change(list, Some(version), RegisterChange::Delete).await?.is_none())
    }

    /// Gives the new version, or None if another has changed it first.
    async fn change(&self, list: &str, expected: Option<Seq>, change: RegisterChange) -> Result<Option<Seq>> {
        let registers = vec![RegisterUpdate { name: format!("{PREFIX}{list}"), expected, change }];
        match self.catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await {
            Ok(committed) => Ok(Some(committed.seq)),
            Err(CommitError::Refused(Refusal::RegisterChanged(_))) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    async fn take(&self, list: &str, expected: Option<Seq>) -> Result<Option<Seq>> {
        self.change(list, expected, RegisterChange::Set { value: Default::default(), blobs: Vec::new() })
            .await
    }

    async fn hold(self, list: String, mut version: Seq, mut is_wanted: oneshot::Receiver<()>) -> Result<()> {
        while timeout(RENEWED_EVERY, &mut is_wanted).await.is_err() {
            let Some(renewed) = self.take(&list, Some(version)).await? else { return Ok(()) };
            version = renewed;
        }
        self.change(&list, Some(version), RegisterChange::Delete).await.map(drop)
    }
}

impl Attempts<'_> {
    /// Comes before each attempt.
    pub async fn wait(&mut self) -> Result<()> {
        let needs_turn = std::mem::replace(&mut self.has_tried, true);
        while self.held.as_ref().is_none_or(oneshot::Sender::is_closed) {
            if self.turns.is_taken(self.list).await? {
                sleep(LOOKED_AT_EVERY).await;
            } else if !needs_turn {
                break;
            } else if let Some(version) = self.turns.take(self.list, None).await? {
                let (held, is_wanted) = oneshot::channel();
                tokio::spawn(self.turns.clone().hold(self.list.to_owned(), version, is_wanted));
                self.held = Some(held);
            } else {
                sleep(LOOKED_AT_EVERY).await;
            }
        }
        Ok(())
    }
}
