# One binary message failed a file

**Showed.** A TLS greeting near the top of a syslog file made it "unknown binary".

**Cause.** The first KiB alone was judged, by its share of control characters.

**Fix.** Before refusing, 64 KiB are read. If a fifth of them is whole lines of text, it is a log.

**Test.** `a_binary_message_costs_no_other_line` in `records/tests/reading/own_records.rs`.
