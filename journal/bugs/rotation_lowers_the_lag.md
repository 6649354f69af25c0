# A rotation lowered the lag

**How it showed.** In the promise check the lag fell from 6.8 s to 1.0 s when a local log was rotated while its lines waited. After a restart it was 4.2 s
for a line that had waited 7.8 s.

**Cause.** Ages were kept by name. A running discoverer took the rotated name for a file that had landed since the last listing, and dropped the old name
with its age. A new one found no entry under the rotated name, and counted from the last write.

**Fix.** A waiting file that leaves its name counts in the lag until the next listing, and then leaves its age to the files with its inode or a rotated form
of its name. That holds too when a worker reports it done after reading the file that took its name. A first listing counts from the version that the ledger
has under this name or an earlier one, or from the file's birth. That overstates the wait of a log that was long idle, until it is indexed.

**Tests.** `indexer/tests/indexing/rotated_lag.rs`, and `a_log_that_left_its_name_counts_until_the_next_listing_and_then_in_its_heirs`.

**Guessed wrongly.** That an earlier date was enough: the last listing caps it. Lifting the cap would have shown hours of lag at each rotation of an idle log.

**Later.** The lag fell from 4 s to 0.2 s while lines still waited. They had been rotated onto a name that had an earlier file on offer, and
when that one was done, the name's age started afresh. The age that a rotation brings is now kept apart.
`lines_that_are_rotated_onto_a_waiting_name_keep_their_age_when_its_earlier_file_is_done` in `indexer/src/discovery/pending.rs` shows it.

Nothing dates the lines of a log that began, was compressed and was deleted while every node was down. So a compressed generation with no earlier
version counts from when its source was added, until it is indexed (`a_log_that_began_and_was_compressed_while_every_node_was_down_is_not_taken_for_young`).

**Left.** A copy under an unrelated name counts as a new file (`known_issue_copy_under_another_name_lowers_the_lag`), as does a rotated log in a range that polls leave out.
