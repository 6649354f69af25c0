# A pair's JSON was cut at a space

**Showed.** `payload={"user": "a"}` had no `payload.user`.

**Cause.** A bare value ended at the first space.

**Fix.** A value that parses as JSON is taken whole.

**Test.** `a_pairs_json_may_hold_spaces` in `records/tests/reading/own_fields.rs`.
