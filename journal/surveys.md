# An upgrade that asks the index which files to read

## The problem

Each release fetched and parsed every file again: about 34 days on 48 vCPUs at 11 PB. All that time each hunt with a range, a field or `domain()` took a
[second look](second-look.md), and was partial if its indicator was common. Nearly all of those files read as they had.

## Traces

Each change in `records/src/edition.rs` now names its *traces*, or the list does not compile. A trace may find too many files, since each is still read both ways before
its index is replaced.

| Change | Trace in the index of 0.4.0 |
|---|---|
| OTLP, Logs Insights, Log Analytics | `logRecords`; `results` with `field`; `columns` with `rows`. Keys used to match with underscores anywhere, and now have two spellings |
| EventBridge, Microsoft 365, Entra's guests | `detail-type`; a list's name with `name`; `ext` |
| Route 53's public log | `NOERROR UDP` and the like, which the index has as one term. The format now demands such a pair. `udp` alone would have named every firewall |
| tcpdump's named ports | The words of a TCP segment. `ip` alone would have named most JSON |
| Snappy, noise, cut files | The ledger's count of garbled records, or its note of a broken end |
| A cut, indented list | The ledger counts undated records, and the block table says JSON |
| A time that is only mentioned | The ledger has a line 14 hours before the file. It matters only under a retention, so it is asked only then, and again when a first one is set |

The last trace names every late copy of old logs in a source with a retention. Nothing in the index tells which field dated a line.

## What has no trace

