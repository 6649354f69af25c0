# One common pair made known values alert

**Found by** a tester (a model).

**Showed.** Fifty known users paged as first sightings, since one new pair of common values met the scan limit.

**Cause.** Up to 128 combinations shared a search, and its gap was final for all.

**Fix.** A search that meets the limit is halved, until only the costly combinations are left in doubt.

**Test.** `a_value_that_is_too_costly_to_look_for_leaves_no_other_in_doubt` in `alerts/tests/alerts/first_seen.rs`.

**Cost.** One costly combination takes up to 14 more searches.
