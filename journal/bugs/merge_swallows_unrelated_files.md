# `--overwrites merge` swallowed unrelated files

**Found by** the tester of changing files (a model).

**Showed.** Of three hosts' equal one-line files, only the first alerted.

**Cause.** The setting stood in for evidence under any name.

**Fix.** It does only under one key, or between namesakes.

**Test.** `merging_under_one_name_does_not_merge_unrelated_names` in `indexer/tests/histories/relatives.rs`.
