//! Lists on a real catalog, in memory.

mod formats;
mod keys;
mod large_tables;
mod reading;
mod statements;
mod updates;
mod watching;

use std::io::Cursor;
use std::ops::ControlFlow;
use std::sync::Arc;

use object_store::memory::InMemory;
use spoor_catalog::{Catalog, Member};
use spoor_lists::{Changes, Entry, Limits, List, Lists, ListsError, Rank, Update, WatchBuffers};
use spoor_model::{Clock, Environment, TimeRange, Timestamp};
use spoor_net::Services;
use spoor_net::memory::Network;
use spoor_records::{Block, Parser, ReadOptions, loose_file, read_file};
use spoor_segment::Builder;
use spoor_store::Store;
use tokio::time::Instant;

/// Follows Tokio's paused time, from long before any store's.
struct TestClock(Instant);

impl Clock for TestClock {
    fn now(&self) -> Timestamp {
        Timestamp::from_seconds(1_000_000_000).plus(self.0.elapsed())
    }
}

struct Rig {
    lists: Lists,
    catalog: Catalog,
    store: Store,
    environment: Environment,
}

fn watched() -> Update {
    Update { name: "feed".into(), watch: Some(true), is_confirmed: true, ..Update::default() }
}

fn each_block(logs: &str, mut visit: impl FnMut(&Block<'_>)) {
    let visit = |block: &Block<'_>| {
        visit(block);
        ControlFlow::Continue(())
    };
    let (file, options) =
        (loose_file("a.log", Timestamp(0)), ReadOptions { block_bytes: 300, ..ReadOptions::default() });
    read_file(logs.as_bytes(), file, &Default::default(), options, visit).unwrap();
}

impl Rig {
    async fn start(limits: Limits) -> Self {
        let (services, environment) =
            (Services::default(), Environment::seeded(1, Arc::new(TestClock(Instant::now()))));
        let (transport, store): (_, Store) =
            (Network::default().join("node", services.clone()), Arc::new(InMemory::new()));
        let me = Member::new("node", 1);
        let catalog =
            Catalog::start(store.clone(), transport, &services, me, environment.clone(), Default::default());
        let catalog = catalog.await.unwrap();
        let lists = Lists::new(catalog.clone(), store.clone(), environment.clone()).with_limits(limits);
        Self { lists, catalog, store, environment }
    }

    async fn add(&self, update: &Update, text: &str) -> Result<Changes, ListsError> {
        Ok(self.lists.update(update, Cursor::new(text.to_owned())).await?.1)
    }

    fn list(&self) -> List {
        List::named(&self.catalog.latest(), "feed").unwrap()
    }

    /// As a hunt takes them, a few at a time.
    async fn entries_after(&self, mut after: Rank) -> Vec<Entry> {
        let (list, mut all) = (self.list(), Vec::new());
        while after < list.last_rank() {
            let entries;
            (entries, after) = self.lists.entries_between(&list, after, list.last_rank(), 50).await.unwrap();
            all.extend(entries);
        }
        all
    }

    /// The record, indicator and row of each match, sorted.
    async fn matches(&self, logs: &str) -> Vec<(u64, String, String)> {
        let (watcher, mut found) = (self.lists.watcher(&self.catalog.latest()).await.unwrap(), Vec::new());
        let (mut builder, mut parser, mut buffers) =
            (Builder::default(), Parser::default(), WatchBuffers::default());
        each_block(logs, |block| {
            builder.start_block(block);
            block.records().for_each(|raw| builder.add_record(&parser.parse(block, raw)));
            builder.end_block(block.info(TimeRange::ALL), block.sidecar());
            let matched =
                watcher.each_match(block, [&builder.take()].into_iter(), &mut buffers, |record, it| {
                    found.push((
                        record.number(),
                        it.entry.listed.text.clone(),
                        it.entry.listed.row.to_string(),
                    ));
                });
            matched.unwrap();
        });
        found.sort();
        found
    }
}
