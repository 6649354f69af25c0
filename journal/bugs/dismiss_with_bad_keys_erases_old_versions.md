# `source dismiss` erased old versions while the keys were refused

**Found by** the tester of outside services (a model).

**Showed.** During a change of keys, it erased every deleted object that the bucket still kept.

**Cause.** Any denial counted as "not kept".

**Fix.** Refused keys are [an outage](gateway_page_loses_old_version.md), which fails the command. A version with a known ID that is denied or archived goes only by name. `source remove` asks before it drops such lines, and `files` says of each old version whether it can still be read.

**Test.** `only_a_dismissal_by_name_erases_a_version_that_is_denied` and `removing_a_source_asks_while_an_old_version_may_have_lines_of_its_own` in `indexer/tests/indexing/old_versions.rs`.
