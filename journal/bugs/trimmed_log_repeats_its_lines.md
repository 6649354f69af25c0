# A trimmed log repeats its lines (open)

**How it showed.** A local log was replaced by its last lines without the very last, and new ones. The kept lines alerted again, as at 698e884. With
copies they are now also shown twice, which they were not then.

**Cause.** Probably the fix of [emptied_log_out_of_order_vanishes](emptied_log_out_of_order_vanishes.md): a text that overlaps only the old one's end,
and lacks its last line, is taken for another file.

**Fix.** None tried. That fix stays, since lines that vanish in silence are worse.

**Test.** `crates/indexer/tests/indexing/streams.rs`, `known_issue_trimmed_log_repeats_its_lines`, which is expected to fail.
