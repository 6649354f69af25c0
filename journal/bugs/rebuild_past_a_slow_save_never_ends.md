# A rebuild of counting never ended if it had counted past a slow save

**Found by** a developer (a model). `so_they_are_after_long_backlogs_lost_windows_and_slow_searches` hung on seed 14, in 10 runs of 24.

**How it showed.** One shard stayed at the same batch for ever, so its rules never alerted again.

**Cause.** A batch that is recorded during a save can be counted before the save is known. If the windows were lost just then, the replay had to reach that batch, but stopped at the save.
And the save is passed only once no replay is under way.

**Fix.** A replay reads all that had been counted, under the rules that counted it.

**Test.** `a_rebuild_ends_although_it_had_counted_past_a_slow_save`.

**Cost.** None.
