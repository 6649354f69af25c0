# An outer rule forgot its matches before a slow input came

**Showed.** Suspected by a model that read the code, and shown by a test. A temporal rule of one minute read a sum over 26 h, whose window after a refund came 26 h late. Its other input was gone by then, and there was no alert.

**Cause.** A match was kept for its rule's span and 24 hours, however long the rules that it reads may wait. That holds for any inner rule that waits, such as an average.

**Fix.** That wait is added.

**Test.** `a_rule_remembers_its_other_input_until_a_long_sum_is_over`.

**Cost.** Such a rule keeps its matches longer by its inputs' spans.
