# A source of many tiny files can be taken to be over a small scan limit

**Found by** a tester (a model).

**How it showed.** A source of 1,500 small files, 110 KB in all, shares a segment with a source of large ones. With a scan limit of 20 MiB, its aggregates read nothing and end partial as "over the scan limit", since each file is taken for an average block of the segment (search.md: only a query that needs more than the limit stops; P10). Control: alone in its index it is complete.

**Cause**, as far as it was traced by reading the code of 0.5.0: search/src/worker/lookup.rs:125 (usual_bytes takes the segment's average block, whatever the source) feeds coordinator/gather.rs:563 (is_over_limit); the refusal comes from cost.rs:95 (a source's share of all time).

**Narrowed.** A query is no longer stopped in advance if all that its sources hold fits the limit. The script passes.

**It stands** for a part of a source that is larger than the limit. The answer is partial and says why, and `--max-scan` gets the rest. Two exact rules were considered. A lower bound from the number of files is zero for any query that finds under a few percent of the blocks, so those would read the whole limit before they stop. Reading the blocks' rows first needs a new phase in the coordinator, and was not built.

**Test.** `a_source_that_fits_the_scan_limit_is_not_stopped_for_its_neighbours_size`, and `known_issue_a_part_of_a_source_of_tiny_files_fits_the_scan_limit`, which is expected to fail.
