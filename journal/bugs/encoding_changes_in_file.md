# Text in another encoding than its file's was not found

**Showed.** UTF-16 appended to UTF-8, the reverse, gzip after text and Windows-1252 were indexed as garbage.

**Cause.** A file's start decided its encoding. A first fix only counted such records and warned.

**Fix.** The text is recoded as it streams (`codec/utf16.rs`, `codec/appended_gzip.rs`), and blocks from the first change on are
copied. So a search never decides an encoding, and reads what was indexed from any starting point. A byte that is no UTF-8
gives a further reading in Windows-1252. The line stays as written and still counts as read in part, since the code page is a guess.

A binary message must not swallow later lines. So UTF-16 starts only in a line that it also ends, and lasts only until a
line of single bytes. A gzip member starts only at a line's start, and ends at the first line of text.

**Wrong guesses.** Ending a line of UTF-16 at any byte 0A cuts it at `上`. Taking any printable bytes for UTF-8 misreads kana,
Gurmukhi and the lines of boxes.

**Cost.** Reading copies the text twice more. A mixed log that an earlier release judged has another text now, so its lines may alert once more if it grows.

**Left.** zstd after text, other code pages, and text after a file's last gzip member are reported but not read.

**Test.** `records/tests/reading/appended.rs`, and `a_byte_that_is_no_utf8_is_also_read_as_windows_1252` in `own_fields.rs`.
Open: `known_issue_encoding_changes_in_file`. No rule tells one code page from another, and a message that held a small zstd frame
could expand until its whole file is refused.
