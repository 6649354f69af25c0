# Watched lists

## The problem

A feed's new entry must alert on new lines and on old ones, and each line exactly once. Two mechanisms see lines: indexing, and a search of the index.
A file can land, grow, be rotated or be indexed again at any moment between them, and any node can die.

## The rule

Let an entry's *revision* be the first version of the lists that has it, and let each ledger entry hold the version of the lists that its file was read with.

> A line and an entry belong to the commit of the file that holds the line, if that file's version has the entry. Otherwise they belong to a hunt.

So a file's commit settles **all** its lines. New lines alert. Lines that it takes from an earlier file alert, as historical, for the entries that have come since
that file's version, unless its history shows that a hunt has recorded them. A hunt searches any snapshot, and drops what is not its own.

The catalog enforces it with three refusals (`decide/watched.rs`):

| Refused | Or else |
|---|---|
| A file read with a version below the *fence*, which a hunt raises before it searches | A slow job commits old-version lines after the search: a miss |
| A hunt's alerts, if one of their files has been replaced or hunted since the hunt read its entry | The successor has settled the line too, or another node has: a double |
| A file that takes from an entry which was hunted after the job read the ledger | The job did not see the hunt's alert: a double |

A hunt's batch joins its files' histories in the same commit. That makes every step safe to repeat, so the hunt's only state is how far it has come, and what it could not read.

## Designs that lost, on paper

| Design | Why not |
|---|---|
| Hunt the snapshot of the commit that added the entry, and refuse older jobs from that commit on. Indexing never looks at old lines | This was the first idea, and is simpler. But that snapshot needs a durable pin, which stops collection for as long as 5 million entries take. An object that is rotated a second later has no bytes in it any more, and after a restore the snapshot is gone. Both are misses that no retry mends |
| Let both alert, and drop equal IDs | An ID has the file's name and the line's number, which rotation changes. An ID of the text alone makes equal lines one |
| Split by time: hunt before the entry's time, watch after it | Late files and wrong clocks |
| Refuse older jobs at once | A feed that changes every minute keeps a two-minute file out for ever. So the fence waits 3 s, and a job that is refused all the same asks for twice its time. Safety needs neither |
| Expire entries by each node's clock | A node that is ahead skips a line, and another renews the entry without a new revision: a miss. Entries leave by a commit |

## Equal lines

A file's history knows a match by its text and by the names that the file has had. Rules never put two generations of a log into one batch, but a hunt did. `app.log.1` then saw the alerts of `app.log.2`,
and gave them back to it twice. Ten of 360 histories of equal lines alerted once too often. Counting the matches one for one mended nine. What mends all is that such files get a batch each, in one commit.

## Floods

The count must not include a line that also alerts by itself. So the entry is first marked, which tells indexing to leave its old lines alone, then the fence is raised, and then it is counted.

The first version subtracted all the entry's alerts from the count. Seed 2 of the simulation failed with "never alerted". With `--overwrites replace`, a line can alert live and then leave the index, and
so cancel an old line. Now the alerted lines are searched for again, by their times, and only those still there are subtracted. Lines with guessed times cannot be found so. In a replacing source they make the count `partial`.

## Matching 5 million entries

The sweep's matcher reads each word of each line, and holds every entry unpacked. But indexing has already reduced each block to its distinct keys, and the planner knows which keys an entry needs.
So each entry is filed under its rarest keys, and a block's keys are looked up: a probe turned around. The index never offers too few blocks, so this never offers too few entries, and only those few meet the matcher.

- A Bloom filter with all of a key's bits in one word stops nearly every key.
- Networks are filed under subnets whose lengths are multiples of four, so an IPv4 address costs at most nine lookups.
- Thousands of URLs share one host. Past 16, an entry is filed under another of its keys, and every entry carries half of a second key that the block must have too.
- Entries stay compressed, 128 to a page. An update writes only its difference, so nodes load little.

## Measured

[`measure.py`](../experiments/watched-lists/README.md) makes a CSV feed of five columns, 315 MB for 5 million rows. The first table is of an earlier reader of feeds, at a load of 50 to 110. All are release builds, one run each unless several are given.
The node has `--cores 4` and takes 57 MB without lists.

