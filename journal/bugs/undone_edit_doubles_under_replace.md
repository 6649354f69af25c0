# An edit that is undone and made again doubles under `replace` (open)

**Found by** the tester of changing files (a model).

**How it showed.** `sed -i.bak`, moving the backup back, some appends and the same `sed` showed 59 lines for 30.

**Cause.** Not traced. The second edit starts with all of the replaced first one, so it may go on with that memory and never ask its backup.

**Fix.** None was tried.

**Test.** `known_issue_an_undone_edit_doubles_where_versions_are_replaced` in `indexer/tests/histories/spent.rs`.

**Cost.** None so far.
