# What the command line and the page add to a hunt

## The problem

Waits were measured at the API, which no analyst uses. [experiments/clients](../experiments/clients/README.md) times all three ways in turn, and checks the number of lines.

Each figure is a median in ms: of nine hunts for 0 and 20 lines, five for 1,000 and three for 10,000. There was one run of each, with S3's latency. Nodes, store and headless Chromium
shared eight vCPUs at the highest priority. The load was 76 for the year before the change, and otherwise 22 to 39, so trust only gaps over 100 ms. The page asks for 200 lines.

| Before → after | API | Command line | Page: lines | Page: total | Page: total checked |
|---|--:|--:|--:|--:|--:|
| A year of 3,815 segments: 0 lines | 137 → 138 | 129 → 120 | 171 → 170 | | |
| 20 | 223 → 225 | 256 → 224 | 332 → 308 | | |
| 1,000 | 394 → 370 | 391 → 465 | 530 → 406 | **1,171 → 597** | 1,171 → 965 |
| 10,000 | 1,221 → 1,257 | 1,271 → 895 | 585 → 386 | 1,056 → 810 | |
| 1 GB in 2 segments: 0 lines | 100 → 84 | 86 → 122 | 177 → 172 | | |
| 20 | 178 → 170 | 193 → 222 | 296 → 280 | | |
| 1,000 | 331 → 326 | 284 → 313 | 444 → 420 | **930 → 632** | 930 → 973 |
| 10,000 | 463 → 538 | 432 → 531 | 257 → 283 | 447 → 398 | |

The command line adds nothing that shows through the noise, and was not changed. The worst gap was the page's total for 1,000 lines, at three times the API's wait.
It was three searches in a row: the lines, a count from the index, and a count that reads every line to find those that are lost.

## Options

| Option | Gain | Outcome |
|---|---|---|
| Draw the index's count at once, marked as unchecked | 340 to 370 ms: the last two columns | Built. If the check fails, the histogram goes back to the lines shown |
| Start the count before the list of fields is built | It starts 5 to 8 ms after the last line, not 80 to 100, in five traces | Built |
| Build a closed field only when it is opened | About 20 ms of the browser's CPU at 20 lines, within the spread of three trials | Built |
| Start the count together with the lines | 200 to 400 ms, calculated | Not built. Most hunts find under 200 lines, and each would double its probes and audit records for nothing |
| Start it at the first line | 30 to 150 ms, from the traces | Not built. We had guessed that lines trickle in, but they come in one burst |
| `content-visibility: auto` on rows and fields | 15 to 20 ms of layout at 200 lines | Tried, and too small to keep |

## What is left

A small hunt takes 30 to 110 ms longer in the page. The search starts 30 to 90 ms after the key, once the view is rebuilt and the query's outline has come. The rest is mostly layout and painting, here without a graphics card.
