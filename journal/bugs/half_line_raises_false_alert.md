# Half a line paged for an address that was never logged

**How it showed.** A writer paused after `10.0.0.1` of `10.0.0.157`. A rule and a hunt both found it.

**Cause.** A last line was left out only if the file grew during the read.

**Fix.** A last record that is not plainly whole is left out, and the file stays pending, until it has been still for 30 s.

**Test.** `half_a_line_is_neither_found_nor_judged_but_a_closed_document_is` in `crates/indexer/tests/indexing/streams.rs`.

**What failed, or is left.** A busy log that always ends in half a line first stayed pending for ever, which `a_busy_log_that_always_ends_in_half_a_line_holds_up_no_waiter` shows.
A longer pause still alerts falsely (`known_issue_half_a_record_alerts_after_a_long_pause`). No hold can be endless, since a last line with no line end must
alert too.
