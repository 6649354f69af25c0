# Rotating one host's log erased another's lines

**Found by** the tester of changing files (a model).

**Showed.** `web1/access.log.1` took `web2/access.log`, which had so far said the same, for its copy.

**Cause.** Any folder could hold a namesake, and one start could stand for several texts.

**Fix.** A name is made from the nearest that fits: with a `web1/access.log`, `web2`'s is no namesake. A file with lines of its own takes no copy outside its folder.

**Test.** `rotating_one_hosts_log_leaves_the_lines_of_another_that_starts_alike` in `indexer/tests/histories/relatives.rs`.
