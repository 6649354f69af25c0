# A feed's row of the type `file` lost its host

**Found by** a tester (a model), who tried the fix that caused it.

**How it showed.** In `file,HASH,evil.example:8080`, the host was sought as that whole text, and never paged.

**Cause.** [A row's type](typed_file_name_is_watched_as_a_host.md) was applied to all its indicators.

**Fix.** It applies only to a row whose one indicator is a bare name.

**Test.** `a_files_row_keeps_its_host_and_a_nested_name_beside_a_hash_is_no_indicator`.
