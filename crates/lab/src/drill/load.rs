//! The steady load under every drill: files that land, searches and changes, on sound and troubled nodes alike.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use rand::seq::IndexedRandom;
use tokio_util::sync::CancellationToken;

use super::clients::{Clients, any_of};
use super::lines::{self, ROUND};
use super::site::{EVERY_NODE, put};
use super::{BUCKET_SOURCES, PATIENCE};

const LINES_PER_FILE: u64 = 6;

#[derive(Default)]
pub struct Load {
    files: AtomicU64,
    pub ended: CancellationToken,
}

impl Load {
    /// Until it is `ended`. `sources` are those to search.
    pub async fn run(&self, clients: &Clients, sources: &[&str]) -> anyhow::Result<()> {
        let landing = async {
            let _end_at_an_error = self.ended.drop_guard_ref();
            while self.rest(400).await {
                self.land(clients).await?;
            }
            anyhow::Ok(())
        };
        let searching = self.every(500, async || {
            let source = sources.choose(&mut rand::rng()).expect("there are sources");
            clients.search(any_of(&EVERY_NODE), source, rand::random_bool(0.3)).await.map(drop)
        });
        let changing = self.every(2000, async || clients.create_token(any_of(&EVERY_NODE)).await);
        tokio::join!(landing, searching, changing).0
    }

    /// False once the load has ended.
    pub async fn rest(&self, milliseconds: u64) -> bool {
        let rest = tokio::time::sleep(Duration::from_millis(milliseconds));
        self.ended.run_until_cancelled(rest).await.is_some()
    }

    /// A call that hangs holds up no other. The history has what came of each.
    async fn every(&self, milliseconds: u64, call: impl AsyncFn() -> anyhow::Result<()>) {
        let ticks = futures::stream::unfold((), async |()| self.rest(milliseconds).await.then_some(((), ())));
        let calls =
            ticks.for_each_concurrent(None, async |()| drop(tokio::time::timeout(PATIENCE, call()).await));
        self.ended.run_until_cancelled(calls).await;
    }

    async fn land(&self, clients: &Clients) -> anyhow::Result<()> {
        let (file, sources) = (self.files.load(Relaxed), BUCKET_SOURCES.len() as u64);
        let (source, first) = (BUCKET_SOURCES[(file % sources) as usize], file / sources * LINES_PER_FILE);
        let (start, time) = (clients.history.now(), lines::now());
        let lines: Vec<_> = (first..first + LINES_PER_FILE).map(|it| lines::line(source, it, time)).collect();
        let text: String = lines.iter().flat_map(|line| [&line.text, "\n"]).collect();
        put(&clients.site.logs, &format!("{source}/{first:06}.log"), text).await?;
        clients.wrote(start, source, time, lines);
        self.files.fetch_add(1, Relaxed);
        Ok(())
    }

    const FILES_PER_ROUND: u64 = BUCKET_SOURCES.len() as u64 * ROUND.div_ceil(LINES_PER_FILE);

    /// Returns once new lines in every source have raised alerts of both rules.
    pub async fn await_round(&self) {
        let until = self.files.load(Relaxed) + Self::FILES_PER_ROUND;
        while self.files.load(Relaxed) < until && self.rest(100).await {}
    }

    /// The same, at once, after the load has ended.
    pub async fn land_round(&self, clients: &Clients) -> anyhow::Result<()> {
        for _ in 0..Self::FILES_PER_ROUND {
            self.land(clients).await?;
        }
        Ok(())
    }
}
