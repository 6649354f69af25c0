# An edit that changed no meaning emptied the windows

**Found by** the tester of rules and alerts (a model).

**Showed.** A burst across a save with the keys in another order, or with an upper bound taken off, raised nothing.

**Cause.** The shape was a hash of the expression as written, and of the kind of condition.

**Fix.** Saves compare meanings, and the matches are fitted to the other kind of window. A window that more lines could make up, such as `= 6`, now
searches for older lines too. See [counting through saves](../counting-through-saves.md).

**Test.** `counts_outlast_any_edit_of_the_wording_or_the_condition`.
