# Objects that were joined while no node ran doubled

**Found by** the tester of changing files (a model).

**How it showed.** The parts were seen to be gone before the joined object was read, and it alerted for all their lines.

**Cause.** An object that went before another came is no evidence by itself, so no first part was found.

**Fix.** Such an object may be the first part, if two or more gone ones make up the whole.

**Test.** `objects_that_were_joined_and_deleted_while_no_node_ran_are_shown_once` in `indexer/tests/histories/rewrites.rs`.
