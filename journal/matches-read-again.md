# Matches that indexing again gives to counting

## The problem

Counting saw only "live" and "historical". Two bugs needed more: [lost matches](bugs/reindex_passes_over_lost_counted_matches.md) that it may or may not have counted,
and [a line of a new reading](bugs/upgrade_pages_for_a_burst_of_long_ago.md) that completes an old burst.

## Lost matches

| Option | Verdict |
|---|---|
| Keep traces of counted matches | Over 1 GB of ledger a day, or a second object for each batch |
| Record them again, and rely on counting to drop a match with the same file and number | A log that was rotated or trimmed meanwhile counts twice |
| Search for older lines, as "fewer than three" does | A threshold searches only when it is met, and the times of the lost matches are lost too |
| Pair any two matches with one time and text | Two hosts' equal lines would be one |
| **Record them again with the places of the lost batches, and pair only with matches from those** | Built. It also holds if the lost object comes back |

## A new reading

| Option | Verdict |
|---|---|
| A window is historical if its live matches arrived long ago | In the bug they had arrived 30 s before the upgrade. And a backfill that completes a live burst hours later must page |
| The same, by event time | It needs a wall clock, which no verdict depends on, and each reader of the rule has another span |
| Mark the finding as historical afterwards | It needs a case each for sliding windows, waiting ones, sequences and the rules that read them |
| **Make the judged live matches around the new one historical** | Built. One step before judging serves all those. Matches that await a verdict, and later ones, stay live |

Indexing again under an unchanged reading is left as it was. It gives a new rule its older lines, and the burst that those complete may be under way.
