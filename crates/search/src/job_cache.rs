//! The large jobs that a node has been sent, so that a sweep's indicators reach it once and not with every slice.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// Sending less than this again is cheaper than the round trip that a miss costs.
const LARGE_JOB_BYTES: usize = 64 << 10;
const MOST_KEPT_BYTES: usize = 32 << 20;

/// Cryptographic, so that no query can be made to stand in for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobDigest([u8; 32]);

impl JobDigest {
    pub fn of_large(job: &[u8]) -> Option<Self> {
        (job.len() >= LARGE_JOB_BYTES).then(|| Self(Sha256::digest(job).into()))
    }
}

/// The most recently used is first.
#[derive(Default)]
pub struct JobCache(Mutex<VecDeque<(JobDigest, Bytes)>>);

impl JobCache {
    /// Remembers the job if it was `sent`, and recalls it if `sent` is empty.
    pub fn resolve(&self, digest: JobDigest, sent: Bytes) -> Option<Bytes> {
        let mut jobs = self.0.lock();
        let job = match jobs.iter().position(|(known, _)| *known == digest) {
            Some(place) => jobs.remove(place)?.1,
            None if sent.is_empty() => return None,
            None => sent,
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
    use super::*;

    #[test]
    fn jobs_are_recalled_until_newer_ones_need_the_room() {
        let cache = JobCache::default();
        let jobs = [1, 2, 3].map(|byte| Bytes::from(vec![byte; MOST_KEPT_BYTES / 2]));
        let digests = jobs.each_ref().map(|job| JobDigest::of_large(job).unwrap());
        let recalls = |n: usize| cache.resolve(digests[n], Bytes::new()).is_some_and(|job| job == jobs[n]);
        assert!(!recalls(0));
        cache.resolve(digests[0], jobs[0].clone());
        cache.resolve(digests[1], jobs[1].clone());
        assert!(recalls(0));
        cache.resolve(digests[2], jobs[2].clone());
        assert_eq!([0, 1, 2].map(recalls), [true, false, true]);
    }
}
