# SlowDown for one prefix stops the other sources of its bucket

**Found by** a tester (a model).

**How it showed.** One source's objects, or only a fifth of them, answered 503 `SlowDown`. No read of a second source in the bucket was refused, but its alerts came up to 87 s after its files, and `status` said of it that "its reads get no reply".

**Cause.** A process had one rate for all of a bucket. The refusals lowered it to two requests a second, and their retries filled its queue. The sound source's reads waited there until the indexer took it for silent.

**Fix.** A prefix that is refused keeps the rate and the queue at which that happened, and all others go on at a copy. This holds for indexing, hunts, scans and writes. The script's longest wait is now 4 s, as in its control. [The design](../throttled-prefixes.md) has the options.

**Test.** `prefixes_that_are_refused_do_not_slow_a_sound_one` and `any_number_of_prefixes_share_the_limit_of_their_bucket` in `store/src/traffic.rs`, and `the_sources_of_a_bucket_share_its_pacer_under_their_own_prefixes` in `store/src/open.rs`.

**Cost.** When a whole bucket throttles and a process reads many of its sources, it makes up to a fifth more requests than before, and can take up to a sixth longer.
