# Skipped entries left their places in a sweep

**Found by** the tester of clients and answers (a model).

**Showed.** They came last, so the rows did not line up with the list.

**Cause.** They were parted from the list without their places.

**Fix.** Each keeps its place.

**Test.** `skipped_entries_keep_their_places_in_a_sweep` in `cli/tests/end_to_end/answers.rs`.
