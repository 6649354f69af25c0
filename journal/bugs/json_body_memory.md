# A JSON list took gigabytes

**How it showed.** A sweep list of 60 MB of `[0],` took the node past 4 GB.

**Cause.** The feed was parsed into a tree before any entry was counted.

**Fix.** It is read as a stream, and each entry goes straight to the list, which has its limit. The node now peaks at 196 MB.

**Test.** `reading_stays_within_bounds` in `crates/query/tests/memory.rs`.

**Also.** A request's own lists are [bounded](request_lists_memory.md).
