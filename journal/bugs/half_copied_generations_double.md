# A mirror's generations double if each is seen half copied (open)

**Found by** a tester of the fixes for overwritten files, a model.

**How it shows.** `a.log`, `a.log.1` and so on are mirrored in place after each rotation, and every file is indexed once when half of it has arrived. Five logs of 100 lines
with 50 matches then give these, with or without sketches and rests:

| Source | Lines | Alerts |
|---|---|---|
| Directory, with a copy | 1,100 | 110 |
| Directory, without | 500, and partial | 110 |
| Bucket | 500 | 150 |

**Likely cause.** A rotated file is known by having the whole text of an earlier entry. Half of it has not, so it starts a stream of its own, and
growing later does not make it look again. Only the live log's cut-off end is looked for (`is_cut_off` in `pipeline/sample.rs`).

**Why it is open.** A growing file would have to take over other generations' streams, which changes how every rotation is traced. That was not tried.

**Test.** `known_issue_mirrored_generations_that_are_seen_half_copied_double` in `crates/indexer/tests/indexing/overwrites.rs`.
