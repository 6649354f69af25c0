# Once a retention has been lengthened, older lines are never erased from their alerts

**Found by** a tester (a model).

**How it showed.** A retention went from 7 to 365 days. A line of 20 days' age landed later, alerted, and was erased. Its alert kept the text.

**Cause.** Every line before the earlier bound was spared, since it might be one that stays and had only expired.

**Fix.** That holds only for a line that was recorded before the bound moved back, and that no copy has shown to be the dismissed text's.

**Test.** `an_earlier_retention_spares_only_the_lines_that_were_recorded_under_it`.
