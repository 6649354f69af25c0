# An erased line stays in the alerts of scheduled rules

**Found by** a tester (a model).

**How it showed.** A line with a password is erased by the manual's steps. No search finds it, but every reader still gets it from the alert of a scheduled rule, by default for ever. Breaks erasure (P129 makes an exception of it). Control: a plain rule's alert of that line says (erased).

**Cause**, as far as it was traced by reading the code of 0.5.0: alerts/src/erasure.rs reaches only alerts that a file names (line not traced).

**It stands.** No fix has been tried.

**Test.** `known_issue_erased_line_stays_in_scheduled_alert`, which is expected to fail.
