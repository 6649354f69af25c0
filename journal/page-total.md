# The page's total

**Problem.** For 1,000 lines the page showed the newest 200 after 0.5 s and their total after 1.2 s, though the API gives all of them in 0.4 s. The target is no slower than that.
It made three searches in a row: the lines, a count from the index, and a count that reads the lines, since the index also counts those of deleted files. Between the first two it spent 130 to 270 ms drawing.

All figures are of 12 GB in a year's shape, on two nodes with TLS, S3's latency and 1% errors.

| One search for an address; median of 7, at a load of 26 | 1,000 lines: ms | CPU ms | 10,000 lines: ms | CPU ms |
|---|--:|--:|--:|--:|
| All lines | 361 | 613 | 822 | 3,402 |
| The newest 200, with fields | 312 | 238 | 301 | 306 |
| The newest 2,000, with fields | 507 | 734 | 559 | 2,004 |
| A count from the index | 252 | 201 | 366 | 468 |
| A count that reads the lines | 353 | 575 | 662 | 3,154 |

| Option | Verdict |
|---|---|
| Ask for 2,000 lines and draw 200 | We expected the wait of the whole answer, but a limit reads in waves. It also delays the verdict of every common word. Not built |
| Start the count that reads beside the lines | It would meet the target with a checked total. But it doubles the 95% of hunts that are small, and needs a limit on scans that may exceed the operator's. Not built |
| Start a count when a progress event says that the hunt is large | None leaves before the audit record is stored, and the first 200 lines need not make a hunt large. Not built |
| **Start the index's count beside the lines, for a lone address only** | Chosen. It reads no log, and is cancelled if there is no second page |
| **Show the index's count at once, as "Up to 1,000"** | Chosen, for every query. The wording is true whatever was deleted |

The page now also makes a field's top values only when it is opened, and keeps its formatter of numbers. Those took some 50 ms of a profile, and were not timed apart.

[Timed in Chromium](../experiments/clients/README.md), in turn, at a load of 90 to 190:

| Median ms, three runs | Before | Now |
|---|--:|--:|
| 1,000 lines: all of them, by the API | 390, 435, 472 | 453, 381, 458 |
| The page's lines | 472, 531, 570 | 495, 428, 515 |
| Their total | 1,142, 1,181, 1,206 | 495, 429, 559 |
| That total, checked | The same | 889, 825, 954 |
| 10,000 lines: their total, which is not checked | 904, 884, 1,016 | 530, 564, 612 |

**The total comes with the lines, a tenth to a fifth after the API's whole answer, so the target is narrowly missed.** The rest is the browser's drawing.
Any other indicator is counted only after its first page, which by the first table is 0.35 s more.

**The cost.** A small hunt for an address now makes a second search when it comes from the page, with its own audit record. By calculation that is 15 to 35 requests and 10 to 20 ms of CPU.
