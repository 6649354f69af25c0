# An event was taken for an envelope

**Showed.** Events with a `Records` list vanished or lost their fields.

**Cause.** The key alone decided.

**Fix.** An object with other members is split only if it has no time and its elements have.

**Test.** `an_event_with_its_own_time_is_no_envelope` in `records/tests/reading/own_records.rs`.
