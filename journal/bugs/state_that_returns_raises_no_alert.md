# An undated object that returns to an earlier text raises no new alert

**Found by** a tester (a model).

**How it showed.** With default settings, an object with no time says "auditing disabled", then "enabled", and later "disabled" again. The second event raises no alert and is not shown, in a complete answer. That breaks the brief's fourth promise, and known-issues' "both are shown, and alert". In the control the same file is in a directory.

**Cause.** An object with an earlier version's ETag took that version's lines even if they stated no time, unless the index had a copy of it.

**Fix.** A text that returns is the old one only if it states a time, with a copy or without. An undated one is a new event, as in a directory.

**Test.** `an_object_that_is_put_back_shows_and_alerts_its_line_once_if_that_states_a_time`. It replaces two tests, of which one demanded a single alert for the undated text.

**Cost.** An undated file that is restored after a mistaken overwrite is shown twice, and alerts again.
