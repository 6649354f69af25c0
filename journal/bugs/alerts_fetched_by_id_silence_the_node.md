# Alerts fetched by ID silenced the node

**Found by** a tester (a model).

**Showed.** After 800 fetches at once, the node missed its heartbeats and lost the lead.

**Cause.** Each fetch unpacked up to 8 MB, and made 4,000 alerts of it, on the threads that serve. Listings unpacked there too.

**Fix.** Both unpack on other threads, within a budget of bytes, and a lookup keeps only its own alert. Lookups take turns by
caller, and one that has 400 waiting gets 429.

**Test.** `lookups_and_listings_unpack_off_the_serving_thread_and_a_few_at_a_time` in `alerts/tests/memory.rs`.

**Left.** A section is still unpacked once for each ID that is asked of it.
