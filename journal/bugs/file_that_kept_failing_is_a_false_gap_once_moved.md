# A file that kept failing stays a gap after it is moved and indexed

**Found by** a tester (a model).

**How it showed.** A new object answered 500 for 25 s, and was failed. It was then moved to another key and indexed there. All its lines were found, but answers stayed partial for good. Breaks P10 and P130.

**Cause.** The search for moved files took only those that vanished while they waited. One that vanished after it was failed was taken for lost with no search. That was so for denied files before, and since [any error can fail a file](../faults-of-one-file.md), a few seconds of errors led there.

**Fix.** The search takes both kinds, and asks the same proof of each: the ETag, or a hash of the bytes. Without proof the gap stays.

The same tester saw an empty object failed because a GET of its first byte failed. A troubled file is now tried with the request that its job would make, which for an empty one is a HEAD.

**Test.** `a_file_that_kept_failing_is_no_gap_once_it_is_moved_and_stays_one_if_it_is_only_deleted`. The empty object has no test.

**Cost.** Until they are dismissed, such files are searched for in the ledger, at pauses that double up to 12 hours.
