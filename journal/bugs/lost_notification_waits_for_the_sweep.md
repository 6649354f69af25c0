# A file whose notification was lost waited for the sweep

**Found by** the simulation.

**Showed.** In the simulation's seed 2204409, a new file was not indexed after two minutes, while one node could not read `blobs/`.

**Wrong guesses.** That the broken node kept the source's discovery, or took each lease of the file. It had no part in it: a sound node discovered that source, and had never seen the file.

**Cause.** A source whose notifications were relied on polled only its two newest ranges and the last. A file without a notification in any other place where files land waited for the sweep,
at a page a minute and for up to 12 hours. The manual promised 90 s, and status already counted those polls in the cost.

| Option | |
|---|---|
| Sweep faster | It pays for every old page to find a file beside the new ones |
| **Poll up to 16 more ranges in each 90 s, by the rules of any other source** | At most $2.30 a month more for a source of over four pages, and nothing for a smaller one (calculated) |

**Test.** `a_lost_notification_costs_one_poll_in_any_place_where_files_land` in `indexer/src/discovery/ranges_tests.rs`.
