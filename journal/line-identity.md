# Which line is which

Up to 0.3.0 Spoor guessed whether a file's new version *corrected* the old one, from a sketch of 36 lines and the overlap of their times. A wrong
guess dropped saved lines from answers that were marked complete. Each patch moved the boundary, and 86 known issues lay along it.

No boundary can be right, since a correction and a log that loses lines and goes on can be the same bytes. So there is none now. Lines that
leave a file stay, and the only question is whether an equal line in a new version is the same event. [The manual](../docs/changed-files.md) has the rules.

| Option | |
|---|---|
| Go on patching the guess | Took the known issues from 38 to 156 |
| An offset for each first line, as shippers keep | Drops what a rewrite puts before the offset |
| A family of names has each line as often as any one text had it | Simple, but loses every event that a later generation repeats |
| A hash of each line in the ledger | Exact without a copy, but a write-once object, the main case, would pay for it |
| **A version takes equal lines on evidence, and the index copies what can change** | Chosen |

## How it is built

- The indexer's `identity` module makes a *plan*: which entries give which lines. Marks settle growth, renames and compression. Records are hashed only
  when a gone text is in reach. A write-once object costs a few lookups that the ledger's filters answer, and has no sketch and no hash of its records.
- The catalog does not trust the plan. Each take names the entry's ID and a share (whole, so many lines with a rest, unknown, nothing, dismissed), and the
  commit is refused unless the sums account for every record. A planted fault trips it.
- Two files that have not been compared cannot both be committed: a commit names the keys and clues that it found absent.
- Whether a text has left its file is asked of the store, not of the ledger, which lags.
- Gone texts are indexed by time, so a sliding export reads no more as it ages.
- Entries of earlier releases are read in place. One without a mark is compared by its blocks' checksums, in one file that knows of releases.

About 4,450 lines in whole files went, and the module has about 2,400, with its comments. The plan had been 1,000. Most of the difference is
what a model leaves out: links, half records, other readings, several sources, earlier releases, and jobs that run at once.

## Against the model

`tests/histories` plays writers whose lines carry hidden serial numbers against the real indexer, and
[compare.py](../experiments/line-identity) replays the same histories through a model of the rules. These are seeds 0 to 3,599, on which the code was developed: 87,361 lines.

| | Lost | Missed alerts | Doubled | Doubled alerts |
|---|--:|--:|--:|--:|
| 0.3.0 | 4,062 | 711 | 3,294 | 11,993 |
| The model | 92 | 69 | 8,523 | 5,947 |
| The first version | 85 | 71 | 8,828 | 6,159 |
| Every longer namesake with under two times waits, and a text of one instant that equals a gone one is that one | 104 | 81 | 8,072 | 5,667 |
| The same, but only under a name that follows the other's | 90 | 70 | 8,087 | 5,677 |
| None waits, and only a line that the old text has once is evidence | 84 | 65 | 9,070 | 6,322 |
| **Only an undated download waits; evidence is such a line or two times; one instant is none** | 83 | 68 | 8,294 | 5,820 |

"Lost" here is a new event that was taken for an equal line which had just left. No saved line is dropped in any history. The rows change more than one
thing each. By itself, waiting for undated downloads took their doubles from 274 to 0 where nothing stalls, and the rule on equal texts of one instant lost 5 lines.

Seeds that the code was not developed on:

| 2,000 from | Code | Lost | Missed alerts | Doubled | Doubled alerts |
|---|---|--:|--:|--:|--:|
| 1,000,000 | The above | 53 / 59 | 41 / 42 | 4,458 / 4,536 | 3,169 / 3,199 |
| 1,100,000 | With a fix for one of those | 70 / 76 | 51 / 52 | 4,554 / 4,563 | 3,273 / 3,199 |
| 1,200,000 | An undated download takes its log's lines once it has waited | 44 / 56 | 39 / 39 | 4,480 / 4,678 | 3,166 / 3,259 |

Each cell is the indexer's figure and the model's. In the first set one dated mirror doubled: its files were overwritten in place, so their births misled. On the
second the last code still doubles 3,235 alerts, 1% more than the model, mostly in downloads that stall. Not all of those were traced.

## What went wrong

- Waiting for every possible copy held up live logs, and their lines were overwritten while they waited.
- A gap that gave its alerted lines to one version, and later came back whole, hid those lines twice. It now remembers their numbers. Judging all of
  them anew then doubled the alerts of an export that was uploaded in halves, so only those that nothing else has taken are.
- Asking a gap before the copies left a line both in the new version and in a rest. The independent check found it.
- A log that was held under a hard link's name was not found by its rotated name. An entry now keeps its file's other names.
- Finishing half a document judged the whole log again, so a newer rule paged for old lines. The old text is now cut once more, and only the records that differ are judged.
- A quiet log whose lines have one instant doubled when it was compressed, or copied and truncated. Two times are the usual evidence, but a whole dated
  text that turns up in an archive of its log, after it has left its file, now needs only one. That rule was not measured by itself.
- Two files of one inode must not both show its lines, so a commit took only one of them. That also held for names that show no lines: 120,000 links to
  three empty files went at 170 a second, where 0.3.0 took 31 s for all. Empty files and copies no longer take turns.

## What it costs

Plain local logs are copied into the index. Logs without times, or of one instant, double where 0.3.0 guessed right, unless their source merges.
An object's first overwrite is a gap, and can page a newer rule. Each of those has a test of two histories that look alike, and a setting.

One choice is not on the safe side. A next log that starts with lines equal to the old one's, of two instants or of a line that it had once, passes for a
trimmed log, and those events do not alert again. The other choice would double every sliding export.
