# An undated object that returns to the text which it had when its source was added alerts only as historical

**Found by** a tester (a model).

**How it showed.** A state file with no time says "auditing disabled" when its source is added. It changes, and later says so again. Spoor records that as a new match, but as a historical one, so it is never sent. That breaks P38 and the brief's fourth promise. In the control the first text lands just after `source add`.

**Cause.** The list of a source's old files knows an object by its key, ETag and size, and was believed for ever.

**Fix.** An object that has overwritten other bytes since its source was added is new, whatever that list says.

**Test.** `a_state_that_was_history_pages_when_it_returns`.
