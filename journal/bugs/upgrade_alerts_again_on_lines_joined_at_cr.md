# Lines that 0.4.0 joined at CR alert again one by one after an upgrade, as historical

**Found by** a tester (a model).

**How it showed.** 0.4.0 read ten lines that end in CR as one record, which alerted and was counted once. After the upgrade they alert again one by one, beside the old alert, so ten matches have eleven alerts. Breaks the brief's fourth promise and P36. Control: lines that end in LF.

**Cause.** A new record was known as a line of an old one only if LF ended it.

**Fix.** Lines end at CR too. The old record's match passes to the first of its lines that matches, and the others are new and historical. It passes only if the old text is no longer a record.
Its count passes only within its own group. The first fix passed it to the first line regardless, and lost a burst: the joined record had been counted under a user such as `mallory\r2026-...`.

**Test.** `the_match_of_lines_that_were_one_record_passes_to_the_first_that_matches` and `each_of_them_is_counted_once_whatever_group_the_joined_record_had`.

**Cost.** Such a file is read twice. If several old records share an equal line, one of their lines may alert once too often.
