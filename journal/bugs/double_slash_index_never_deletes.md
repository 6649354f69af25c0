# An index with `//` in its URL never deleted

**Showed.** Merged segments stayed in the bucket, and nothing said so.

**Cause.** Batch deletes name keys in their body, where the marks of empty segments were not taken out.

**Fix.** Under such a prefix objects are deleted one by one. Rewriting the body would have meant redoing two checksums and
the reply.

**Test.** `keys_with_empty_segments_are_read_and_deleted_as_they_are_spelt` in `store/tests/replies.rs`.
`what_is_listed_under_empty_segments_is_deleted_as_it_is_spelt`, beside it, lists and then deletes as upkeep does.

**The script.** It allowed one segment to remain, for the audit log, which now may have two. It leaves those out instead, which had
[a second reading](../second-readings.md). The tests are stricter on what it showed: they use its prefix `c//d` and upkeep's own call, check
each key as the server gets it, and allow none to remain. Both fail with batch deletes switched back on. They run no merge, which
the bug did not touch.
