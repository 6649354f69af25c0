# A cursor from before an erasure still gives the erased line, for up to 15 minutes

**Found by** a tester (a model).

**How it showed.** A password is edited out of a log and erased by the manual's steps. "The dismissal takes the line out of answers at once" (changed-files.md), and a job's answer is made again for it. But a cursor from before the dismissal goes on giving the line, and not even marked as gone. Control: a cursor from after the dismissal does not give it.

**Cause**, as far as it was traced by reading the code of the time: catalog Snapshot::rewind (:238, Segment::as_of :259) un-hides every file hidden since the first page, dismissed ones too; search/src/searcher.rs gather has no test like jobs/job.rs:84.

**Fix.** A dismissal that takes lines out of answers sets a register of its source, and a cursor from before that is refused. Hiding the dismissed files in the old snapshot would not do, since a merge may have put them in other segments meanwhile. A first draft went by the source's mark of an erasure, as detached searches do. Indexing again sets that too, so it refused sound cursors, which two existing tests showed. The cost is that a search must be begun again after a dismissal in its sources.

**Test.** `a_cursor_from_before_an_erasure_is_refused` in `cli/tests/end_to_end/erasure.rs`.
