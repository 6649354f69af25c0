# Indexing again, and what the ledger says of lost files

## The problem

This release finds text, times and fields that 0.2.0 did not, so everything that 0.2.0 indexed must be read again: 730 million files at
the target's size, weeks of work, during which nodes restart and new files keep landing. The ledger also said too little. On 0.2.0, each
test in `crates/cli/tests/end_to_end/ledger.rs` fails, and 40 s of the promise checker gave 586 gaps that ran on to the year 2262 and
3 alerts that paged because the same bytes came with a new ETag.

## Which files are due

| Option | At 730 million files |
|---|---|
| Mark each row | 730 million writes before any work starts |
| Compare each row's reading version and settings with today's | Free, but says nothing of a time range or of a new rule |
| **An order in the snapshot: a commit and a time range** | One commit. A row is due while it is older |

An upgrade is an order over all time, which the first commit of the new release writes. The count that status shows is only an
estimate between scans. What ends an order is a scan that finds nothing, and since no row becomes due without a new order, that is
right however stale the scan was. So nothing records progress, and a restart costs one scan: 13 minutes, extrapolated from the
[catalog's](catalog.md) 0.92 million rows a second.

## Newest first, from a ledger in order of key

None of the rivals was built; the figures are calculated.

| Option | Cost |
|---|---|
| Walk the old segments, newest first, and take their files | Needs a cursor, or else reads every block table after each restart. Misses files with no records, which are among those that the new reading changes |
| Scan for the newest 250,000, again and again | 2,900 scans: 26 days for one source |
| **Keep the newest time of each 10,000 rows in a heap** | 73,000 entries. Two or three scans if keys hold dates; one for each day, 3.3 days in all, if they are random |

One node does this for all sources together. With a queue for each source, a small one would run through the year ahead of the others
and leave hidden files in every segment. Indexing one source again does just that: 5% of the files is under the merge policy's 25% of
waste in every segment, and 36 million hidden IDs, 580 MB, in every node's snapshot for good. Hence the bound of a million.

## Measured

One node of four cores on a busy machine, one run, logs in a directory. 0.2.0 had indexed 8 GB in 60,000 generated files, in 10.6 s.

| | |
|---|---|
| Indexing them again, with the node killed half way | 18.5 s |
| `* \| count`, asked every second meanwhile | complete and unchanged each time; 9,981 alerts before and after |
| From a new file's landing to its first hit | 0.5 to 0.9 s meanwhile, 0.5 to 1.4 s when idle |
| Finding all 60,000 deleted, and dismissing them | 0.4 s and 3.1 s. 0.2.0 needed their names |

On 102 files of real and awkward logs, with a rule that nearly every line matches, the upgraded index gave exactly the lines of a new one.
Each file had as many alerts too, but for an API page, whose one old alert stands for two records.

## Not alerting twice

An alert's ID is a hash of the rule, the key, the record's number and its text. The new reading changes numbers (a header is now
recognised), splits records (API pages) and joins them (XML). So where a file was last read another way, a match is also old if the
rule matched the same text, one of its lines, or a text that contains it. It is then recorded silently under its new ID, or the
file's next version would alert for it.

- Containment alone would swallow a new match that is only some words of an old line, so it counts only for records that start with
  `{` or `<`. A sorted list of those places keeps it from being quadratic.
- In a log that has grown, only the old number of records is compared by text: an appended line that equals an old one is news.
- Each file used to read its alert batches for itself. Files of one commit share a batch, so 2,000 would each have decoded the same one.
- Wrong guess: a local log that has grown could be read again as far as its old size, with its new matches historical. But a log that
  was emptied and filled again looks the same, and its new lines would never page. It is left to its next version.

## The same bytes

Indexing the file again without rules would have given its blocks the new ETag, and also its new date, which moves every guessed time.
So only the ledger's ETag changes, and searches no longer send `If-Match`: each section has a checksum, which was checked anyway. Rows
of 0.2.0 have no digest, so there the blocks' checksums are tried on the new version.

## Copies

A reopened block is parsed as its own release parsed it, so indexing old blocks one by one would gain little. Their text is instead
joined and read as a file. Only a CSV's header lies in no block, and it is written again from the column names. The copies of 698e884
[need more](bugs/copy_keeps_its_old_reading.md), since stray times and asides give a block several rows. Those of today's reading are not read so.

## Dismissing, and retention

Refusing to dismiss denied files would leave no way to accept a lasting denial. They are dismissed, but still tried. A listing does not
show a restore, and trying 32 of each page found one restored file in 600 once in 19 sweeps.

A row cannot simply go when its lines expire: the file is still listed, and would be indexed and alert again. Skipping files by their date
fails for old lines that landed lately, and in directories, whose dates move. So the row stays, unlisted, until the date alone will do.
