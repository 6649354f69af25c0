# A message that got no answer held up its rule for 98 s

**Found by** the tester of rules and alerts (a model).

**Showed.** The manual says about 15 s.

**Cause.** A webhook's silence is a rejection, and those were set aside only after six tries, however long each took.

**Fix.** A rejected message makes way after 15 s, like any other.

**Test.** `a_message_that_gets_no_answer_holds_up_its_rule_for_one_try`.
