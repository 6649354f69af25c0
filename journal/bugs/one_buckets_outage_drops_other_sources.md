# One bucket's outage dropped other sources

**Found by** a tester (a model).

**Showed.** A hunt with 3,000 blocks in a failing bucket showed none of a sound source's lines.

**Cause.** Four failed slices in a row ended the whole query, whichever store had failed.

**Fix.** `Outages` counts them for the index and for each source. A source that is given up has its blocks named as gaps without being tried, and the others go on.

**Test.** `a_source_whose_store_is_down_is_given_up_alone` in `search/tests/cluster/faults.rs`.
