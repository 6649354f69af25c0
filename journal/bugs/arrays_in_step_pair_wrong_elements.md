# Arrays in step paired the wrong elements

**Found by** a tester (a model).

**Showed.** `concat(flows.peer, ":", flows.port)` gave pairs that no flow had, if an earlier flow lacked a port.

**Cause.** A list dropped its nulls when it was read, and again after each function. Lists were then paired by position.

**Fix.** A list has a place for each element of each array on its path, which may be null or an inner list. Functions, `nullif`, the groups of `parse`, new fields and the cells of tables all keep those places. Only what shows or tests a list drops them.

**Test.** `pipelines_model.rs` in `query/tests/query`, and `lists_stay_in_step_through_every_stage_that_can_leave_a_place_empty`.

**Cost.** A formula that reads a dotted path looks through the line's nodes once for each name in it.
