# An idle leader deleted another catalog's log

**Showed.** A lone node started before its volume was mounted. Its sweep then deleted the real catalog's objects, and the index could never be opened again.

**Cause.** An idle lone leader writes nothing, and ignored the failure of its reads of the head. The sweep deletes by name whatever its own head does not name.

**Fix.** The sweep confirms the head before each batch. A node that twice reads a head of another catalog or history is *displaced*:
it stops leading, and owns no duty and commits nothing. See [histories](../histories.md).

**Test.** `a_lone_leader_deletes_nothing_of_a_catalog_that_is_put_in_place_of_its_own` and `a_follower_whose_store_shows_another_catalog_commits_nothing` in `catalog/tests/catalog/histories.rs`.

**Found later.** A follower took up to 5 s to notice, and a commit in that time could name an upload that had gone to the other place. A node now reads the head
between an upload and its commit. That is one conditional read, shared with others under way.

**Wrong at first.** Doing so before every commit kept a node that had lost the store from committing through its peers, which a failover test caught. Commands that name no upload skip it.

**Mended later.** [An exchange within one upload](store_exchanged_within_one_upload.md).
