# An object whose every reply breaks off stays pending for ever, and is no gap

**Found by** a tester (a model).

**How it showed.** One bit of a new object rots on MinIO's disk, so MinIO breaks off every reply for it while it serves all others. The object stays pending for ever: answers that lack it are complete, `status --wait` never returns, the lag grows without end and `source dismiss` does not know the file (P25, P29). In the control no bit rots.

**Cause.** A reply that breaks off counted as an outage, and trouble with one file was retried for ever.

**Fix.** A file that keeps failing while its neighbours can be read is failed. Its cause names the bytes that failed, and later tries ask for those, so that a file whose first byte is sound is not queued again and again. See [the design](../faults-of-one-file.md).

**Test.** `a_file_that_keeps_failing_is_failed_and_comes_back_with_or_without_neighbours` and `no_file_is_failed_while_its_neighbours_fail_too`, and `a_file_that_fails_only_further_in_is_failed_once`.

**Cost.** Every fourth try of a troubled file fetches it twice.
