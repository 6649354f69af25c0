# A ceiling over another counting rule gave no verdict near older lines

**Found by** the developers (models), as a known issue.

**Showed.** One unrelated line from before the save kept every group of that span from its verdict. A line dated in the future did the same to lines
just after the save.

**Cause.** The index has no findings, so the rule withheld its verdicts where a plain one would search.

**Fix.** The inner rules run over the lines of the search, and their findings are paired with those that the rule has. See [counting every
window](../counting-every-window.md).

**Test.** `a_window_of_findings_counts_those_that_older_lines_give`, `a_line_that_is_indexed_just_after_a_save_gets_its_verdict`.
