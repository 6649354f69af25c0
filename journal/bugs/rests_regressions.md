# What the first version of rests got wrong

**Found by** a tester of [that change](../overwrites.md), a model, and the first two also by its developer.

| Showed | Cause | Fix |
|---|---|---|
| After an upgrade, a name whose rest lost more lines was never indexed again | An entry without a stream is displaced under its own ID, and the rest had another | The rest gets its own key |
| After an upgrade, a trimmed or slid file without a copy passed for a correction | No line of it is known | Times and counts alone then leave a gap |
| After any `source set`, a sliding log was never indexed again | The rest kept the old entry's position of reading, which a commit refuses | It gets the new version's, and the old floors of retention |
| A rest stayed when its lines came under a rotated name | Rests were sought only under the file's own key, and one passed for a truncated log | They are sought under its log's name too |
| A shorter file with the same first line, or a redaction of the last, kept the old lines | Ends and counts alone stood for "cut short" | Its sample must lie in the old one, and the line before the last must fit |
| A file without times that was first seen half kept a corrected line, and paged again | Only times could end a rest | Its first line does |
| Mending one far time in a growing log left the wrong line | The outlier passed for a dropped start | A window must have lost lines, or its first |
| A log that was cut back and went on lost its saved end | Its later lines covered the hole | Only its times within the old period count |
| An export that repeats its last second doubled and paged for it | One shared instant meant the next log | Not if it has the last line and another |
| A slide or trim within one second erased saved lines | Its times were the old ones | A lacking first line shows it, if the text has shrunk or gone on |

**Tests.** The last ones in `crates/indexer/tests/indexing/overwrites.rs` and `upgrades.rs`. The seeded series in `versions.rs` now have upgrades, new settings, redactions and logs that are cut back.

**Limits.** One equal line in the instant of a cut still counts as two events (`known_issue_one_repeated_last_line_is_another_event`, `known_issue_series_repeats_one_last_line`), since a log that is emptied may well say it again.
Without a copy, a trimmed log's gap stays although its start is then archived (`known_issue_archived_start_leaves_a_gap`), as does that of an earlier release's
file that was seen half written (`known_issue_half_seen_rewrite_leaves_a_gap_across_an_upgrade`). No fix has been tried for these two.

**Open.** A rewrite whose lines and times are all new, and which meets under half of the old times, is just like the next log with late lines, so the old version stays
(`known_issue_rewrite_with_scattered_times_stays_beside_the_old`). Wider fences were tried on a model. They lower the share, and let one stray line erase a log again.
No rule can serve both of these, which are the same two files. It is taken for the second, since nothing is then lost.

| Old | New | Should give |
|---|---|---|
| Six unsorted lines of days 1 to 5 | The report made anew: six others, of days 4 to 8 | 6 lines |
| The same | The next export: six other events, of days 4 to 8, two of them late | 12 |

The files' dates do not help, since every replayed or backfilled export is younger than all the lines of the next.
