# A syslog host was taken for a zone

**Found by** a tester of clients and their logs, a model.

**Showed.** `Mar  1 10:07:00 JST-01 sshd[1]:` was an hour off and had no `host`. A host `pm` moved it by twelve hours.

**Cause.** Whatever could be a zone or a half of the day after a clock was read as one.

**Fix.** After a time with no year, such a word is the host if a program's tag follows it at once. For `am` and `pm`, the tag must have a process's number.

**Cost.** A line with `GMT-5` and no host before its tag has the same bytes, and is now read in the source's zone.

**Test.** `a_syslog_host_is_no_zone_and_no_half_of_the_day` in `records/tests/reading/product_logs.rs`.
