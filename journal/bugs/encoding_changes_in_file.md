# A change of encoding was silent

**Showed.** UTF-16 appended to UTF-8, the reverse, gzip after text and Windows-1252 were indexed as garbage.

**Cause.** A file's start decides its encoding, and nothing checked the rest.

**Fix.** Such records count in `records_read_in_part`, the file names the cause, and every search warns. Their words are
still not found: guessing encodings line by line was left out on purpose.

**Test.** `known_issue_encoding_changes_in_file` shows what is left. The report is shown by `text_in_another_encoding_than_the_files_is_counted` in `records/tests/reading/own_records.rs`, and
`records_that_cannot_be_wholly_decoded_are_counted_and_every_search_says_so` in `cli/tests/end_to_end/reading.rs`.
