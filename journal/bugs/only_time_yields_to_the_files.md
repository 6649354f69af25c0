# A record's only time yields to the file's

**Showed.** `946684800`, an old `firstSeen` or a column `Modified` gave the file's time as a guess, where the second edition gave the written one.

**Cause.** Retention goes by event time and cannot spare single lines, so a guess must err late.

**Fix.** In part. A number that would lie after the file if counted from 2000 can only count from 1970, and does again. The rest stands, because the old bug was worse: retention removed a fresh record unseen, while this one is marked and `time_field` mends it. Keeping the written time only in sources with no retention was considered; a retention that is set later would remove those records.

Reading alone cannot do better. A record has one time, which both a search's range and retention go by, and `{"firstSeen":...}` in a fresh
file is the same bytes whether it is a fresh finding or an old one. So are a count since 1970 and milliseconds since a start. Any limit on
the age only moves the loss to shorter retentions. What is left to try lies outside reading: keep the written time in sources with no
retention, and index such records again before a new retention's bound first moves.

**Test.** `a_number_that_fits_no_later_epoch_counts_from_1970`; open: `known_issue_only_time_yields_to_the_files`.
