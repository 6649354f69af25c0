# Steps of one second were put in the rule's order

**Showed.** B then A, in one file and second, raised "A then B".

**Cause.** Ties were sorted by input.

**Fix.** Within a file the record number decides. Between files either may be first.

**Test.** `lines_of_one_second_keep_the_order_of_their_file`, in `crates/alerts/tests/alerts/counting/cases.rs`.

**Also.** `any_order_of_arrival_finds_every_window` called all its shuffled events one file. Each now has its own, so its
expectations are unchanged.
