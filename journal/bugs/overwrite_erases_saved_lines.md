# Emptying a file erased its lines in silence

**How it showed.** A hunt was a complete zero, also with `--copy always`. Deleting the file gave a partial answer.

**Cause.** Every new version hid the old one.

**Fix.** A version that is empty, or whose times do not meet the old ones, is [another file](../streams.md). The old one stays as
a deleted file does.

**Test.** `a_file_that_is_emptied_or_gets_other_times_stays_as_a_deleted_one_and_a_corrected_one_does_not` in
`crates/indexer/tests/indexing/streams.rs`.

**What failed, or is left.** A log without times that was emptied and said the same again was first shown twice; now the new text takes the old one's place.
The first rule asked that both versions state times. Then one line without a time would have erased
any file.
