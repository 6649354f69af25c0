# An edit of its query pages a held window twice

**Found by** a tester (a model).

**Showed.** `a=true` became `a=true user=*` while a file was stuck. The window with a line in that file alerted twice.

**Cause.** Likely that a [debt](../verdicts-that-wait.md) and the living rule mute each other only if their `Instance` is equal, which hashes the rule's shape.

**Still open.** No fix was tried. `known_issue_a_held_window_pages_twice_after_an_edit_of_its_query` shows it.

**Cost.** None, since nothing was changed.
