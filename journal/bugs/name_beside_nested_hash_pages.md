# A feed in nested JSON paged for every `svchost.exe`

**Found by** a tester (a model), who tried the fix that caused it.

**How it showed.** `file.name` became an indicator, although `file.hash` stood beside it.

**Cause.** [`file.name` became a title of files](typed_file_name_is_watched_as_a_host.md), and only a hash among an object's own values narrows those.

**Fix.** In JSON, that path again decides nothing about which values are taken. It only says that one which is taken is no host.

**What is left.** A top-level `filename` beside a nested hash is an indicator, as it was before.

**Test.** `a_files_row_keeps_its_host_and_a_nested_name_beside_a_hash_is_no_indicator`.
