# A whole list of records became cut when its copy was read twice

**Found by** the tester of the operator's tools (a model).

**How it showed.** An upgrade from 0.3.0 left a deleted CloudTrail file as cut, and its source's answers partial.

**Cause.** A copy lacks the closing brackets if they follow its last block. [The fix for half a JSON file](half_a_json_file_passes_for_whole.md) took the warning about that for one about the file.

**Fix.** A copy says how its file ended only if it has the file's whole text. Otherwise the earlier entry decides, and its warning counts only if it had read that much.

**Test.** `a_gone_list_of_records_is_cut_only_if_its_file_was` in `indexer/tests/indexing/rereading.rs`.
