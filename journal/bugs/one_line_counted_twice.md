# A line that two inputs matched counted twice

**Showed.** Three events met `event_count >= 5`.

**Cause.** Each input gave its own match.

**Fix.** Matches of one line and value from different inputs are one, except for temporal rules.

**Test.** `a_line_that_two_inputs_match_counts_once`, in `crates/alerts/tests/alerts/counting/cases.rs`.
