# An index with `//` in its URL never deleted

**Showed.** Merged segments stayed in the bucket, and nothing said so.

**Cause.** Batch deletes name keys in their body, where the marks of empty segments were not taken out.

**Fix.** Under such a prefix objects are deleted one by one. Rewriting the body would have meant redoing two checksums and
the reply.

**Test.** `keys_with_empty_segments_are_read_and_deleted_as_they_are_spelt` in `store/tests/replies.rs`.
