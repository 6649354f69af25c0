# A sequence was missed across a rotation

**Showed.** To a tester of rotation, a model. `fail` ended `app.log`, and `success` began the next `app.log` in the same second. `temporal_ordered` raised nothing, and its backtest did.

**Cause.** Counting knew a file by its key, so it took record 1 of the new log to come before record 51 of the old.

**Fix.** A tally carries its file's generation, in five spare bits. The batches of 698e884 have no room for a field, and read as generation 0.

**Test.** `a_log_that_takes_the_name_of_another_is_another_file`, in `alerts/tests/alerts/counting/cases.rs`.

**Limit.** Two logs of one name are still one file if they are a multiple of 32 generations apart and have steps of one instant (`known_issue_sequence_across_32_generations_is_missed`).
