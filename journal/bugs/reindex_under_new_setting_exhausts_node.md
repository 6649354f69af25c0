# Indexing a long line again under a new setting killed the node, at every start

**Found by** a tester (a model).

**How it showed.** One line of 0.9 MB had alerted for 4,000 entries of a list. After a new `--encoding`, indexing it again took a node of one core past 2 GB.

**Cause.** Each rule and indicator got its own copy of the texts that it had matched, to know them again under the new reading.

**Fix.** They share one copy.

**Test.** `a_text_that_many_rules_matched_is_held_once`.
