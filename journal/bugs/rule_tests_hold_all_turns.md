# Two rule tests held up everyone's work on rules

**Found by** a tester of access, a model.

**Showed.** Two tests of 10,000 rules on a million lines went on after their client had left and their token was
revoked. No backtest was answered meanwhile.

**Cause.** The node had two turns for such work, for whoever came first, and nothing stopped a test.

**Fix.** A principal has one of the two at most. A test stops at the next record once nobody waits for it.

**Test.** `long_rule_tests_hold_up_no_other_principal_and_end_with_their_token`.

**Cost.** One principal's tests, plans and the planning of its backtests run one at a time.

**Two authors** could still take both turns, and on a node without tokens one test held up everyone. A test now gives up
its turn every 200 ms while others wait. The turns were all that bounded its memory, so it is charged to the search memory
while it is paused. It keeps its turn if that has no room, or if 8 of its principal's tests or 32 in all are paused.
A lane for small requests was not chosen, since a short rule can expand to megabytes.

**Test of that.** `long_rule_tests_of_two_authors_hold_up_nobody`.

**With no room to pause** a test kept its turn, and others waited for its end. It is now refused with 429, and only if someone waits for that very turn.
Charging every test on admission was not chosen: the charge includes all saved rules, so a small node would refuse tests that it runs well when nobody waits.

**Tests of that.** `a_long_rule_test_with_no_room_to_pause_is_refused_and_holds_up_nobody`, and those in `search/src/reading.rs`.
