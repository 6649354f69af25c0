# Append blobs

Azure writes a log as one blob an hour, and appends to it as events come. Each append changes the ETag. Treated as an object that is overwritten, such a blob has three faults:
a read on the condition of its ETag fails while it is busy, half a line is taken for a whole one, and every version is fetched whole, up to three times.

## Its version

The tag of an append blob has its ETag, size and creation time. A range is served from the blob that it has grown into, as from a local log. So a read no longer proves that a version is the newest,
and the indexer asks for the present one first. That HEAD also says, by the store's clock, whether the writer has stood still. Old blobs of a backfill are spared it.

A local log that grows keeps its inode, which shows that equal lines of two versions are the same lines. An append blob that has grown under one creation time counts likewise,
whatever its name. Otherwise a first version of one line could be shown twice.
The seeded histories of changing files also run on such blobs, all with one creation time, and passed 270 seeds.

**Today each version is indexed whole.** The next three sections are of a design that reads only the tail. It is built in `74140635`, with its measurements, and was left out:
it changes what a file's ID means, on which the promise that no commit drops a line rests, and it saves fetching only where the account keeps versions.

## The first try at tails, which was withdrawn

It joined the index's copy to the fetched tail, beneath the reader (8f654c35). To tell growth from a rewrite it compared the creation time and the first and last 4 KiB of the old text,
and it read the blob whole once that had stood still for an hour. That took 2.04 times the blob's size and gained no CPU. For that hour, a rewrite that changed only the middle was missing
from answers that were called complete. We had listed it as two inputs that look alike, which was wrong: reading tells them apart.

## What proves that a blob has only grown

| Evidence | Verdict |
|---|---|
| Creation time | No. It is in seconds. Azurite resets it when a blob is overwritten, but we found nothing in Azure's documentation that promises so |
| Count of committed blocks, size, ETag | No. A rewrite can have more of the first two, and an ETag is opaque |
| **Version ID** | **Yes.** Azure's page on versioning says that Put Blob, Copy Blob and Set Blob Metadata make a version, and Append Block does not. With versioning off again, a rewritten blob has no ID. It comes with each range, at no further request. Azurite agrees for Put Blob and Append Block |
| **The hash of the old text** | **Yes**, but the text must be fetched. The ledger has that hash already |
| Azure's MD5 of a range | Not built. It comes only with the range's bytes, so one would close the connection after the headers, and we cannot see what Azure would bill |
| A lease, or metadata of our own | Not built. Spoor only reads logs |

So with a version ID only the tail is fetched, and without one each version is fetched once, where it was up to three times. All ranges of a reading must have one ID, or a mix of two texts would be trusted from then on.

## Indexing only the tail

Either way the old text is not parsed or indexed again. That took three things.

**The reader starts in the middle.** It leaves a bookmark with its framer, habits and the time in force. More text can change how earlier text is cut, and we wanted no list of safe formats.
The framer already says when it needs more bytes, so the last block is framed once more as if the file went on. A bookmark is left only if that reaches the same end.
Nor is one left before 64 KiB, which decide the layout. Some writers put the line end before each record, so a bookmark may also demand that one comes next.

**The hash goes on.** Later comparisons need the XXH3 of the whole text, and the crate hides its state. Hashing parts apart would have changed every user of a mark,
so `running_hash.rs` has XXH3's long form, with 64 bytes of state. The last 64 bytes of the old text are fetched again, so the ledger holds no log text.

**The old blocks stay.** A file's ID did two jobs: segments hide blocks by it, and the catalog refuses stale work by it. Keeping the ID would have let a job that had seen an earlier version drop the tail's lines.
So each version gets a new ID for the second job, and `extends` names the first version's, which all the blocks have. The catalog refuses to extend blocks that are damaged or due to be indexed again,
since both of those take any later version for a replacement. At that or any other doubt, the same lease reads the blob whole.

| 11.5 MB in 60 appends | Fetched, in times its size | GETs | The node's CPU |
|---|--:|--:|--:|
| The floor in bytes: written once | 1.00 | 6 | 0.22 s |
| The floor in commits: 60 appends of one line | | 178 | 1.4 s |
| Each version whole | 82 | 586 to 598 | 5.7 to 6.1 s |
| Indexing only the tail | 30.5 | 259 | 1.8 s |
| **And fetching only the tail, by version ID** | **1.02** | 119 | **1.4 s** |
| Ten times the size: written once | 1.00 | 56 | 2.0 s |
| Indexing only the tail | 31.4 | 1,871 | 8.6 s |
| And fetching only the tail | 1.00 | 119 | 5.7 s |

