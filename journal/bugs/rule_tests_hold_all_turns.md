# Two rule tests held up everyone's work on rules

**Found by** a tester of access, a model.

**Showed.** Two tests of 10,000 rules on a million lines went on after their client had left and their token was
revoked. No backtest was answered meanwhile.

**Cause.** The node had two turns for such work, for whoever came first, and nothing stopped a test.

**Fix.** A principal has one of the two at most. A test stops at the next record once nobody waits for it.

**Test.** `long_rule_tests_hold_up_no_other_principal_and_end_with_their_token`.

**Cost.** One principal's tests, plans and the planning of its backtests run one at a time. Two authors who both stay
connected can still take both turns, until one is revoked.

**Test of what is left.** `known_issue_two_authors_hold_both_turns_for_work_on_rules`.
