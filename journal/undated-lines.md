# The time of a line that states none

**Problem.** Such a line had its file's modification time, and each version of a growing log is indexed whole. So all its lines moved forward with every write.
A scheduled rule judged each period complete and empty, and a first sighting found the old line inside its window. A search of the last minute showed the whole log.

**Rule.** A line that an earlier version had keeps the time that it was given then.

## Where the times are kept

A search parses a block again, so the block must know them. The question was where the next version finds them.

| Option | Verdict |
|---|---|
| A list of (bytes, time) in the file's ledger entry | It grows by one for each version, which is 86,400 a day for a log that is written every second, and each commit rewrites the row |
| The same, thinned as it ages | The row stays small, but old lines move, which is the bug again |
| Index only what a version has added | The right design for large logs, but it changes the commit, the merges and invariant 2. Not in a round of fixes |
| **In each block's resume point, and read from the last version's rows** | Built. About 7 bytes for each version, in the one block that has its lines |

Only an entry with guessed times pays, with one reading of its rows for each version. A log that states its times stores one more byte a block.

## What else had to be decided

- **Retention.** With their first times, the old lines of a live log would expire, and their rows be dropped. A later rewrite under `merge` would then take them for new, and
  alert again. So they expire with their file, as before, by the rule that a date in prose already had.
- **Numbers or offsets.** Offsets would survive a change of framing, but sections, rests and excerpts all go by record numbers. Numbers were chosen. A time is only ever given to a
  record that the rules have judged, which goes by bytes, so a new line never gets an old time.
- **A lost segment** takes the times with it. Its lines get the last version's, which is what they had in 0.5.0.
