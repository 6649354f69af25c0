# Only proof ends an unread version of a local file

## The problem

Each guess that excused an unread version had been added to silence a false gap, and each lost lines in an answer that said "complete". Two scripts showed that. Reading every way out of the queue
showed six more. Each has a test in `indexer/tests/indexing/vanishing/local_proofs.rs` or `mounts.rs`, and all eight tests failed before the change.

| The guess | What it lost |
|---|---|
| A longer file with the same inode and first 4 KiB has grown | The end of a log that was cut and regrew, if it was compressed, lay on another node, or was read before the next listing |
| Eight windows stand for a long text | Any line between them |
| A file that kept its inode may have one torn run | Up to a 24th of an export that is written with `>` |
| A text with the ledger's first 4 KiB has the ledger's text as its start | A line that was changed in the middle |
| A line beside zeros is no line | That line |
| An indexed file with the same date, size and start is a mirror | Whatever differed |
| A later generation's name, or an equal start, shows the heir of a file that was never opened | All of it |

## Growth

| Option | Why it lost |
|---|---|
| Compare the hashes of all lines in the discoverer | It was there, and failed just where the hashes could not be had |
| Send the earlier note with each look | The plan. It does not cover a worker that commits a longer version than was offered, which needs a check afterwards anyway |
| Treat every superseded version as lost, after the next full listing | During a backfill there is none for hours, and one note a second would pile up for each log |
| **The same, but at once if its file has only got longer** | Built. The note has a hash of the unread bytes, so the proof is one read of that range |

That deleted the hashes and the head that each task carried.

## A file that is being overwritten

`rsync --inplace` leaves the start of the new text before the end of the old, and one line that nobody wrote. The plan was a polynomial hash, and prefix sums over both texts when the version is judged.
By then the new text may have been indexed and have taken lines from the old one, whose copy is no longer whole. So the old end is found when the version is: the file is compared backwards with the index's copy,
and the note hashes only the bytes before the last difference. A text that starts with those proves it. That is the same condition, with the hash that growth needs anyway.

Noting the line at the cut as an open one, which any line may complete, was simpler still. It would let `10:00:05 evil` pass for any other line of that second.

A compressed file has no copy, so one that is listed while it is overwritten in place can be a needless gap, as it could before.

## A wrong guess

Two orders and the dispatcher's news carry a task without the note of its lines. The heirs by their start had hidden that. Once they were gone, a log that an outer source handed to an inner one became a gap
in 12 runs of 12. The handover now carries the note, and a discoverer remembers the versions that it has settled, so that a late offer does not reopen one.

Neither the tests nor the scripts showed how often that would have struck. Five logs under logrotate, rotated 40 times each while a client asked for the pending files, left 10 needless gaps without that memory.
With it, 120 rotations each left none.

A renamed file also took the place of its earlier name even if it had gone again before it was opened, and was then excused as having no text. It now inherits the note.

## Left

Reading all of every new file would make one node read a whole bulk copy before anything is offered, so a page has an allowance. What lies beyond it is owed as a file, which is the one limit on the unsafe side.

## Two more losses, found by reading

**A mapped log gains lines under the ledger's version.** Every check of "was this version read?" said yes, in the note of waiting files, in `fate_of` and in the search that ends gaps.
Teaching each of them about digests was the other option. Instead the lines are noted, and owed under a tag that no file has, so none of those checks changed.

**A file proved a lost one's lines before any listing had noted it**, and then went. With 200 ms for each request of the catalog, 6 of 80 simulated histories lost a line in silence.

| Option | Why or why not |
|---|---|
| Keep the lost version until one more listing, and search again | It doubles every search, and the second has the same window |
| Offer the other file at once | It changes the order in which files are read, on which identity depends |
| **Note it without offering it** | Built. After the next listing it is there or indexed, or else is looked for like any lost version |

## The same two, under another name and under their own

Both were found by reading, and both tests failed before the change (`vanishing/unlisted.rs`).

**A mapped log gains lines and is renamed.** Its next name has no entry, so it was noted under its true tag, which the old name's entry has too. An entry of the same version now ends a plain file only if
the note is of that entry's text. Otherwise its lines are looked for like any others. The same holds where a gap is ended.

**Lost lines come back under their own name.** The search took that file for proof and did not note it, since the note of a log that keeps growing would be replaced for ever.

| Option | Why or why not |
|---|---|
| Trust a file that has only grown | It is the guess that this design removes |
| Keep the lost version until the ledger has its lines | One note a second piles up for each log while indexing is behind |
| Prove that the waiting version has the lost one's bytes | There is none if a worker has read a longer one, and a rewritten export has them elsewhere |
| **Note it like any other file, unless the ledger's text already reaches past the lost bytes** | Built. The look that notes it tells that. The chain ends when indexing catches up, and until then each search leaves one note a log |

