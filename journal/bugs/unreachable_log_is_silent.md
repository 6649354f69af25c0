# A log that could no longer be reached was silent

**Showed.** It stayed indexed while it grew behind a denied link, or in a folder without `x`.

**Cause.** The obstacle had the file's own key, which the ledger held as indexed.

**Fix.** The folder or the link is the obstacle, as a denied folder is, so the lines stay and answers are partial.

**Test.** `a_folder_that_is_denied_is_listed_as_an_obstacle` in `indexer/src/discovery/directory.rs`.
