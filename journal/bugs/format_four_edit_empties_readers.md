# Under format 4, an edit emptied the rules that read it

**Found by** the developer of counting (a model), as a known issue.

**Showed.** During an upgrade, changing a threshold made the sequence that read it forget its first steps and its mutes.

**Cause.** Nodes of format 4 take a rule's shape from its text and that of its inputs, so new nodes began a new life whenever that changed.

**Fix.** The life goes on under the new shape, and remembers the former ones. A partition still gives the rule up, since an old node would count it in the root as well and alert twice. Refusing such edits during an upgrade was rejected, as they work today.

If an old node makes the save or counts the shard, it empties the rule as its release does. No new code runs there.

**Test.** `under_format_four_a_sequence_goes_on_when_the_threshold_that_it_reads_changes`, and the model `so_they_are_for_quiet_rules_under_format_four`. Still open for a rule that is set apart: `known_issue_under_format_four_a_busy_rule_s_new_span_drops_its_waiting_window`.

**Cost.** Eight bytes for each such edit.