The very same file or object that has come back now waits again, where it was taken as accounted for.

The first test still failed in 3 of 7 runs, with the gap recorded just after the wait had ended. Two discoverers were taking over each other's note, and each time the vanished file counted as new.

## A false gap with two causes

The promise check left 12 rotated logs failed under kills and pauses, with every line shown. `logs_that_rsync_mirrors` failed in 3 of 30 runs under load, always on the sliding export that the nodes find as they start.
We took both for one bug, since the duty moves at that moment, and for a while the trial dismissed such files. **That guess was wrong for the trial.** A trace of each gap, with the runs that were not found, told the two apart.

**A run straddled a cut.** With the trace, the trial failed in 4 of 30 runs at a load of about 100. Each time the version had its note, and two texts had 61 of its 62 runs. The next version had been indexed before the search,
and had taken its lines from the last saved one. What was left of that ended in the middle of the 19th run. A moving duty only made the search late.

| Option | Verdict |
|---|---|
| Search before the next version is indexed | It delays alerts, and a restart undoes the order |
| Note the hash of every line | Exact, but 8 bytes a line in the catalog |
| Keep the sums of the lines beside each run that is found | It joins two texts. An export that slides by less than a run leaves several short rests within one |
| **Read the records of a name's saved texts as one text** | Built. It is tried only when the version is still unproved and one of those is a rest, with the newest last and then first. Headers are no records, so they do not come between |

**An offer came back without its note.** The leader's queue outlasts a discoverer. It hands an old offer to the next one when the lease ends as stale, or when a client asks for the pending files, which the promise check does all the time.
If the first discoverer had settled that version, or had died before it was noted, nothing could prove it. If the catalog's note did have it, the bare offer could still come first and take its place.

| Option | Verdict |
|---|---|
| Take the offer's start for the whole text, if it is all of it | It is exact, and covers only files under 4 KiB. It stays for format 5 |
| Accept any file with the same start that is no shorter, as 0.4.0 did | It is the guess that this design removes |
| Offer a file only once it is noted, and ignore offers that come back | Each alert would wait for one more commit, and a log that grows faster than that would never be offered |
| Send the mark of all unread bytes | 24 bytes, but it proves only a copy that has them in the same place, and no sliding export |
| **Send the whole note, under new names for three calls** | Built, for format 6. By calculation it is up to 750 bytes for a local file, which the leader holds while that is queued. Objects are offered without one |

A late note now also fills in a bare offer. Each cause has a test in `local_proofs.rs` that failed before, and that still leaves a gap when one line differs.

## A version that is committed late

A job reads a version, which is then overwritten, and its commit is held up. The discoverer finds the lines nowhere. The promise check saw such a version listed as indexed and as failed for 70 s, until the duty that
looks for moved lines came round. The two commits can come in either order, and each order has a test in `vanishing/late.rs`.

| Order | Fix |
|---|---|
| The version is committed during the search, and the gap after it | Under format 6 the gap's commit is refused if the key has another entry than the search saw. That is asked only until the entry has changed once, since no job with the lost version can commit after that. Otherwise a busy log might never get its gap |
| The gap comes first, and is true then | The job searches for the gaps that were recorded under its files' names while it ran, before it reports that it is done |

Letting the gap refuse the late commit would be simpler, and would throw away the only copy of the lines.

## The lag that jumped

The lag of a log that is rotated by number jumped to the source's age when indexing was behind. A renamed old generation is offered with its old date, and the listing bounds its age by the listing before.
That bound was not in the offer. When a client asked for the pending files, the leader handed its offers back, and one that the discoverer no longer knew was aged by its date.
The offer now carries the bounded time. `an_old_generation_that_is_renamed_again_while_it_waits_does_not_raise_the_lag_to_its_age` failed before. The four jumps of the promise check fit this path, but were not replayed.

## A wait that ended before its gap

`what_a_mapped_log_gained_under_one_version_is_owed_under_its_next_name` failed once on a starved machine, with no gap. A trace caught that in 3 of 576 histories, and each time the gap came a few seconds later.
No line was lost, but the wait had ended early. The leader tells each new session of the offers that were stale. One that came back was entered as new, and took the place of the same file under its other name,
so nothing was left of what the wait had listed. The wait's second listing hid that unless the offers came back twice.

An old offer or note now keeps the time at which its file was entered, and a wait follows it to its other name. Ignoring such an offer would be shorter, but would change which note of the lines is owed.
