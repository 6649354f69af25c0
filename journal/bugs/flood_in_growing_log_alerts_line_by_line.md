# A new entry's flood in a growing log can raise an alert for each line, where one is due

**Found by** a tester (a model).

**How it showed.** A new entry of a watched list has 20,000 old lines in a log that is still being written. That log's next commit comes before the hunt has marked the entry as a flood, and records an alert for each of them, where the manual promises one for them all (lists.md, "Watching"; P164). The control is an entry with as many lines in a log that stands still.

**Cause.** A file's commit settles all its old lines, unless the hunt has marked the entry, which takes 3 s or more.

**Fix.** A job that would raise over 1,000 alerts on old lines for one entry marks it itself, and starts again. Merely leaving those lines out would lose them if the hunt then counted fewer.

**Test.** `a_log_that_grows_before_the_hunt_leaves_its_flood_to_that`.

**Cost.** That job is done twice. Growing logs that each have fewer lines, and are in different jobs, still alert on them one by one, and the flood's alert counts those as `alerted`.
