# A log that was emptied vanished in silence if its lines came a little out of order

**Showed.** An access log states when each request began. It was emptied, or rotated out of its source, and the first new line was a
little older than the last old one. All the old lines left the index, and answers stayed complete.

**Cause.** The two versions' times met, so the new one was taken for a correction of the old.

**Fix.** A local file whose times meet only the last five minutes of the old ones, and less than half of them, is another file. A log that
was trimmed to its end looks the same, but has the old last line, so each stream now keeps a hash of that.

**Test.** `a_log_whose_lines_come_a_little_out_of_order_is_not_hidden_by_the_next_and_a_trimmed_one_is_a_gap` in
`indexer/tests/indexing/streams.rs`.

**Note.** In a bucket the rule is unchanged, since overwriting there is mostly correcting: one misdated line makes a corrected object look
just like this.
