# A late match of a forgotten window was taken to be alone

**Found by** a developer, a model.

**Showed.** In a test of a full store. `count < 2` had matches at 0 s and 1 s, and forgot them. A late one at 30 s raised an alert, although its window had three.

**Cause.** Only the times of the forgotten matches were in doubt. The late match opened a window of its own just after them.

**Fix.** The whole span of a forgotten window is in doubt. So that a rebuild does not then doubt every group, the summary has 64 bits that say which groups it is about.

**Test.** `a_late_match_of_a_window_that_is_forgotten_is_not_taken_to_be_alone`, in `alerts/tests/alerts/counting/cases.rs`.

**Cost.** Groups share their doubts by hash, so a few more late windows get no verdict. `not_judged` counts them.
