# A score of twelve flags failed the search

**Found by** a tester (a model).

**Showed.** A sum of twelve flags on one field was refused as too much for a short line with an escape. As a rule it alerted on that line.

**Cause.** Each new field had readings of its own, even equal ones, and a formula tried every combination of them.

**Fix.** The steps run once for each reading of the line's own fields, and runs that have become equal are joined. See [the decision](../steps-and-readings.md).

**Test.** `many_flags_cost_no_more_than_their_fields_have_readings` in `query/tests/query/computed.rs`.
