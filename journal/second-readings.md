# Second readings of changed tests

A test that a fix changes must stay as strict. These changes, from 698e884 to 076700a, were read by a model that had written none of them.

| Test | The change | Verdict | Now |
|---|---|---|---|
| alerts, `damage.rs` | 75 s to recover from lost windows, where it was 30 | Looser, and needless: windows are rebuilt without the 45 s of doubt | 30 s again. A match that was in the lost windows must also still count |
| rules, `state_is_bounded...` | 3,000 matches of one value no longer have to fit in 1,000 bytes | Looser, and it hid [a bug](bugs/repeats_of_a_value_take_room.md) | The old demand is a test again. They must also alert with a late match at either end or in the middle, and be freed |
| search, `overload.rs` | "Refused at once" had become a median, under another limit than the default | Mended by 076700a: the default limit runs, and every refusal is bounded in simulated time. A growing line cannot be refused at once, since it looks like a burst for a second | The one case that the manual does refuse at once, a full line, is held to a wait of exactly zero with the default limits |
| query, `sweeps.rs` | A bundle's `name` was changed to an indicator that it already had | The old demand, to drop `a.example` in silence, was wrong. But the new input could not tell | The old input must give that name as well, and nothing for its citation |
| indexer, `placement.rs` | `s3://bucket//logs/a` was taken out of the URLs that overlap `logs/a` | The old demand was wrong, since keys with `//` are now read as they are spelt. But nothing took its place | Both are sources, each with only its own files, and neither can be added twice |
| records, `first_edition.rs`, `properties.rs` | Helpers made public | As strict | |
| search, `resident.rs`; upkeep, `merger.rs` | Imports, and new tests | As strict | |
| The simulation's judge | A gap needs a fault at work and excuses only its own times. Missing objects and marks of damage are excused after a lie of the store | Stricter for the old faults. The new excuses need the new fault | |
| Its plant `alert-again` | It also forgets the stream | Right: that is a second guard against the same fault, and the plant must still be caught as often | |
| Its faults | Drawn from 25, where it was 16 | Each old fault came a third less often in the same 24 seeds | 38 seeds |

## The independent judge

A file that is deleted while it waits, or while it is denied, stays failed. The [judge](../experiments/promise-check/README.md) took that for a sound file that was blamed. It now allows it on these terms:

- The history shows that the name was deleted, and an upload to it that was not empty came after the last one that any listing, alert, line search or `status --wait` ever showed as saved.
- `/files` may call it failed only after the deletion, with an error, no records and that upload's size.
- A gap counts no more such files than `/files` ever lists for its source, and ends within 26 hours of the last one's landing. It excuses no line.
- Once it is listed so, it must stay failed, and every answer that reaches back before its landing must name a gap that covers its lines.

It cannot demand that such a file is reported at all, since the history does not show whether a listing had found it. The manual also stopped allowing an unknown lag for a new source, and so did the judge.

A second reader found two holes in the first form of this, and closed them. A deleted file that was never listed as failed could excuse a gap, and the gap's start was not checked.
