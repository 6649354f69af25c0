# First sightings stopped after a restore

**Found by** a tester (a model).

**Showed.** With one old log deleted, a restored index raised no first sighting again.

**Cause.** What the rebuild could not read kept the code `index_lost`, which means that work is under way, and such a gap is waited for.

**Fix.** Once all of a lost segment's files have been tried, its gap is `file_unreadable`. `GapCode::kind` now says for every duty whether a gap can pass.

**Test.** The guide's restore in `cli/tests/operation/backup.rs` now expects that gap. `alerts/tests/alerts/first_seen.rs` shows that a lasting gap holds nothing.
