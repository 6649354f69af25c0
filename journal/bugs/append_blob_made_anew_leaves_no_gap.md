# A pending Azure append blob that is made anew, longer and within the same second, loses its first lines with no gap

**Found by** a tester (a model).

**How it showed.** An append blob is shown as pending while it cannot be fetched. It is then made anew, longer, in the second in which it was first made. Its first lines are never indexed, and the hunt is complete. Breaks P111 and P130. Control: made anew in a later second, it is a gap.

**Cause.** A longer blob with the same creation time stood for one whose lines had not been noted. Creation times are in seconds, so that shows nothing of a blob that was listed in its first second.

**Fix.** Such a blob is fetched as part of its listing. If that takes over 0.4 s, it is noted with lines that no text has, so only a read of that very version ends it. A job waits for the end of that second before it asks which version is there. [The options](../append-blobs.md#a-blob-in-its-first-second).

An empty one is passed over in that second, so that its key is not pending before its lines are owed. A blob that is made anew between the listing and that first fetch was never pending, and leaves no trace, like one between two listings.

**Test.** `a_blob_that_is_pending_in_its_first_second_is_not_ended_by_a_longer_one`.

**Cost.** A new append blob is indexed up to a second later. One that grows in its first second while a read takes over 0.4 s is a false gap.
