# A process's hash can excuse the file that it loads

Found by a tester of the fix for Winlogbeat 8's hashes, a model. That fix caused it, and **it stands**.

**How it showed.** In Sysmon's event 7 with both `process.hash.md5` and `file.hash.md5`, an exclusion on `Hashes` that names the process's hash hid the alert. No stock pipeline is known to give both.

**Cause.** `Hashes` is looked for under the process and the file, whatever the event.

**Not tried.** Choosing by the event's ID. The fix stays, since without it every such rule misses on Winlogbeat 8.

**Test.** `known_issue_hash_of_a_process_stands_for_its_file` in `rules/tests/rules/misses.rs`.