| Old lines | Tried | Why not |
|---|---|---|
| `C:\a.exe\tevil.com` | Ask old segments for `tevil`, `nevil` and `revil` too | Four lookups for one in every hunt that starts with a letter, until the old year has expired. IPv6 and MACs would still have no key |
| | Enumerate the terms that bridge a backslash | 1.4 million hashed terms, and none beside a digit |
| | Mark every file with `exe` or `windows` | All Windows logs, 30% of the generator's, and still no superset |
| A hash with spaces | [Measured before](spellings.md#bytes-with-spaces-cannot-be-found-by-widening) | 3 to 18% of the logs for each hunt |
| tcpdump without TCP | Give up the bit that tells `evil.com` from `x-evil.com` | The planner cannot tell old blocks from new ones in a merged segment |
| Unescaped quotes | Read old blocks both ways | The index lacks the keys of the hidden fields, so an answer would depend on which blocks were read |
| A date in an ID; lines that end in CR | Mark every file of plain lines | A quarter of the generator's logs. No block says whether all its lines had a known format |
| | Narrow the change until the ledger can find it | New files would be misread again, so that old ones could be called right |

These costs are calculated. The first three forms can be missed by any hunt, and the others by one with a range or a field. The manual lists them, and a test holds it to the list in the code.
They wait for [the last pass](#the-last-pass).

So that this does not recur, the ledger now notes each file's *forms*: its formats, its encodings, and whether it has a backslash, a CR, broken JSON or a time
from an unusual place. They take about ten bytes a file. Their cost in CPU was not measured.

Old files also lack the note that their times name no zone. Once any file of a source gets that note, it covers all the source's past. Reading one block of each source would
have reached idle sources too, and was not built.

## Marks

| Where the survey's result goes | Verdict |
|---|---|
| Mark the files that are clear | 730 million writes |
| An order for the times of the hits | One batch at each end of the year makes all of it due |
| **Mark the files that have a trace** | Each costs less than the fetch that follows. A survey can start again on any node, and keeps no cursor |

An order for marked files does not count as showing the source to newer rules, and purges nothing.

Between the new format and the survey's end, a gap would have made every hunt partial for a scan of the ledger, 13 minutes by extrapolation. So that time counts as part of
format 5: answers are the old release's and say so.

## The last pass

At first the survey's files were the only ones read. A hunt for one of the six forms was then complete, and wrong for ever, which [a second reader](second-reading-of-the-upgrade.md) found.

**So the target of fetching under 2% of the logs is missed: an upgrade from 0.4.0 fetches all of them, and many twice.** It is met only for the time until no hunt can be partial.

| Option | Fetches | Verdict |
|---|--:|---|
| Only the marked files | 0% | Silent misses |
| Those, and a warning until the operator indexes again | 0% | It landed for a while. A warning is no fix, and nearly every operator would have lived with it |
| Excuse files by their source's format, or by a sample | Unknown | A guess. The ledger of 0.4.0 does not say which formats a file has, and a spaced hash can be in any |
| Mark every file | All | Each hunt takes a second look for weeks, and large ones are partial |
| **The marked files, and then all others with no second look** | All | Nothing is lost. `--skip-last-pass` is for those who cannot pay, and keeps the warning |

| From the real 0.4.0, three nodes, 1 GB in 125 files, no search running | Run 1 | Run 2 |
|---|--:|--:|
| Fetched until no hunt can be partial | 0% | 0% |
| Fetched in all | 206% | 149% |
| From the new format until then, s | 4.5 | 4.4 |
| From then to the end, s | 44 | 17 |

The total is over 100% because a file that differs is fetched once to compare it and once to index it. The machine's load was over 90 on 32 cores, and overdue leases went to a second node too,
which is the likely cause of the first run's figure. Hunts at the peak have not been timed during the pass.

Only exact rules excuse a file: it has today's reading, it has expired, or it is a duplicate with no blocks. One that is *kept* has had its turn, and answers name it. It brings the second look back for its source, as before.

The pass is no order, but runs whenever a source has none. As an order it would have held up the end of every other for weeks, and with that the purge of erased lines and the gap of a restoration.
A file is due by its reading alone, so the pass keeps no cursor, and a source that is split off takes its old files along. All sources' marked files still go first.

The warning's time follows the pass back, by a scan of the ledger that takes a twentieth of the time. It is 14 hours after the last unread file landed, and not that file's last line, since the old dates are among the things in doubt.
A source that was copied into its bucket lately therefore warns of all its times until the end.

A rule such as "fewer than three" withholds its historical verdicts until the pass ends, as under earlier upgrades. It counts as shown the source only then. Before, one marked file made all
files due with a second look.

## Wrong guesses

- That the second look could be deleted. Without it a source with marked files is either partial throughout or silent.
- That it should ask for the traces' words too. That is some forty more lookups in each segment, to save reading a block or two.
- That a file which keeps the old reading's number costs nothing. A listing read each one again as it expired, which would have fetched the year after all.
- That comparing both readings could forget no change. It overlooked wrappers, so EventBridge's events had always passed for unchanged. The seeded test found that in its first run.

## Measured

Before there was a last pass: `scripts/time-upgrade`, with the real 0.4.0, three nodes, and 8 GB in 1,000 files and 1,952 segments. Every answer was checked.

| With no search running | |
|---|--:|
| Reads of the logs | 0 |
| Reads of the index, with the rebuilding of routers | 10,950 |
| From the new format to the survey's end | 15 s |

| First-time hunts at the peak, 1,140 a run | No upgrade | During one |
|---|--:|--:|
| p50, s | 0.24, 0.22, 0.22 | 0.28, 0.31, 0.35 |
| p99, s | 4.8, 5.8, 4.8 | 6.8, 26, 23 |
| p99 of those that find 20 lines, s | 0.82, 0.98, 0.67 | 1.1, 1.4, 1.8 |
| The machine's load, on 32 cores | 86, 98, 88 | 106, 113, 122 |

None was wrong, partial or failed, but 17 were first refused with 429. The target of twice the p99 was missed in two runs of three. That tail is the large hunts, whose low priority starved
among other work, so the figure needs an idle machine. At a load of 196 and with fewer files landing, 4 were refused for good. In that pair a hunt took 276 requests against 274, and 131 ms of CPU against 99.
Old blocks have coarser sections, so a hunt of 1,000 lines goes on reading 1.8 times as much of them until they expire.

On an idle machine, from 0.4.0 to 6383f5f6, which had no last pass, the target was met. That was with five nodes, 8 GB, no rules and no LTO, in three runs of 1,140 hunts in turn. None was partial.

| First-time hunts | No upgrade | During one |
|---|--:|--:|
| p50, s | 0.20, 0.18, 0.18 | 0.21, 0.21, 0.22 |
| p99, s | 0.92, 0.79, 0.75 | 1.45, 1.21, 1.35 |

With a guest's address in half of 30,000 small files, those were read newest first in 9 s. At 26% done, `status` said 9.5 s where 7 were left.

On 80 files of real logs, `experiments/upgrade-comparison` indexed 8 again, and all had the records, times and fields of a fresh index. It does not count how many were fetched.
