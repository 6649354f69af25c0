# One failed read of the ledger took the mark off gone lines

**Found by** the promise check, in 1 of 78 runs.

**How it showed.** A line of an overwritten file came without `gone`, while the store had faults. That this path was taken is inferred from the code.

**Cause.** After one failure the answer went on without marks, and only warned.

**Fix.** The ledger is tried for 20 s, and then the search fails. So a lasting failure of the ledger now costs the searches that show copied lines.

**Test.** `a_mark_outlasts_a_passing_failure_of_the_ledger_and_is_never_guessed` in `crates/search/src/coordinator/gone.rs`.
