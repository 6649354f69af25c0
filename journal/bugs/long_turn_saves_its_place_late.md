# A crash repeated a whole turn

**Found by** the tester of rules and alerts (a model), by reading.

**Showed.** With a receiver that takes 5 s a message, a crash repeated over a minute of them, where the manual says about a second.

**Cause.** The cursor moved only when a turn of up to 20 messages had ended.

**Fix.** Each accepted message is reported, and the next save holds it, for lanes and for what is aside.

**Test.** `a_crash_in_a_long_turn_repeats_only_the_last_message`.

**Cost.** Up to one commit a second during a long turn.
