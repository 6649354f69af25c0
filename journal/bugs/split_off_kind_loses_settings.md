# A kind that was split off lost its settings and rules

**Found by** the tester of readers and connectors (a model).

**Showed.** Repeating `source add` gave the new source the command's retention, so older lines expired at once. A zone, an exclusion and `copy always` went likewise, and a rule that named `aws-other` stopped seeing the kind.

**Cause.** The source was planned from the request, and nothing recorded where it came from.

**Fix.** It gets its parent's settings, and `split_from`, which rules follow. The request's settings are not used, since nothing tells a repeated option from a new wish. The command says so. See [splits](../splits.md).

**Test.** In `cli/tests/end_to_end/organisation.rs`: `a_kind_that_is_split_off_keeps_all_that_its_parent_had`.
