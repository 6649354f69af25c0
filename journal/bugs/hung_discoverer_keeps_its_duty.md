# A discoverer that waited for the index kept its duty

**How it showed.** In the promise check a change of settings restarted a discoverer on a node whose reads of the index hung. The source was not listed
for 38 s, until the fault ended, with no error and no declined duty.

**Cause.** Only listings were watched, and only once the source was open. Opening it reads the baseline from the index. Reads of the ledger, commits and
requests for single files were not watched either.

**Fix.** Each of those waits is watched alone (`discovery/stalls.rs`). It is a stall after 20 s, once the leader has written in more than 15 of the seconds
since it began. A store that is slow for all slows the leader's writes as much, so nothing moves.

**Tests.** `indexer/tests/indexing/hung_index.rs`: the baseline, a request for an announced file, and an index that is slow for all.

**Left.** No test hangs the ledger alone: a node that can read none of it leaves the member list first. The walk of a directory is not watched, since a
large one may rightly take minutes.
