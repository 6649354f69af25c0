# A longer hunt took lines whose alerts had expired for a flood

**Found by** a tester (a model), as a lead.

**How it showed.** The alerts of 1,200 lines had expired, and a longer `--retro` gave a flood's alert for those same lines.

**Cause.** Only the alerts that are still kept were taken from the count.

**Fix.** If alerts can expire, an entry with up to 100,000 lines is a flood only if its files' histories say that over 1,000 have not alerted.

**Test.** `lines_whose_alerts_have_expired_are_no_flood_to_a_longer_hunt`.

**Cost.** Such an entry's lines are fetched once more. A true flood's count still includes the lines whose alerts have expired.
