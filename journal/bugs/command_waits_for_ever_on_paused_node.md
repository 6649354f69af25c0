# A command waited for ever on a paused node

**Found by** two testers (models), with `alerts --follow` and `search`.

**Showed.** Neither said anything, for 150 s in one case.

**Cause.** Only connecting had a time limit, and a frozen process's kernel keeps its connections open.

**Fix.** Every call that has heard nothing for 5 s asks `/healthz`, and fails when two such questions in a row get no answer in 15 s. A limit on silence alone would end a quiet feed, or `status --wait`.

**Test.** `a_feed_from_a_node_that_stands_still_fails`.

**Cost.** One small request every 5 s while a command waits. It no longer sits out a pause of over 40 s.
