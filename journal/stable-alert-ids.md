# An alert's ID must survive a restore

## The problem

An ID was made from the line's source, file name, number and text, and from how often other text had taken that name. A restored index has not seen
what happened between the backup and the loss. It meets the line under a rotated name, at another number of a sliding export, in an earlier generation, or in
the source that it had before a split. The extended promise check found 468 changed IDs in one run.

All that it can know is the line, and which log it is in. But two equal lines are two alerts, and a receiver drops the second if they share an ID.

## Options

Only the last was built. Figures for the others are calculated.

| Option | |
|---|---|
| Text and time alone | Two equal lines of one second share an ID |
| A hash of the file up to the line | Changes when an export slides, and two logs that start alike share IDs |
| Number equal lines over the whole index, with a ledger row for each alert | A storm of a million alerts passes 30 MB through the catalog's log. Two hosts' equal lines can swap IDs |
| Number them when alerts are read | Every reader needs the index of IDs, which may be thrown away |
| **Number equal lines within their log, and note in the ledger which batches have which times of it** | Equal lines have equal times, so a log in order reads no batch at all |

A log is a file's URL without what rotation adds. A job numbers its batches before it uploads them. The leader refuses the commit if that log has alerted at those
times meanwhile. The job then reads the new batches, and commits again. If an ID has really been taken, it first numbers and uploads its batches anew.

Matches that are only counted are not numbered, since only the last line of a window goes into an ID.

## Where the ID still follows from the line's place

| Case | Why |
|---|---|
| A line with no time of its own | After a restore, such a line may be the one that paged, or a new event that says the same in a file that has replaced it. Both leave the same bytes. A new ID repeats a page; the old one could lose it |
| A batch with alerts of those times has expired or stays unreadable for 45 s, or there are over 1,024 | No file should wait longer |
| A job has numbered 500,000 alerts | Memory |
| The newest backup is of format 4 | An index that is restored from it [cannot know when its original was upgraded](bugs/first_stable_ids_regressed.md) |

A file that was begun after the backup and given an unrelated name likewise looks the same as another host's file that says the same, and gets new IDs.

## Cost

For each log that alerts in a commit: one lookup by the job and one by the leader, and two ledger rows of about 100 bytes together, which stay. A file that spans days has a row for each.
A job holds about 200 bytes for each alert that it numbers. After a restore, equal lines of one log have the same IDs among them, but perhaps in another order.

## Checked

The extended promise check, with kills and seed 9303, compared 8,682 IDs across its restore, and none had changed.
