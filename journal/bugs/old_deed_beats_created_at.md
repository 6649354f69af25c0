# An old deed beats `created_at`

**Showed.** `access_granted_at` of 2019 dated a record that was created in 2026.

**Cause.** Any name with a deed in it outranked the weak usual names.

**Fix.** A deed over a day before the usual time is the subject's history. A name such as `detected_at` still wins.

**Test.** `a_deed_from_before_a_record_was_made_is_not_its_event`.
