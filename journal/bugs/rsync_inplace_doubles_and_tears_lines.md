# `rsync --inplace` left doubled and torn lines

**Found by** the tester of changing files (a model).

**Showed.** The start of the new text and the end of the old were saved as one version.

**Cause.** A file whose inode had other text was read at once.

**Fix.** It waits, for up to 90 s, while the old text's last record is still in its place. A ring looks like that too, so one that has kept its start and has later lines does not wait. A compressed file waits until it decodes to its end.

**Test.** `a_file_that_is_slowly_overwritten_in_place_leaves_no_mix_of_its_texts` in `indexer/tests/histories/transfers.rs`.
