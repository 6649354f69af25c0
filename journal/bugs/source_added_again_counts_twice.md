# A source that was added again counted twice

**Showed.** Three lines became six, and the false historical alert muted the real one.

**Cause.** The new source has another ID, and the old one's matches stayed beside its own.

**Fix.** A match takes the place of one from a removed source that has the same time, record number and value.

**Test.** `a_source_that_is_added_again_counts_once`, in `crates/alerts/tests/alerts/counting/cases.rs`.

**Also.** Dropping a source's matches at its removal was tried first. It lost the alerts of matches that were already recorded,
and 7 of the simulation's 24 seeds failed.
