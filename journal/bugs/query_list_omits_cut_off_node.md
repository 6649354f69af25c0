# `query list` left out a node that was cut off

**Found by** the tester of the core (a model).

**Showed.** Its queries were not listed, and `cancel` said that there was none.

**Cause.** Only members were asked.

**Fix.** Silent nodes are asked too, and named if they do not answer. Cost: a killed node is named for the hour that `status` lists it.

**Test.** `the_list_of_queries_names_a_node_that_has_fallen_silent` in `cli/tests/operation/access.rs`.
