# A waiting log that was only moved was taken for lost

**How it showed.** The rotation model ended with a false "it was deleted before it was read" at seed 7330296, and in about 1 run of 1,000. The seed does not fix
the timing, and 150 more runs of it passed. A trace of 450 other seeds, 64 at a time, caught two such gaps.

**Cause.** Heirs were known only from the order and names in which listings found files. In both traces a waiting log was compressed and then moved to another
name between two listings, so no file had its inode or a rotated form of its name. One had also grown first. By the code, the same happens if a generation
shifts twice and is compressed, which seed 7330296 does, or if its next name is found first.

**Wrong guess.** Passing over every numbered log left dated ones exposed, and let a numbered one vanish without trace. Asking the folders for the inode and for
rotated names alone did not mend the two traced cases.

**Fix.** Discovery notes a hash of the first 4 KiB of each new local file's text. Before a loss is recorded, the source is searched for the inode, for a later
generation of the log, and for a file that is no older and starts with that text (`pipeline/local/whereabouts.rs`). It looks three times, as files move meanwhile.

**Tests.** In `crates/indexer/tests/indexing/vanishing.rs`: `a_numbered_log_that_is_deleted_while_it_waits_is_a_gap`,
`a_waiting_log_is_lost_only_if_no_file_has_its_lines_whichever_name_was_found_first` and `a_waiting_log_that_grows_and_is_compressed_and_moved_between_two_listings_is_no_gap`.

**Later.** Seed 9300515 had such a gap for a gzip file. One that is found after its first byte passes for plain text, which no text then starts with, so stored bytes are
compared too (`a_compressed_log_that_was_found_after_its_first_byte_and_is_renamed_is_no_gap`).

**Cost.** One short read for each new version of a local file, and a field in each task. A batch of losses takes three walks of at most 100,000 names.
