# A folder that was moved in was historical

**Showed.** In a directory too large to list at `source add`, its files paged nobody.

**Cause.** Writing to a folder wipes out the date of its move.

**Fix.** `source add` notes the folders, by name and inode, for up to 15 s. A file in any other is new. A link counts from
when it was made.

**Test.** `in_a_large_directory_a_folder_that_is_moved_in_and_written_to_is_not_historical` in
`indexer/tests/indexing/finding.rs`.

**Note.** Taking every file after the first listing as new would have left the hole open during the backfill, and paged for
files whose exclusion is lifted.
