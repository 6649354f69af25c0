# An erased line stays in the alerts of scheduled rules

**Found by** a tester (a model).

**How it showed.** A line with a password is erased by the manual's steps. No search finds it, but every reader still gets it from the alert of a scheduled rule, by default for ever. Breaks erasure (P129 makes an exception of it). Control: a plain rule's alert of that line says (erased).

**Cause.** An erasure reached only the batches that were committed with the file.

**Fix.** Since format 7 the ledger notes the batches of each rule's periods. An erasure adds those of the periods that hold the file's times to the file's own, and treats their lines as any others. A first draft added them at the dismissal, and missed the periods that were being judged just then. Rows name no file, and keep their cells. So do alerts from before format 7, and those of a rule that has been removed.

**Test.** `an_erased_line_leaves_the_alerts_of_scheduled_rules` in `cli/tests/end_to_end/erasure.rs`.
