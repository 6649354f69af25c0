# A longer retention brought back lines that had expired

**Showed.** A file that lay across the old bound showed its earlier lines again, as many as merges had kept. The rest, and those
of expired files, came back when their log grew, was renamed or was indexed again. That broke promise P21.

**Cause.** [Moving the bound back](retention_removed_hides_new_files.md) hid only whole files, and only as they were then indexed.

**Fix.** The commit that makes a retention longer leaves the old bound as a *floor*.

- It names the segments that reach below it. There it is the start of the source's time range, for lines, counts and sweeps alike.
  Only segments with the same floors are merged, and the output inherits them.
- A text that was read before it is never again indexed below it. Its entry notes the floor and how long the text was, so lines
  that are added later are kept, however old.
- An expired local log that leaves the listing is remembered while its lines are within the retention, as it may only have been renamed.

| Other designs | Why not |
|---|---|
| A floor for each file, applied by searches | The index counts by source and time, with no file at hand. One stray time puts a file across the bound, so the list has no limit |
| Indexing such files again before the bound moves | Deleted and archived ones cannot be read, and new files would wait |

**Cost.** Segments under a floor are merged apart from the rest. A search that reaches below a floor carries their IDs.

**Tests.** `search/tests/cluster/lengthened.rs`, `cli/tests/end_to_end/lengthened.rs`, and
`lines_that_expired_before_a_retention_was_lifted_are_merged_apart_and_dropped` in `upkeep/tests/merger.rs`.

**Limits.** A rewritten file (`known_issue_rewritten_file_brings_expired_lines_back`), or an object under a new key, is one that lands later. So is a log that 0.3.0-dev or an earlier release
indexed, if it had wholly expired and then grows or is renamed before the upgrade has read it: nothing is left to know its text by
(`known_issue_earlier_releases_expired_log_comes_back`). With the real 0.2.0 and 0.3.0-dev, no line came back if the log changed after that reading.
