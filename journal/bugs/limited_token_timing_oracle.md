# A limited token could time its way to other sources' names

**How it showed.** A token limited to `web` got an empty answer one round trip later for a name that `hr` holds than for one that no source does.

**Cause.** Sources share segments, and a term's list is read before it is known whose blocks it names.

**Fix.** Beside such a search run eight reads of the catalog's head, one after another, and nothing is sent before they end (`search/src/coordinator/cover.rs`).
A timer would have to guess the store's latency. Terms keyed by source would close the leak whole, but need a new format and a lookup for each source in every hunt.

Medians of 41 searches in ms, on simulated time with S3's latency, 8 shared segments under a router, without the audit record's 90 ms:

| The name is | Without the cover | With it |
|---|--:|--:|
| Nowhere | 34 | 234 |
| In one hidden line | 93 | 240 |
| In 3,200 hidden lines | 134 | 239 |
| In one visible line | 121 | 228 |

So with its record a limited token's hunt takes 1.5 to 2.6 times as long, and makes eight more requests. Longer searches take no longer.

**Also found.** Under a limit, slices whose blocks all proved to be another source's did not count as read, so the pace never grew. A name in 40,000
hidden lines of 200 segments took 19 s. They count now, and it takes 2.8 s.

**Left.** That is still longer than the cover. One that hid it would have to be as long as the slowest search, over ten times a hunt's time here.

**Tried since.** Only a hunt with a limit outlasts the cover, since its pace reads a few blocks at a time. Seconds on simulated time, with reads of 100 ms and a cover of 0.8 s:

| Hidden name in 200 lines of each of | 100 segments | 400 | 1,000 |
|---|--:|--:|--:|
| No limit | 0.8 | 0.8 | 0.8 |
| A limit of 10, as it is | 4.3 | 9.7 | over 20 |
| A: `Gather` paces a confined hunt as if it had no limit | 1.6 | 5.7 | 13.9 |
| B: `Lookup::schedule` lists up to 2,048 candidates of a shared segment at once, which drops the hidden ones | 1.1 | 2.9 | 6.8 |
| A and B | 0.8 | 0.8 | 0.8 |

**Second fix.** A limited token's probes all start at once, but read no block until the pace allows it. A probe with over 32 candidates drops those of other sources itself,
so they never reach the pace. With a limit of 10, the hidden name and an absent one now both take 0.8 s over 100, 400 and 1,000 segments.

**Cost.** Such a token's page of a common word probes as many segments as a count does. Any search of only some of a segment's sources takes one more round trip for 33 to 256 candidates.

**Still left.** With more segments than the workers probe at once, the waves add up: over 3,000 on one small node, 2.5 s against 1.3 s. Only terms or segments by source would end that.

**Test.** `the_time_of_an_answer_does_not_tell_what_other_sources_hold` in `search/tests/cluster/confined.rs` and `a_name_in_thousands_of_hidden_blocks_takes_no_longer`; open: `known_issue_common_name_outlasts_its_cover`.
The earlier test counted requests as a stand-in for time. They still differ, but no caller sees them.
