# Lines that 0.4.0 joined at CR alert again one by one after an upgrade, as historical

**Found by** a tester (a model).

**How it showed.** 0.4.0 read ten lines that end in CR as one record, which alerted and was counted once. After the upgrade they alert again one by one, beside the old alert, so ten matches have eleven alerts. Breaks the brief's fourth promise and P36. Control: lines that end in LF.

**Cause**, as far as it was traced by reading the code of 0.5.0: not traced.

**It stands.** No fix has been tried.

**Test.** `known_issue_upgrade_alerts_again_on_lines_joined_at_cr`, which is expected to fail.
