# One late line in an overwriting file hid up to five earlier logs

**Found by** a tester of the core promises and a tester of clients, both models.

**How it showed.** A key was overwritten each hour. One line of the sixth log was five hours late, and a complete search gave 11 of 61 lines; the copies were lost too.
Also, a log that was restored after more than five overwrites was shown and alerted twice.

**Cause.** A rewrite was told by whether the ranges of the stated times overlap, so one outlier decided. Only the four latest files of a key were compared at all.

**Fix.** To hide an entry, a version must also have its first or last line, or the middle of its *usual* times must lie within the entry's (for the entry that it replaces,
also the reverse). Usual times leave out those that lie further from the middle half than that is wide, by a sample of 16 a block. Alerts are still compared wherever the
ranges overlap. An object's text is compared with the marks of all earlier files of its key, and every version is searched for their first and last lines.

**Considered.** Asking for a line in common alone would keep a table beside its correction whenever every row changes. A sample of each file's lines would take 256 bytes an entry.

**Tests.** In `crates/indexer/tests/indexing/streams.rs`: `a_late_or_misdated_line_hides_no_earlier_log_of_its_key`,
`a_log_that_comes_back_after_many_overwrites_is_counted_and_alerts_once` and `an_uploaded_export_that_once_has_only_its_start_counts_and_alerts_each_row_once`.

**Cost.** An entry has a second range if its file has outliers. A correction that keeps neither end and few of the times stays beside the old version until that is dismissed.

**Only late lines.** Of one or two lines, none is an outlier, so such a file passed for a correction. Times alone now hide an entry only if the version has more than half as
many records, or starts at the same time. One that grows past that is asked again. Tests: `a_file_of_only_late_lines_hides_no_earlier_log_of_its_key`, `a_late_row_after_a_header_hides_no_earlier_table` and
`a_correction_of_every_line_replaces_its_log_though_it_is_first_seen_with_one`. It costs that a correction which keeps at most half the lines, and neither end, stays beside the old version.

**Since then,** [the old lines that a version has](../overwrites.md) decide in place of end lines and middles. That mended late lines that were over half as many as the log's (`many_late_lines_replace_no_earlier_log`), and
short corrections (`a_correction_that_keeps_half_the_lines_and_neither_end_replaces_its_log`), both in `indexer/tests/indexing/overwrites.rs`.
