//! A sweep's indicators reach a node once, and not with every slice: it fetches them from the slice's sender. So does a
//! long list of sources, which then serves every job that names it.

use std::sync::Arc;

use bytes::Bytes;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use spoor_net::{NetError, NodeAddress, Services, Transport, call, serve};

const SERVICE: &str = "search.job";
/// Sending less than this again is cheaper than the round trip that a miss costs.
const LARGE_BYTES: usize = 64 << 10;
/// A list seldom misses, but is sent again with every slice of every hunt.
const LONG_LIST_BYTES: usize = 2 << 10;
const KEPT_BYTES: u64 = 64 << 20;

/// Cryptographic, so that no query can be made to stand in for another.
pub type JobDigest = [u8; 32];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LargeJob {
    digest: JobDigest,
    holder: NodeAddress,
}

impl LargeJob {
    pub fn of(job: &[u8]) -> Option<Self> {
        (job.len() >= LARGE_BYTES).then(|| Self::named(digest_of(job)))
    }

    pub fn named(digest: JobDigest) -> Self {
        Self { digest, holder: String::new() }
    }
}

pub fn digest_of(bytes: &[u8]) -> JobDigest {
    <Sha256 as sha2::Digest>::digest(bytes).into()
}

/// A slice can leave out only one thing, so a large job keeps its list.
pub fn leaves_out_sources(job: &[u8], list: &[u8]) -> bool {
    job.len() < LARGE_BYTES && list.len() >= LONG_LIST_BYTES
}

pub struct LargeJobs(Arc<Cache<JobDigest, Bytes, BySize>>);

#[derive(Clone)]
struct BySize;

impl Weighter<JobDigest, Bytes> for BySize {
    /// Even the largest must find room.
    fn weight(&self, _: &JobDigest, job: &Bytes) -> u64 {
        (job.len() as u64).min(KEPT_BYTES / 8)
    }
}

impl LargeJobs {
    pub fn start(services: &Services) -> Self {
        let jobs = Arc::new(Cache::with_weighter(16, KEPT_BYTES, BySize));
        let served = jobs.clone();
        services.register(SERVICE, serve(move |digest: JobDigest| std::future::ready(served.get(&digest))));
        Self(jobs)
    }

    /// Takes the job or its list out of a slice that `me` is about to send.
    pub fn leave_out(
        &self,
        large: &mut LargeJob,
        job: &mut Bytes,
        sources: &mut Option<Bytes>,
        me: &NodeAddress,
    ) {
        self.0.insert(large.digest, sources.take().unwrap_or_else(|| std::mem::take(job)));
        large.holder.clone_from(me);
    }

    pub async fn put_back(
        &self,
        large: &LargeJob,
        job: &mut Bytes,
        sources: &mut Option<Bytes>,
        transport: &dyn Transport,
    ) -> Result<(), NetError> {
        if job.is_empty() {
            *job = self.get(large, transport).await?;
        } else if job.len() < LARGE_BYTES && sources.is_none() {
            *sources = Some(self.get(large, transport).await?);
        }
        Ok(())
    }

    /// A query's first slices come together. One of them fetches it, and the others wait for that.
    async fn get(&self, large: &LargeJob, transport: &dyn Transport) -> Result<Bytes, NetError> {
        let fetch = async {
            let job: Option<Bytes> = call(transport, &large.holder, SERVICE, &large.digest).await?;
            job.ok_or_else(|| NetError(format!("{} no longer has the query", large.holder)))
        };
        self.0.get_or_insert_async(&large.digest, fetch).await
    }
}
