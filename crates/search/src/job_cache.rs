//! The large jobs that a node has been sent, so that a sweep's indicators reach it once and not with every slice.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// Sending less than this again is cheaper than the round trip that a miss costs.
const LARGE_JOB_BYTES: usize = 64 << 10;
const MOST_KEPT_BYTES: usize = 32 << 20;
/// The slice that was to bring a job may have been cancelled.
const EXPECTED_FOR: Duration = Duration::from_secs(1);

/// Cryptographic, so that no query can be made to stand in for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JobDigest([u8; 32]);

impl JobDigest {
    pub fn of_large(job: &[u8]) -> Option<Self> {
        (job.len() >= LARGE_JOB_BYTES).then(|| Self(Sha256::digest(job).into()))
    }
}

#[derive(Default)]
pub struct JobCache {
    /// The most recently used is first.
    jobs: Mutex<VecDeque<(JobDigest, Bytes)>>,
    /// Those that a parent has been asked for, and until when.
    expected: Mutex<HashMap<JobDigest, Instant>>,
    arrived: Notify,
}

impl JobCache {
    /// Remembers the job if it was `sent`, and recalls it if `sent` is empty. A query's first slices come
    /// together, so only one of them is told None and has it sent. The others wait for that.
    pub async fn resolve(&self, digest: JobDigest, sent: Bytes) -> Option<Bytes> {
        loop {
            let arrived = self.arrived.notified();
            if let Some(job) = self.find(digest, sent.clone()) {
                return Some(job);
            }
            _ = timeout_at(self.expected_until(digest)?, arrived).await;
        }
    }

    /// None if it was not expected, which it is from now on.
    fn expected_until(&self, digest: JobDigest) -> Option<Instant> {
        let (now, mut expected) = (Instant::now(), self.expected.lock());
        expected.retain(|_, until| now < *until);
        let known = expected.get(&digest).copied();
        expected.entry(digest).or_insert(now + EXPECTED_FOR);
        known
    }

    fn find(&self, digest: JobDigest, sent: Bytes) -> Option<Bytes> {
        let mut jobs = self.jobs.lock();
        let job = match jobs.iter().position(|(known, _)| *known == digest) {
            Some(place) => jobs.remove(place)?.1,
            None if sent.is_empty() => return None,
            None => {
                self.arrived.notify_waiters();
                sent
            }
        };
        jobs.push_front((digest, job.clone()));
        while jobs.iter().map(|(_, job)| job.len()).sum::<usize>() > MOST_KEPT_BYTES {
            jobs.pop_back();
        }
        Some(job)
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, poll};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn one_slice_fetches_the_job_for_all_and_another_takes_over_if_it_never_comes() {
        let (cache, job) = (JobCache::default(), Bytes::from(vec![1; LARGE_JOB_BYTES]));
        let digest = JobDigest::of_large(&job).unwrap();
        let without_job = || cache.resolve(digest, Bytes::new()).boxed();
        assert_eq!(without_job().now_or_never(), Some(None));
        let started = Instant::now();
        assert_eq!((without_job().await, started.elapsed()), (None, EXPECTED_FOR));
        let mut waiting = without_job();
        assert!(poll!(&mut waiting).is_pending());
        cache.resolve(digest, job.clone()).await;
        assert_eq!(waiting.now_or_never(), Some(Some(job)));
    }

    #[test]
    fn jobs_are_recalled_until_newer_ones_need_the_room() {
        let cache = JobCache::default();
        let jobs = [1, 2, 3].map(|byte| Bytes::from(vec![byte; MOST_KEPT_BYTES / 2]));
        let digests = jobs.each_ref().map(|job| JobDigest::of_large(job).unwrap());
        let recalls = |n: usize| cache.find(digests[n], Bytes::new()).is_some_and(|job| job == jobs[n]);
        assert!(!recalls(0));
        cache.find(digests[0], jobs[0].clone());
        cache.find(digests[1], jobs[1].clone());
        assert!(recalls(0));
        cache.find(digests[2], jobs[2].clone());
        assert_eq!([0, 1, 2].map(recalls), [true, false, true]);
    }
}
