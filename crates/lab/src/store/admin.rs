//! A client for the store's own endpoints.

use futures::future::try_join_all;

use super::{Faults, Stats};

// No bucket's name can start with an underscore.
pub(super) const COPIES_PATH: &str = "/_lab/copies";
pub(super) const FAULTS_PATH: &str = "/_lab/faults";
pub(super) const STATS_PATH: &str = "/_lab/stats";

/// Faults and counters belong to the process that a client talks to, so this takes all of those.
#[derive(Clone)]
pub struct Admin {
    endpoints: Vec<String>,
    http: reqwest::Client,
}

impl Admin {
    pub fn new(endpoints: Vec<String>) -> Admin {
        Admin { endpoints, http: crate::http_client() }
    }

    /// Replaces the faults. Each process gets its own seed, or they would all fail in step.
    pub async fn set_faults(&self, faults: &Faults) -> anyhow::Result<()> {
        let calls = self.endpoints.iter().zip(0..).map(|(endpoint, nth)| async move {
            let faults = Faults { seed: faults.seed.wrapping_add(nth), ..faults.clone() };
            self.http.put(format!("{endpoint}{FAULTS_PATH}")).json(&faults).send().await?.error_for_status()
        });
        Ok(try_join_all(calls).await.map(drop)?)
    }

    pub async fn stats(&self) -> anyhow::Result<Stats> {
        let calls = self.endpoints.iter().map(|endpoint| async move {
            self.http.get(format!("{endpoint}{STATS_PATH}")).send().await?.json::<Stats>().await
        });
        let all = try_join_all(calls).await?;
        Ok(all.iter().fold(Stats::default(), |sum, stats| sum.combine(stats, u64::saturating_add)))
    }
}
