# One line's fields exhausted the node

**How it showed.** A line of 400 kB, with a long key above many short ones, took gigabytes when fields were asked for, also by the hints.

**Cause.** Each path repeats the keys above it, so the fields grow with the square of the line.

**Fix.** Paths stop at eight times the line's size and 16 KiB, and the line has `fields_cut`. Hints ask for fields only when they use them, keep 2 MiB
of lines at most, and do not compare long names.

**Test.** `the_fields_of_a_line_are_bounded_by_its_size` in `crates/search/tests/cluster/bounds.rs`.
