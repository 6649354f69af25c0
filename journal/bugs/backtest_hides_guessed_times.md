# Trials of rules hid what searches warn of

**Found by** the tester of clients and answers (a model).

**Showed.** A backtest said nothing of guessed times, nor `rule test` of undecoded text (`rule_test_hides_undecoded_text`).

**Cause.** Neither looked.

**Fix.** Both say so, and such a test with no match exits with 3.

**Test.** `a_backtest_warns_of_guessed_times` and the next in `cli/tests/end_to_end/answers.rs`.
