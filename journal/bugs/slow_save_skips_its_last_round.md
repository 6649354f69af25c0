# A match during a save made counting skip the old rules' last round

**Found by** the model of saves, at seeds 13 and 125 of its story with stuck files.

**Showed.** A held verdict never came, though debts had just been added for it.

**Cause.** A save names the last batch that it knows, and then uploads the rules. A shard that read a later batch meanwhile counted as past the save, since places were compared by batch first.

**Fix.** A shard has passed a save only if both its batch and its version of the rules have.

**Test.** `a_held_verdict_outlasts_a_slow_save_during_which_a_match_is_counted`.

**Cost.** The round that was skipped.
