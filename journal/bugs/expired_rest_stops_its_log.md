# Once an old version had expired, a log that is rewritten in place was no longer indexed

**Found by** a tester of the fixes for overwritten files, a model.

**How it showed.** A directory had a retention, and a log in it slid, was trimmed or was emptied in place. Once the lines of an earlier version had expired,
`spoor files` said of the next one that "its lines are shown under" its own name. No new line was found or alerted, and answers were complete.

**Cause.** A displaced entry keeps its inode, and only `gone` told it from a link's entry. Expiry clears `gone`. So the file under its name, which was the new
version itself, passed for another link. Before there were rests, it lasted until the log next grew.

**Fix.** A displaced entry is never a link's original, and no search for an original looks at the file's own key. An entry that is recorded as its own
duplicate is looked at again by the next sweep. The other tests of `gone` in the indexer and the catalog also ask for a listed entry or for one that is not displaced, or read a key's own entry.

**Cost.** None.

**Tests.** In `crates/indexer/tests/indexing/retention.rs`: `a_log_is_rewritten_in_place_after_its_rest_has_expired` and
`a_log_that_an_earlier_release_took_for_its_own_duplicate_is_indexed`.
