# A log that was rotated while it waited in a backfill paged for its old lines

**How it showed.** A log was there at `source add`, and was copied and truncated, or compressed, before its turn. The rotated file was a new one, so all
its matches were delivered. So were those of `app.log.2.gz` if it was only renamed, and an old last line that had waited for its line end.

**Cause.** What `source add` notes of a log was found only by its inode, only if it was uncompressed, and only at its first reading.

**Fix.** It also notes the key and the date, and compressed files. A file has an old log's text if it starts with it, and is that file, or has a rotated
form of its name or its very date while the log's own file no longer has the text. A clue gives each old text to one stream, since a log without times
may say the same again, and that must page.

**Tests.** In `crates/indexer/tests/indexing/streams.rs`: `the_old_lines_of_logs_that_are_rotated_before_they_are_first_read_page_nobody`,
`a_log_that_says_again_what_it_said_before_its_source_was_added_pages` and `an_old_last_line_with_no_line_end_pages_nobody_after_a_rotation`.

**Older files.** Only the 1,000 files written last are noted, as every node holds the notes and each costs a read. The others paged even if they were only
renamed, as each numbered generation is. The list of old files now has a fingerprint of their inode, date and size too, at 8 bytes a file
(`an_old_file_of_many_that_is_renamed_before_it_is_read_pages_nobody`).

Compressors and logrotate keep a file's date, so a blob of another 8 bytes a file has its name, date and length together (`pipeline/prepare/older_files.rs`,
`an_old_file_of_many_that_is_compressed_with_its_date_pages_nobody`). In such a source, a new compressed file that is dated before `source add` is decoded once more.

**Open.** Such a file still pages if it grows, is copied, or is compressed through a pipe, before its turn (`known_issue_old_file_of_many_pages_when_compressed`). Name and length alone
also fit the next generation of a log with lines of one width, and a missed page is worse than one too many. Only its bytes tell, and those are gone unless `source add` reads every file.
A log in UTF-16 is known when it is copied or renamed, but not when it is compressed, since only decoding all of it would give its text's length.
