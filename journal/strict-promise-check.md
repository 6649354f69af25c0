# Making the independent check strict again

A review found that [the patch](../experiments/promise-check/README.md) which taught the checker about kept lines had loosened it in six ways. A model that had written none of the product closed them.

| Was | Is |
|---|---|
| Five sources had `--overwrites replace`, so the default never met a retention, a mended file or a request for context | Two have it. Cut files are mended with their own text, and context is asked of gone lines. `--replacing` gives the old load |
| Exports changed in dated pairs, so there was always evidence | A fourth slides by single lines. A line may show twice only where two successive uploads give no evidence. One that is doubled because a version was not read fails the run |
| Alerts of unknown sources were ignored | Each rule has its sources, and any other fails the run |
| "N files could not be indexed" excused an overwritten file, at any start and for any N that was possible | The file must have been overwritten by a text that meets its times, and be listed as failed, with no later listing before that which lacks it. N counts only such files, and the gap lies within their times. A file that expires whole need not be listed |
| The gaps of exports were not judged | Each needs a cause, and one that blames files lies within the first versions of overwritten keys. No other may be left at the end |
| Two versions of a name came in either order | The later comes first |

Retention under the default needs one allowance, which P21 states: the expired lines of a text that was overwritten may stay away when the retention is made longer.

## The judge's own mistakes

| It took | Now |
|---|---|
| The gap after a longer retention for the cost of a fault | That gap is held to the two bounds only |
| A return of `status --wait` for "saved", though the file had been denied | A return shows nothing if the store denied access during the call |
| A new correlation to owe every burst from before its save | It owes those whose input fires after the save, and all if the nodes' logs show that every counting rule had been set apart. They do not name the rule of a shard |
| The old lines behind a failed version for proof that it still waited | They are proof only in an answer that would have had to name its gap |
| The first bound of retention that explained an answer for the true one | It learns only what follows under every such bound |

The last gave two violations in an `outage` run of 51c1bb43. A sweep ran for 202 s, across four bounds. Under the first it seemed to show a later version of one file, and so
to mix two commits. The judge then owed that version to the next sweep. Under the second bound, which had been acknowledged 44 s before, both answers are right.

The first strict judge was wrong too, with nearly 2,000 violations in two runs. It wanted an overwritten file's gap to cover lines that had expired, and took the alert of one text of a name for another's.

## Can it fail?

The extension's judge had no proof. `newer_tamper.py` makes 47 changes to a record with a restore, and it caught all.
The main judge has nine more changes, 63 in all, and caught each on one of two records. Three were missed at first, since they looked for a complete answer of a source that now has gaps; they were rewritten.
The other 60 were not tried again after the two corrections below.

## Later corrections

The first runs of the fixes showed two more mistakes. A listing within 30 s of a denial was not taken as proof that an overwritten file had failed (27 violations).
And the gap of a file that grew, and was overwritten before that was read, had to cover the unread lines too (10). Both records were judged again, not run again.

One is left. A file that is overwritten after a retention was made longer, and before it is read again, is rightly a gap for some seconds. The judge calls that blaming a sound file.
