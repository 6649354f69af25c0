# A crash during a dismissal leaves earlier cursors valid

**Found by** a developer (a model), by reading.

**How it showed.** Between a dismissal's two commits, or for 15 minutes if the node died there, an earlier cursor still gave the erased line.

**Cause.** One commit dropped the lines, and a second set the register that ends cursors.

**Fix.** They are one commit.

**Test.** `the_commit_that_drops_a_dismissed_copy_also_ends_the_cursors_that_show_it`.
