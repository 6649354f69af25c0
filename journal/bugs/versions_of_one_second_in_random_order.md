# Versions of one second came in a random order

**Found by** the check of the promises, run by a model.

**Cause.** Lines of equal time, source and file go by their version's date and then by its ID. A bucket dates to the second, and IDs were random.

**Options.** Only the ledger knows which version came last, but workers sort and cut lines before the coordinator could ask it, and a cursor must name a place that a worker can compare.
A new field in each block's row would need a format. The ID is in every row already.

**Fix.** The ID's top 16 bits are a rank. A version with the date of the one that it follows takes the next rank, and every later ID of one version (indexed again, a rest, a handover) keeps its rank.
The first rank is random, so IDs collide no sooner than they did, and nodes of 0.4.0 sort by the same bits. A notification dates to the millisecond where a listing gives the second,
so an object is never dated before the version that it follows in the same second.

**Test.** `versions_of_one_date_come_latest_first_across_pages_and_after_indexing_again` in `cli/tests/end_to_end/gone.rs`.

**Left.** Versions that 0.4.0 saved keep their fixed, random order.
