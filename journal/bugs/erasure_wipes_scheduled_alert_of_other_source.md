# Erasing a line wipes a scheduled rule's alerts of an equal line in another source

**Found by** a tester (a model).

**How it showed.** Two sources had the same line, and one scheduled rule searched both. One source's file was dismissed and indexed again, and the other's alerts read `(erased)`.

**Cause.** An alert was erased by its text and its label's source. The alerts of such a rule all have the label `SEVERAL_SOURCES`.

**Fix.** Those alerts are told apart by the source's name that their section has.

**Test.** `a_scheduled_rule_keeps_its_alerts_on_an_equal_line_of_another_source`.
