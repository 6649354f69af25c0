# One odd byte hid the rest of a log of UTF-16

**Found by** a tester of the latest fixes, a model.

**Showed.** After `echo ok >>`, or a write that broke off inside a character, a search found 5 of 50 lines, complete and with no warning.

**Cause.** A short line of UTF-8 counted only if it ended in CRLF. After an odd number of bytes no line feed lay on a character's bounds again, and the rest was one record of valid Chinese.

**Fix.** A short line also counts if ASCII in UTF-16 follows it. If no line ends in the next 64 KiB, but one does a byte further on, the reader drops the byte at which the text stops being ASCII,
and that record is reported. A byte-order mark at a line's start sets the order. Gzip after UTF-16 is reported.

**Wrong guess.** That any CRLF in a line's first 16 bytes shows UTF-8. Malayalam has those bytes.

**Limits.** Two such breaks within 64 KiB undo each other, so the lines between them are reported but not read (`known_issue_encoding_changes_in_line`). A client who can put 32,000 characters into a line can have it cut in two.
Looking sooner would let any user's name do that.

**Tests.** `a_short_line_of_utf8_in_a_log_of_utf16_is_read` and the three after it in `records/tests/reading/appended.rs`.
