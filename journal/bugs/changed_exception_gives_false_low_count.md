# A new or removed exception paged for its own group

**Found by** the tester of rules and alerts (a model).

**Showed.** A window of six lines paged as `count < 3`, though it met the rule neither with the filter nor without.

**Cause.** A change of filters did not tell the open windows that they lack lines.

**Fix.** Such a window is searched under the present filters, and its earlier matches count only if they are found. See [counting through
saves](../counting-through-saves.md).

**Test.** `a_window_that_waits_is_judged_under_the_present_exceptions_alone`.
