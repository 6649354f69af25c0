# A flood whose newest file was deleted never alerted

**Found by** a tester (a model).

**Showed.** An address with thousands of old lines raised nothing.

**Cause.** The alert needed a line at the newest time that the index had counted.

**Fix.** It takes the newest line that can be read. If none can for 25 minutes, it is recorded without one.

**Test.** `a_flood_whose_newest_file_is_deleted_alerts_on_another_line` in `cli/tests/end_to_end/watched_lists.rs`.
