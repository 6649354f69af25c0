# `invoice.zip` was taken for a host even where its feed said that it is a file

**Found by** a tester (a model).

**How it showed.** From MISP, from Zeek, under `file.name` or after `filename: `, it missed `my_invoice.zip`. A sweep of `{"file":{"name":...}}` gave a false all-clear.

**Cause.** Only a column's own title could say that a name is a file's, and only the part after its last dot.

**Fix.** The readers of MISP and STIX go by their types. A row's own type column counts too, as does `file.name`, and a label may have a space after it.

**Test.** `a_name_that_its_feed_says_is_a_files_is_no_host` and `a_sweep_takes_a_name_under_file_for_a_files`.
