# Text in another encoding than its file's was not found

**Showed.** UTF-16 appended to UTF-8, the reverse, gzip after text and Windows-1252 were indexed as garbage.

**Cause.** A file's start decided its encoding. A first fix only counted such records and warned.

**Fix.** The text is recoded as it streams (`codec/utf16.rs`, `codec/appended_gzip.rs`), and blocks from the first change on are
copied. So a search never decides an encoding, and reads what was indexed from any starting point. A byte that is no UTF-8
gives a further reading in Windows-1252. The line stays as written and still counts as read in part, since the code page is a guess.

A client's bytes must cost no other line or field, so there are only three rules. A line is UTF-16 if it starts and ends so,
and takes in no line without a zero. In a file of UTF-16, a line is UTF-8 if its first 16 bytes are. A gzip member counts if it
starts a line of a file of UTF-8, and the library reads it whole with a right checksum.

**Wrong guesses.** The first fix also looked for changes inside a line, and inflated a member as it came. A user's name could then
garble the rest of its line in a log of UTF-16, and a gzip header with a name swallowed the lines up to the next zero.
Ending a line of UTF-16 at any byte 0A cuts it at `上`. Taking any printable bytes for UTF-8 misreads kana,
Gurmukhi and the lines of boxes.

**Cost.** Reading copies the text twice more. A mixed log that an earlier release judged has another text now, so its lines may alert once more if it grows.

**Left.** These are reported but not read: zstd after text, other code pages, text after a file's last gzip member, a change inside
a line, big-endian UTF-16 after UTF-8, gzip after UTF-16, and a member with over 32 MiB of text.

**Test.** `records/tests/reading/appended.rs`, and `a_byte_that_is_no_utf8_is_also_read_as_windows_1252` in `own_fields.rs`.
Open: `known_issue_encoding_changes_in_file` and `known_issue_encoding_changes_in_line`. No rule tells one code page from another, and a message that held a small zstd frame
could expand until its whole file is refused.
