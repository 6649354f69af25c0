# A first sighting waited minutes behind known pairs of common values

**Found by** a tester (a model).

**How it showed.** With 400 users, 400 hosts and 500,000 old lines, a file of 15,000 known pairs and one new pair alerted after 205 s and 930 s of CPU.

**Cause.** A search's condition was an OR with an AND for each of up to 2,048 candidates. No block was ruled out, so each line met them all.

**Fix.** The condition is a tree: bundles of first values, then one first value, then a set of second values. It holds for the same lines, and a line meets about a hundred tests at most. The script then took 29 s and 14 s of CPU, in one run of a debug build on a busy machine. A set for each field was rejected, since it also passes the pairs that are settled, and those fill the limit.

**Test.** `a_line_meets_few_tests_however_many_combinations_are_sought`.
