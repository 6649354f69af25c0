//! Spoor, with its defaults.

use std::sync::Arc;

use anyhow::Context;
use async_trait::async_trait;
use serde_json::json;

use super::contender::{Caches, Contender, HUNT_LIMIT, Indexed, Order, Searcher, Site};
use super::logs::Logs;
use crate::bench::settle;
use crate::harness::{Cluster, Setup};

pub struct Spoor {
    name: String,
    setup: Setup,
}

impl Spoor {
    pub fn new(site: Site) -> Spoor {
        let setup = Setup {
            spoor: site.program,
            index: format!("s3://{}", site.name),
            s3_endpoint: Some(site.s3_endpoint),
            node_args: Vec::new(),
            logs: site.directory,
        };
        Spoor { name: site.name, setup }
    }
}

#[async_trait(?Send)]
impl Contender for Spoor {
    fn name(&self) -> &str {
        &self.name
    }

    async fn index(&mut self, logs: &Arc<Logs>) -> anyhow::Result<Indexed> {
        let cluster = Cluster::start(self.setup.clone(), 1).await?;
        for source in logs.truth.sources() {
            cluster.add_source(source.name(), &format!("s3://logs/{}", source.name())).await?;
        }
        cluster.wait_until_indexed().await?;
        let (status, _) = settle(&cluster).await?;
        let figure = |name: &str| status[name].as_u64().with_context(|| format!("the status has no {name}"));
        Ok(Indexed {
            cpu_seconds: cluster.usage().cpu_seconds,
            records: figure("records")?,
            stored_bytes: figure("index_bytes")?,
            pieces: figure("segments")?,
        })
    }

    async fn start(&self, _: Caches) -> anyhow::Result<Box<dyn Searcher>> {
        let cluster = Cluster::start(self.setup.clone(), 1).await?;
        cluster.wait_until_indexed().await?;
        Ok(Box::new(cluster))
    }
}

#[async_trait(?Send)]
impl Searcher for Cluster {
    fn cpu_seconds(&self) -> f64 {
        self.usage().cpu_seconds
    }

    async fn hunt(&self, value: &str, _: Order) -> anyhow::Result<Vec<String>> {
        let answer = self.client(0).search_with(&json!({ "query": value, "limit": HUNT_LIMIT })).await?;
        answer.complete_lines()?;
        Ok(answer.lines.into_iter().map(|line| line.raw).collect())
    }

    async fn count_matches(&self, pattern: &str) -> anyhow::Result<Option<u64>> {
        self.client(0).search(&format!("/{pattern}/ | count")).await?.count().map(Some)
    }
}
