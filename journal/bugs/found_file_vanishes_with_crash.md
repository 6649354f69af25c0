# A found file vanished with a crash

**Found by** the reader of the known issues (a model).

**Showed.** A node was killed while it read a new object, which was then deleted. Nothing said that its lines were lost.

**Cause.** A file that nobody asked about was noted only after 3 to 8 s.

**Fix.** It is [noted](../waiting-files.md) as soon as it is found, beside its indexing. That costs each source one more commit for each listing or notification that finds files, one at a time, and one to clear the note. No alert waits for it. What is left is the time of that commit, which no design can close.

**Test.** `a_file_that_was_found_a_moment_before_every_node_went_down_is_a_gap` in `indexer/tests/indexing/vanishing/told.rs`.

**It made another bug likely**, which the page's tests met. A file was indexed, deleted and dismissed while the note still named it, and the next discoverer took it for lost.
A dismissed key now keeps a forgotten entry, as one that had alerted always did. The test is `a_dismissed_file_that_an_outdated_note_names_is_no_gap` in `vanishing.rs`.