Each is one run of a debug build, at a load of 60 to 130. The CPU is all the node's, with its merges, its polling and its answers to `status --wait`, for 31 s at the small size and over 190 s at the large.
The price is a block for each version, 60 for the small blob where it had 11, so after 128 tails a blob is read whole. We did not time searches of them.

Two tests compare it with reading whole. The reader's, with cuts anywhere and odd text in nine layouts, found three faults in our first version: the last record's time was not carried on,
half a line was counted among the bytes before the bookmark, and a list that had broken off lost its warning. It then passed 8,000 seeds, with 79,000 resumed versions.
The indexer's runs two nodes on one history and compares lines, alerts and ledger entries. It passed 990 histories, of which 509 had tails.
The promise check ran twice with longer blobs, with versioning and without, and read 26 tails under 26 faults. It found nothing wrong with any append blob.

## Indexing again took a rewritten blob for the old one

A version's range is served from any longer blob with its creation time. So `source reindex`, or a rebuild, could read the start of a blob that had been written anew and not yet been listed.
The old lines were replaced, and the changed ones alerted only as history. Now such a reading must give the digest that the entry has.

## Flow logs

These are block blobs, rewritten each minute with more records before the closing `]}`. We expected the rules for overwrites to cover them. The test failed twice:

1. The first version had no copy, so its overwrite left a gap, which would have come every hour.
2. With a copy, a first version of one instant was no evidence, and its line was shown twice.

Both follow from not knowing that the file is only added to. For the name `PT1H.json` in Azure we do know, and the store's abilities now say so.

### A flow log that grew before it was fetched

It stayed a failed file: 26 of 200 that grew within 2 s of their first version. The listing had given only an opaque ETag and a size, and nothing can be compared with those.

| Evidence | Verdict |
|---|---|
| Content-MD5 | Put Block List stores only one that its writer supplies |
| Creation time | Azurite keeps it through any Put Block List, also one that replaces every block |
| The later version's block list | It shows that the old size fits its first blocks and its last. A writer that replaced a block with one as long gives the same list, so it is a guess by size |
| The old version's block list | A block's ID can be given other bytes, and the list can be as late as a fetch |
| **Fetching it as part of the listing** | **Chosen.** A version is noted with its lines, which later versions must have |

So a version that was only listed does look the same whether it grew or was replaced. If the fetch finds a longer blob, the listing takes that one, just as if it had come a moment later. A shorter one leaves the gap.
Later versions were fetched for their notes already. The price is one fetch for each first version, and that the listing waits for it, up to 10 s.

## Noted lines of an append blob were not looked for

We asked whether noting a held-up object's lines after 10 s, and no longer after 2, could lose anything. The version itself is still noted at once, and without its lines it has fewer proofs, so that can only add gaps.
Append blobs were the exception. One with no note of its lines is ended by any longer one with its creation time, so their lines are now noted at once.
And a job reads such a blob as it is by then, yet reports the offered version as done, which dropped the note unread. It is now kept until the ledger has that version or its lines.

## A blob in its first second

A blob that is made anew after a listing has a later creation time, unless that listing came in the second of its creation. A busy blob is listed in that second about half the time, and has grown by its first read.

| Option | Verdict |
|---|---|
| Trust the creation time | It lost a pending blob's lines in silence |
| A gap whenever such a blob has changed | Nothing is lost, but a blob with ten appends a second would often begin with a lasting gap |
| Its count of blocks | It only shows that a blob of one block has not grown |
| Pass over it until its second has ended | No false gap, but a blob that was listed and cannot be fetched is ignored |
| **Fetch it as part of the listing, and else owe that very version** | **Chosen.** Whatever is pending is owed, and a false gap needs a slow read as well |

## The flow log's excuse, taken back

Taking a longer flow log because its first records had the listed size lost any blob whose records were of one length. A blob that was written whole has an MD5, which we had passed over as the uploader's word.
That objection holds only against believing it: bytes that give it are proof. For a blob without one, the block list took the place of the records' sizes. It is still no hash, but a replacement must now be committed in blocks of the same sizes.
