# A log that changed while its source was split lost or doubled lines

**Found by** a tester of the operator's tools, a model.

**Showed.** A folder was excluded from one source and added as another.

- An object was overwritten meanwhile. Its old lines and their copy vanished, and answers were complete.
- A log was rotated meanwhile. A compressed generation was shown twice, and every match was recorded again. On the way back, the oldest generation paged.
- The new source had a `--profile` of its own. Every line was shown twice.

**Cause.** A move went by the key alone, and only between sources with equal endpoints and profiles.

**Fix.** A file without a past in its own source is compared with what the other source has given up under its key, its log's names, its inode and its first line
(`pipeline/moves.rs`). If it starts with such a text, its commit has the other source forget that. An entry whose key has other times now stays as a gone file
(`FileEntry::giving_way_to`). Nodes compare the servers that two sources' settings lead to. A removed source leaves clues with its memories.

**Of the same kind.** Three more finds came of going by today's exclusions and not by what was indexed.

- Indexing the old source again took its files back from the new one, or doubled them for good if one batch had both readings. A file that is leaving is now not indexed again.
- An exclusion on the outer source of a pair from 0.2.0 doubled every shared line, since no commit moved them. A full listing now lets go of what the other source has.
  Until then they count twice (`known_issue_shared_lines_count_twice_just_after_an_exclusion`).
- Two sources that had divided a folder passed for such a pair once their exclusions were alike, and searches left one out. The catalog now notes the division (`has_divided`).

**Tests.** `indexer/tests/indexing/splitting.rs`.

**Cost.** In a pair of nested sources, a new local file takes two more look-ups, and a file with such relatives is read once more, as far as they go.

**Regressions.** The first fix told a rewrite by its times alone. So a sliding export showed its overlap twice, and so did a rewritten file whose new source had another `--timezone`.
The other source's dated version is now one of the file's predecessors: it is corrected, or leaves a rest in its own source, as within one source (`pipeline/handover.rs`).
That also keeps the lines that a trimmed file has lost, which a move used to drop. A corrected file is read twice.

**Limits.** As within one source, a single shared line in the instant of a cut counts as two events (`known_issue_sliding_export_doubles_its_only_shared_line`).
A version that an earlier release indexed has no sketch, and is still judged by its times. See also `old_pair_is_divided_while_logs_grow.md`.
