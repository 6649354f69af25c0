# A rebuild after an edit dropped a correlation's verdict

**Found by** the tester of alerts (a model). No release had it.

**Showed.** An `lt` correlation over an `lt` rule was edited while the inner window waited. The windows were lost while the outer one waited, and it never alerted.

**Cause.** A save closes the batches of which a rule awaits nothing, and so does a sweep. A finding has the batch of its match, and may come later. A rebuild then took it for judged.

**Fix.** Neither closes a batch for which a rule below still waits. Dating a finding by the round that recorded it was rejected: a round with no new batch is the same before and after a save.
A division into shards still closes by the rule's own windows, and a sum's window that waits after a refund holds nothing open. Neither was tried with a loss.

**Test.** `a_rebuild_keeps_the_verdict_of_a_reader_that_was_edited_while_its_input_waited`.

**Cost.** While an inner window is withheld, a rebuild judges the reader's later windows again under its present text, as it does after a withheld window of the reader's own.