| | 500,000 entries | 5 million |
|---|--:|--:|
| Stored for watching | 26 MB | 256 MB |
| The first add: time, peak memory, memory afterwards | 4.3 s, 261, 118 MB | 27 s, 429, 374 MB |
| The whole feed again, until its one new entry alerts | 3.6 s, 244, 134 MB | 29 s, 752, 449 MB |
| One entry appended, until it alerts | 0.7 s, 187, 141 MB | 0.9 s, 520, 472 MB |
| More CPU to index 5.5 GB, with no rules | 3% | 12, 13 and 22% |

So a whole feed of 5 million misses both 10 s and 500 MB while it is compared. Reading its rows takes most of the time. Indexing's own memory comes on top: 780 MB with the list, 470 without.

The last row is of two nodes at the same time. One after the other, the same comparison gave 6 and 44%, and 14% under all Sigma rules, which mostly measures the machine's other work.
A profile had 3% in the filter and 13% in binary searches of the parts' tables. Each table has since got a directory. In a debug build the searches then took 2%; the row was not measured again.

Feeds are now read by the sweep's reader, which accounts for every cell. Again with 5 million entries, on a machine at a load of 180 to 970, so that only CPU time and memory say much:

| | CPU | Peak memory, afterwards |
|---|--:|--:|
| No list | | 80 MB |
| The first add | 230 s | 420, 400 MB |
| The whole feed again | 200 s | 757, 464 MB |
| One entry appended, which alerted after 1.1 s | 0.8 s | 557, 499 MB |
| Indexing 3 GB with no rules, with the list and without, on two nodes at once | 56 and 51, 51 and 44, 47 and 41 s: 9 to 15% more | 940 to 990, and 700 MB at the peak |

Reading takes 40 µs a row, nearly three quarters of it in the sweep's reader, where no function has more than 7%. So a whole feed of this size is live only after about a minute on four cores.
Rows that have not changed could be known by a hash of their text and skipped; that was not tried.

A later profile by callers found nothing cheap. Cells take 59%, trying rows as headers 10% and writing them as JSON 6%; comparing with the old list takes 3%.
With `--column indicator`, which leaves four of five cells unread, a million rows took 29 s of CPU in place of 40. Only skipping unchanged rows could reach 10 s, and what a row gives depends on the rows around it.

A hunt of 98,800 networks in 231 MB of flow logs took 7 s of CPU, and `list()` 4. Its 13,129 alerts stood for exactly the 16,293 matches that a sweep counts.

With 300,000 entries a node stayed at 240 MB after the add, and at 96 with `MIMALLOC_PURGE_DELAY=0`. So a large update now has threads of its own, and ends by asking the allocator to give memory back.
Larger pages, with like entries sorted together, took an entry from 70 bytes to 51.

Hunts ran on the lab's scaled-down year, with three nodes of 4 cores:

| New entries | Time | Requests |
|---|--:|--:|
| 10,000 | 8 s | 22,000 |
| 100,000 | 13 s | 21,000 |
| 100,000, and 1,103 planted values with 15,000 lines. Each had exactly its count | 38 s | 79,000 |

That index is small enough to be read whole, so this does not show the cost of a true year. [Sizing](../docs/sizing.md) has 50 requests for each indicator, which makes $2 for 100,000, twice the target.

## Indicators and keys

At first every form used all of a list's entries. `user in list(staff)` then excused a manager who was named in another column, and `lookup` missed rows that `list()` found.
Now a row has indicators, which are looked for anywhere, and one key, which a field must equal. [One table](../docs/internals/lists.md#what-each-form-matches) says which form uses which.

An entry used to carry its whole row, so one wide row with many indicators took memory by their product. A row is now cut to what its entries can afford.

## Title rows

Lines above a header that fill only their first cells were once passed over by their shape. But `Staff list,` above `user,site` has the shape of `user name,` above `ann,left`, and `Staff` that of a row with no second cell,
so real rows were lost in silence. No shape can tell them apart. Now only a title that `--column` names does; otherwise the header may become one key too many.

## Checks

- `simulate --lists` adds entries just before and after their files land, with reindexing, through every fault and through a restore. `--plant pass-list-fence` shows that the fence is needed.
- The line-identity histories run with the entry, the search and its commit each after another read. A rule for the same word is the judge.
- Each kind of entry is compared with its own search, and updates with a map.
