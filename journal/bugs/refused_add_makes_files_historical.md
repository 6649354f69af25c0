# A refused `source add` made new files historical

**Showed.** A retry that was refused had already replaced the list of old files with a later one.

**Cause.** The list was committed before the source.

**Fix.** Both are in one commit, `Command::Together`.

**Test.** `a_source_and_its_list_of_old_files_come_in_one_commit` in `indexer/tests/indexing/sources.rs`.
