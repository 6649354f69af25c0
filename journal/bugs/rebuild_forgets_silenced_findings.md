# A rebuild forgot what a silenced input had found

**Found by** the developer of counting (a model), as a known issue.

**Showed.** After lost windows, a correlation lacked a burst that its input had found while silenced, if the input had since come to alert, or its threshold had risen. A lower threshold invented bursts.

**Cause.** Only alerts were recorded. All else was judged again under today's conditions and readers.

**Fix.** [Every finding is recorded](../recorded-findings.md), with the rules that were told of it. The first version told only the readers that were enabled during the rebuild; seed 61 of the widened model lost a sequence whose input was disabled just then.

**Test.** `a_rebuild_gives_a_correlation_what_its_input_had_found_and_nothing_else`, `a_rebuild_raises_nothing_for_a_window_that_closed_while_its_rule_was_silenced`.

**Cost.** One stored entry without text for each silent finding. What was found before format 5 is still judged again.
