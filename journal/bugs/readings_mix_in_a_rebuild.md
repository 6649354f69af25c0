# Readings muted and added to each other

**Found by** the developers (models), as a known issue.

**Showed.** After a rebuild, one reading's alert muted another's. A threshold that read `count < 3` counted a group twice if two readings found
different windows.

**Cause.** An alert did not record its readings, and a reader joined them.

**Fix.** The alert records them, and readers keep them apart. Dropping findings that overlap was rejected: one long window may overlap two of another
reading. A recalled alert is also passed on to its readers, which had missed it.

**Test.** `an_alert_mutes_just_the_readings_that_gave_it_also_after_a_rebuild`, `a_threshold_does_not_add_up_the_windows_of_different_readings`.
