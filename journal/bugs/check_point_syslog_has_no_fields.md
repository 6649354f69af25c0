# Check Point's structured data gave no fields

**Found by** the tester of readers and connectors (a model).

**Showed.** `src=ADDRESS` left the firewall out, with no hint.

**Cause.** Only `name="value"` was known there.

**Fix.** `name:"value";` is read too.

**Test.** In `records/tests/reading/fourth_edition.rs`: `a_value_is_whole_between_bars_or_tabs_and_in_check_points_brackets`.
