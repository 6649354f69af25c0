# Only proof ends an unread version of an object

## The problem

Six scripts and three expected failures lost lines of objects in silence. In each, a version had been noted or kept, was never read, and was excused by a guess.
Each guess had been added to silence a false gap.

| Guess | What it lost |
|---|---|
| A compressed or encrypted successor that is no shorter has only grown. Parquet of any size has | Any object that a longer one replaced |
| An export that overlaps the version before it has all that lay between them | A late line that had slid out again |
| An object with its key and `.gz` has its text | Whatever that object lacked |
| A draft's name means that nobody wants it | Objects such as `switch#2`, which are read like any other |
| Rising sizes of kept versions mean growth | A version whose end was replaced |
| Equal bytes mean the same upload | Every version between two equal uploads |
| A later entry of its key, when another source takes that key. A later object of its name, if a notification gave no ETag | Found by reading |

## What was chosen

All of those are deleted. What ends a noted version is its own ETag in an entry, a later object's bytes or text that give that ETag, or all its noted lines.
If the proof lies in a version that is itself unread, that one is noted in its place.

In a bucket with versions, each job lists those between the ledger's ID and the one that it reads. That now holds for a file that is only indexed again, and for a read that meets
another upload than the listing had shown. The listing of versions also offers a key whose bytes are the ledger's, if another text lies between the two uploads.

| For a log that is uploaded faster than it can be indexed | Why or why not |
|---|---|
| Index every version | The least code, but the lag has no bound |
| Never skip the newest owed version | Each upload takes two commits, so a busy log is never caught up with |
| **Fetch each, and skip it if its text is the start of the next** | Exact. One turn compares at most 64 versions or 256 MiB, so each turn commits something |

## What went wrong on the way

**The guesses had also hidden false gaps for versions that were read.** The simulation's judge was made to refuse a gap for an acknowledged upload, and 2 of 41 seeds failed, as did 1 of 12 with restores.
A version is read and committed, its discoverer dies before it hears of that, and the next version takes all its lines. No entry has its ETag then, and the note still names it.
A late notification does the same.

| Option | Why or why not |
|---|---|
| Take the order of a bucket's versions as proof | It needs versions, and is wrong if a permission came between the turn and the check |
| Keep the last ETags in the entry | It is bounded, but a new stored field, and fails beyond its bound |
| **Leave a clue for each version whose lines are taken** | Exact, with no new shape. It costs one small row of the ledger for each such overwrite, which stays as long as its source |

All 53 seeds passed with it.

**An object that was put back showed its line twice.** The script's slow upload suggested a race, and there is none: any first version with fewer than two times did it.
No evidence joined the returning bytes to their own gone entry. That entry has no copy, so a search fetched its lines from the object, and succeeded.
An entry whose lines would be fetched from the very object that is being read now gives them up. One with a copy is left to the table of evidence, since its lines are marked as gone.

## What remains

- An export that slides unread until it shares only its last instant with the version before still doubles that instant's lines. Those two texts are all that a next log
  which repeats the lines would show too. The hashes of the version between could tell more, if it was noted, but that would be a new row of evidence. With versions it does not arise.
- An undated object that is put back shows twice if the index has a copy of it. It looks like a state that has come again, whose alert must not be lost.
  With one time it shows once.

## The last guess

A notification whose ETag differed from that of an object of the same size, and no later date, was taken for that object, because "a store that encrypts may give one upload two ETags".
Nobody had measured that. On MinIO of January 2025, a put, an upload in parts and a copy each had one ETag in the event, the listing and the HEAD, whether plain, under SSE-S3 or under KMS.
So the guess is deleted, and no sequencer is needed. A store that did give two would leave a needless gap for each event, and lose nothing.

Beside it stood another: an event for a deleted key was dropped if the ledger had a later version. Both now go the way of any noted version.

## The judges

The ETags of the stand-in store and of the simulation are no MD5s, so both now meet a gap for each upload of a growing log that was noted and not read.
Both allow one for each such ETag, and for no upload that is known to have been read. Neither lets it excuse a line.
The lab now demands a failed row for a gap that lasts. The simulation demands that each saved file which is not visible has a gap of its own.

## An object that was fetched, and not committed

The promise check found an object that a node had fetched whole, and that stayed a gap although it had only grown. At first the promise was narrowed to fit. Two tests now show the cause (`vanishing/late.rs`).
A job's commit is refused, or its lease passes on, or it reads its batch again. By then the object has grown, and what the job had fetched was thrown away. The discoverer's own look comes only after 2 s for a key's first version.

| Option | Why or why not |
|---|---|
| Let the discoverer fetch every new object at once | It doubles the requests, and still loses the race to a quick writer |
| Hash the lines of every object as it is indexed | Every file would pay for a rare case |
| Tell only the mark of the text, which indexing has anyway | Free, but a JSON list that gains records does not start with its old text, and a job that only compared the object has no mark. Kept for old and large objects |
| **Keep the fetched bytes until the job ends, and hash the lines of what it did not commit** | Built. It holds at most 128 MiB in each lane, and copies nothing |

The job tells the discoverer, which notes that like its own look. If the gap has been recorded already, it is written again with the note, and the search for moved lines ends it.
The job does not wait for the answer, or one source whose discoverer is stuck would take every thread.

One case has no proof: every node that fetched the version dies before it has told, and the ETag is no MD5 of bytes that the next version starts with. Spoor then has a size and an opaque tag, which are the same whether the object grew or was replaced.
`an_unfetched_gzip_or_kms_object_is_a_gap_whether_it_grows_or_is_replaced_by_a_longer_one` runs both histories.

## What a wait costs

`status --wait` searches afresh for the lines of every lost version. With 300 of them under 10 keys of 30 versions each, at S3's latency, that took 30 s in a bucket and 9.5 to 10.3 s in a folder.
Each lost object asked for the bytes of every earlier version of its key, which are gone, and the index's copies were read one at a time. Versions that have left their keys are now compared only by their tags,
and up to 16 copies are read at once. The same waits take 2.1 to 2.3 s and 1.4 to 1.6 s, in a debug build on a busy machine. Only the second change bears on a folder. The present version is still fetched once for each lost one.
