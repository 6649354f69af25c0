# A line with many URLs stalled a sweep

**Found by** a tester (a model).

**Showed.** One line that named 60,000 listed URLs made a sweep end `stalled`.

**Cause.** Each host in the line was tried with each path in it, and each find then read the whole line again to see whether its host stood apart.

**Fix.** A host goes through its own parts or the line's, whichever are fewer. The whole line is read again only for a URL that was not found whole, and once for each host.

**Test.** `a_line_of_very_many_listed_urls_does_not_try_each_host_with_each_path` in `query/tests/query/costly.rs`.
