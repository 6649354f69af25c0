# Following a log's text

This is the design up to 0.3.0. [line-identity](line-identity.md) has replaced all but its marks.

The rule: each byte of a log is judged once, and is visible under one name.

A *stream* is the versions of a log that extend one another. Its *mark* is the length and hash of the decompressed text that has been
judged. One ledger entry holds it. A version continues a stream if the mark holds in its text and something else ties the two together.

| Options | |
|---|---|
| Names and recorded alerts, as before | Cannot tell a repeated line from a rotated one, and reads a log's whole history for each file |
| A fingerprint of the first bytes | Merges different logs that start alike, as tables and logs without times do |
| The inode alone | Misses `copytruncate` and `compress`, and inodes are used again |
| A table of streams beside the entries | A second row to keep true, for the same answers |
| **The mark in the entry, found by clues** | Taken. A moved entry's own ID guards the commit, so only files of one stream conflict |

Clues are the inode with its birth time, the first line or the first 4 KiB with the log's name, and the first line alone. The last counts only for text
that states its times or has kept its file's date. Two files cannot both start a stream under the same inode or name clue.

## While two files have the text

| Options | |
|---|---|
| Show both | A count doubles from the copy until the truncation, and for ever with a hard link |
| Hold the copy back | Needs a timeout, after which it doubles all the same |
| **A duplicate entry with no lines** | Taken. It names its original's ETag, and each listing compares that, so nothing is lost in a crash |

## When other text takes a name

The old entry is displaced, and stays as a deleted file does, if the new version is empty, cannot be fetched, or came from another
name; if the old text is found under another name; or if the old text states times and the new text's do not meet them. Otherwise it
is a rewrite, which replaces the old version and is compared with its matches by text. Keeping every old version would double the
lines of each corrected export.

## What it costs

All text is hashed once as it is indexed. The old part of a changed file is read once more, in a bucket too. An entry grows by about
70 bytes, and a local file has three more rows. A rewritten file that had matches is indexed by one thread.

## What the model found

`crates/indexer/tests/indexing/rotations.rs` writes, pauses, renames, copies, truncates, compresses, links, moves and restarts at random,
over three texts. `SPOOR_ROTATION_SEEDS=1000..2000` runs other seeds. A seed fixes the steps, but not what the indexer sees between them.

All of the first 12 seeds failed before streams. With them, about one in 150 still did at first, nearly always because two generations
began with the same line: one took the other's stream, or passed for its copy. So a stream whose file is still there under another
name is left to that file, and a copy must be younger than its original. It also found that an equal line in the second in which
another file ended was taken for a rewritten one. Such a file is now read again, with no comparison.

Two cases cannot be decided, and the model avoids them. A log without times is truncated in place and says the same again before it
is listed. Or one is compressed and moved to an unrelated name, with lines added, before it is listed.

Seed 600739 showed a third: [two generations within one second](bugs/generations_within_one_second.md). It can be decided while the first stays in the source.

The last two seeds that failed did so in 238 of 240 runs and in 12 of 12, so the steps decide far more than the timing does. The model
waits for the file system's clock to tick, and not for a fixed time.
