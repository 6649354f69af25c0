# Versions from before a key's first read or its deletion were not read

**Found by** the reviewer of known issues (a model).

**How it showed.** Their lines raised nothing, and a hunt was complete without them, though the bucket kept them.

**Cause.** [The first fix](unread_version_is_lost_though_kept.md) listed a key's versions only between two that had been found. No ordinary listing shows a deleted key at all.
A gateway's page in place of that listing also counted as "this bucket does not list its versions".

**Fix.** Each version that has landed since `source add` is owed. A new object whose read gives a version ID has its key's versions listed before its commit. Whenever a range is compared with the ledger, its versions are listed
too, and a deleted key's last version is offered unless the ledger has it. Both go back to the oldest that is owed.

What must not be read took more care:

| A deleted version that | Is spared because |
|---|---|
| was only renamed or compressed | It waits while an object with its ETag does. Then a later object's mark equals its own, and it is recorded without lines |
| was dismissed, or was a copy | Its entry stays. That of a copy used to be dropped, and would have been offered for ever |
| an earlier release dismissed | No entry is left of it, so only what has landed since the upgrade is owed |
| another source read | That one's ledger is asked too |

The first try read every version of a log that had only grown, which never catches up with a quick writer. Those are passed over if the present one starts with the last text and the sizes never fell.

**Test.** In `cli/tests/end_to_end/buckets/versioned.rs`: `versions_before_a_keys_first_read_and_its_deletion_are_read_once_on_minio` and `the_only_object_of_a_source_is_read_after_its_deletion_on_minio`,
and for the opposite mistake `objects_that_were_renamed_unseen_are_not_read_under_both_keys_on_minio`.

**Cost.** In a bucket with versions: a listing for each new object, before its commit, which is $10 a day for 2 million; and twice the sweep's listings. Parts of text that are joined and deleted unseen are now shown beside the whole.
An empty source makes one more listing a minute in any bucket.
