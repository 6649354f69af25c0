//! Which nodes share a large new file with its holder, as policy with no I/O.

use std::time::Duration;

use spoor_net::NodeAddress;

use crate::protocol::THREADS_PER_FILE_MAX;

/// Each node inflates the whole file, and more threads than this would only wait for that.
const THREADS_MAX: u64 = 16;
const PARTNERS_MAX: usize = 7;

pub(super) struct Candidate<'a> {
    pub node: &'a NodeAddress,
    pub threads: u64,
    /// With what it has been given already, and more if it is slow.
    pub busy_for: Duration,
}

/// The least loaded nodes, until with the holder's they have about the `wanted` threads.
pub(super) fn choose(wanted: u64, holders: u64, mut candidates: Vec<Candidate<'_>>) -> Vec<NodeAddress> {
    let usable = |threads: u64| threads.min(THREADS_PER_FILE_MAX as u64);
    candidates.sort_by_key(|it| (it.busy_for, it.node));
    let mut threads = usable(holders);
    let is_needed = |candidate: &Candidate<'_>| {
        let more = usable(candidate.threads);
        threads += more;
        threads - more / 2 <= wanted.min(THREADS_MAX)
    };
    candidates.into_iter().take(PARTNERS_MAX).take_while(is_needed).map(|it| it.node.clone()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_larger_file_gets_more_of_the_least_loaded_nodes_up_to_what_inflating_feeds() {
        let nodes = ["a", "b", "c", "d", "e"].map(String::from);
        let partners = |wanted| {
            let candidates = nodes.iter().zip([90, 0, 50, 70, 10].map(Duration::from_secs));
            choose(
                wanted,
                4,
                candidates.map(|(node, busy_for)| Candidate { node, threads: 4, busy_for }).collect(),
            )
            .concat()
        };
        assert_eq!([5, 6, 10, 1_000].map(partners), ["", "b", "be", "bec"]);
    }
}
