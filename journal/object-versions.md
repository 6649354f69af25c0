# Reading an object by its version

The index keeps no copy and no hash of the lines of an object that is written once, since that is the main case. So an object's first overwrite was a gap over all
its old times, and a newer rule paged for the lines that the new version kept. In a bucket without versions that cannot be helped: two old versions that differ
in some lines leave the index equally ignorant of them. A bucket that keeps versions still has the text.

## Finding the old version

| Option | |
|---|---|
| List the key's versions when one is needed, and match the ETag | Stores nothing, and would cover what earlier releases indexed. But it needs a second permission, `s3:ListBucketVersions`, and a listing in each search that meets a gone file |
| List versions in discovery | Would also find versions that were overwritten unseen. Each listing grows with the bucket's history, and every role needs the permission |
| **Note the ID that comes with the first read** | No further request. It costs the ID's length and a byte, in the ledger and wherever a segment names the file |

Only the last was built. An object from before versioning has the ID `null`, so an entry without an ID is asked for by that, with its ETag as a condition. Turning versioning
on thus covers what is indexed already. In a bucket without versions that costs one failed request for each read of a file that is lost anyway.

## When to use the ID

| Option | |
|---|---|
| Always | A role without `s3:GetObjectVersion` would be denied every read once. And a read by ID does not prove that a version is the newest, on which the indexer's commit relies |
| When the reply has another ETag | Doubles the reads of an object that was appended to, or delivered again under KMS, whose old bytes are still in place |
| **When the current object fails, or fails its block's checksum** | Chosen. A gone line costs one more round trip, and all others nothing |

What remains of an old version after a new one has taken some lines could be read in place too. It is copied instead, since lifecycle rules expire old versions, and
since the catalog and indexing again then go on knowing one kind of rest. A version that gives no lines is not copied, or a bucket that expires its logs would move into the index.

An export of 1,000 lines is overwritten by one with its last 400 and 10 new ones, after a rule that matches them all was saved:

| | Lines shown | Gap | Pages |
|---|--:|---|--:|
| The old version is denied, or was not kept | 410 | yes | 410 |
| It can be read | 1,010 | no | 10 |

Of the 90 bucket histories in `tests/histories`, 11 have a gap at some step if old versions are not read, and none if they are. About 1,500 more, from seeds
2,000,000 to 2,005,999, had no gap and no other fault.

Easy to overlook: `source dismiss` without names dropped every gone file that had no copy, which would now be lines that answers show. It asks the bucket first.

## A version as a type

One string stood for an ETag, for an inode with its size, for an upload in parts and for no version at all, and each caller took it apart. `Tag` now parses it once.
It is stored as the same string, and the ID follows it after a line feed, which no header can hold. A new field would have needed new formats of the segments, the
ledger and the commits. The price is that the kind still follows from the text: an ETag of exactly three hexadecimal numbers in quotes passes for a file's.

## What is left

- The same bytes uploaded again keep the first upload's ID. Once that has expired and the object is overwritten, it is a gap, though the second upload is there.
- A gap does not end when the permission is granted later.
- Indexing again asks for one byte of each object that has an ID, to learn whether it is still current.

## A permission that comes late

**Problem.** An overwrite whose old version was denied left a gap for good, though the lines were still in the bucket. By the time that the version can be read,
later texts show some of its lines, and may have been overwritten or moved themselves.

| Option | Verdict |
|---|---|
| Put the old version back, then index its successors again | The shared lines are counted twice in between, and a file that is indexed again takes no lines |
| Leave out the lines of every namesake of its times | Drops saved lines: two hosts' logs of one name may have equal ones |
| Leave out the lines of its key's later versions | Doubles those that have moved to another key |
| The gap notes the log of each text that may have its lines, and is indexed without theirs in one commit | Chosen. A log's number follows its lines to any key |

Each such text also changes the gap's ID, so of a new version and the gap's end, whichever commits second is refused and compared again. Nothing leads from a log's number to its entries,
so a job that ends gaps reads its source's ledger once. The options were judged on paper; only the last was built.
The logs are kept in a field of the entry that was unused, so no shape changes. Gaps that an earlier release left name none, and stay.

That was weighed again for format 4's gaps. Its ledger does not say where a later text has moved, so equal lines under another key may be that text's or another host's. Leaving them out can drop a line,
and showing them can double one in a complete answer, so the gap is the only true answer. Where no other key has an equal line, the gap could end. Proving that means reading all the source's files of those times
for each gap, and was not built for a format that no release had.
