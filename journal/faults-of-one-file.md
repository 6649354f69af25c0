# Whose fault is a failed read

Three scripts showed a file that stayed pending for ever: a blob with a revoked key, a rotten object, and one with many headers. A fourth showed a
source whose reads hang holding every thread of five nodes for over a minute. Each time, a list of error codes had decided whether the fault would pass.

## A file or its store

The options were weighed by reasoning. Only the last was built.

| Evidence | Verdict |
|---|---|
| More codes | No list is complete, and a reply that breaks off has none |
| A number of tries, or a time | An outage would fail every file |
| The dispatcher sees other files of the source committed | A quiet source has none, and it needs a new field in each lease |
| The reader turns the error into a denial | Every caller would gain, but some draw lasting conclusions from a denial, and a burst of errors could then pass for one |
| The store answers for a key that does not exist | It does so while KMS is down too, which would fail all the source's files |
| **The job reads files of the source that are indexed already** | It needs no new message. The absent key stands in only if there is no such file |

The neighbours are asked both before and after the file's own read. With only the second, a file that fails in the last moment of an outage would be blamed.

The file is read apart from the job's usual steps, because their errors also come from the index, from a full temporary folder, and from other files of the batch.
What is still left fails its whole batch, and the dispatcher halves that.

The failure's cause names the bytes. A try of the first byte alone would queue a file that is rotten further in every five seconds, and the lag would jump each time.
A field of its own would have needed a new shape in the ledger, which nodes of 0.5.0 could not read.

A refusal that the store itself calls lasting, such as `AccessDenied`, still fails a file with no neighbour asked, since a policy may well deny a whole source.
A source that was readable, and whose every file now fails for another reason, is in an outage: its files wait, and `status` gives the error and the lag.

## Reads that get no reply

| Option | Verdict |
|---|---|
| Let any holder's timeout mark the source | Sound lines would still wait for 60 s |
| Replace each thread that waits | The other files of its batch still wait, and a lone node has nobody to pass them to |
| A short timeout for each range | A slow link or a bucket that throttles would fail everything |
| **Give up once the source has answered nothing for 1 s, and one byte does not come in another** | A slow link still carries one byte, and a bucket that throttles answers some reads |

That was not enough for a job that holds a thread: replies can stop midway while one byte still comes. Such a job now [counts the bytes that arrive](bugs/replies_that_stop_midway_hold_every_thread.md).

Patience doubles with each try, up to 32 s, so a store that is merely slow is read in the end. A batch is only as patient as its least troubled file, so new files never wait long.
A file that has been in trouble must give its first byte before its job takes a thread.

One node's silence may be that node's fault, so it takes two to keep a source's new files apart. Otherwise one node behind a broken link would cut a busy source to a quarter of the threads.
A source that recovers frees the others only if nothing at all was read meanwhile, as after an outage of the whole store.

## A script that no longer applies

`one_failed_renewal_dead_letters_message` makes a file wait for 45 s by answering 500 for that one object. Such a file is now failed within seconds, and its message is deleted, so the script gives no verdict.
It asks the same of the queue if the 500 is given for every key of the source, and `a_renewal_that_fails_is_tried_again` still holds the fix.
