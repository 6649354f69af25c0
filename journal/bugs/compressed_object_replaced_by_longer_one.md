# A compressed object that is replaced unread by a longer one passes for grown

**Found by** the developer of [the fix for replaced files](replaced_waiting_file_leaves_no_gap.md) (a model).

**How it shows.** A `.gz` object, or any under KMS, is overwritten by one that is no shorter and has other lines, before any of its bytes were fetched: it was denied, old, only told of, deep in a backlog, or had waited under 3 s. Answers are complete without its own.

**Cause.** Only its ETag and size are known, and neither can be worked out from a longer form of its text.

**Fix.** None. A gap whenever growth is unproven would be a false one for each skipped version of a growing compressed log. Reading each object when it is found would tell in some of these cases, and is done only for those that are held up: [the options](../fate-of-waiting-files.md#objects).

**Test.** `known_issue_a_compressed_object_that_is_replaced_by_a_longer_one_is_a_gap`.

**Cost.** None.
