# One line completed a sequence

**Found by** the tester of rules and alerts (a model), by reading.

**Showed.** With the steps "a login" and "an admin's login", one line alerted.

**Cause.** A step could follow one of the same record.

**Fix.** It must follow another line. The model then failed at seed 168: once a source is added again, an inner rule's finding and the line have different files. So the same name, number, instant and text are one line too. `temporal` is as it was, since it asks only that each rule matched.

**Test.** `one_line_is_no_two_steps_of_a_sequence`. The oracle of `counting/model.rs` had demanded the wrong answer, and now has `<` for `<=`.

**Cost.** None.
