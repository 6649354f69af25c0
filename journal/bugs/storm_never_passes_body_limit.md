# A burst never passed a limit on the size of messages

**Found by** the tester of clients (a model).

**Showed.** A webhook that took 8 KiB got none of 8,000 alerts.

**Cause.** Until something is accepted, a rule is cut into at most eight stretches, and each was still too large.

**Fix.** A rejected stretch that may not be cut is tried whole and as its first alert, in turn. That takes no further stretch, and its success allows more cuts.

**Test.** `a_burst_gets_past_a_limit_on_the_size_of_messages`.

**Cost.** After a spell of rejections, a receiver may get one more message.
