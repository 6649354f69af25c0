# Disabling a counting rule for a moment gave a false alert, or muted a true one

**Showed.** A `lt: 3` rule, or its input, was disabled and enabled within one window, and alerted on a host that had sent five lines.
A verdict that fell due while its rule was disabled raised nothing, yet muted a match that came after it was enabled.

**Cause.** Windows were judged alike whether or not their rule was enabled.

**Fix.** A window that waits while its rule, or every input, is disabled counts as lacking matches, and shows in `not_judged`. A change of rules
starts a round if a window waits. A disabled rule records no span as alerted.

**Test.** `what_a_rule_missed_while_it_was_disabled_is_not_taken_for_none` and `a_verdict_that_fell_due_while_its_rule_was_disabled_mutes_nothing`,
in `crates/alerts/tests/alerts/counting/cases.rs`.

**Also.** One disabled input of several still counts as no matches, as the manual says. A rule that is disabled and enabled between two rounds is not noticed.
