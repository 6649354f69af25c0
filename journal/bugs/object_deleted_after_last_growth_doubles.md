# A log that was deleted before its growth was read showed once for each kept version

**Found by** a tester (a model).

**How it showed.** In a bucket that keeps versions, a log with fewer than two times grew three times and was deleted during a restart. Its 12 lines showed and paged as 31, in a complete answer.

**Cause.** A version goes on from its key's last text only if that is not gone. But the listing marks the entry gone before the kept versions are read, and each of those is published as gone in turn. The flag says that the key has been deleted by now. The comparison took it to say that the key had been deleted before this version was written.

**Fix.** The listing of versions, which the job already has, says which came first. If the key was deleted after the chosen version, and neither a delete marker nor an empty version lies between that and the last one judged, the comparison takes the text as not gone. That holds for growing JSON documents too.
It takes a marker after the version, and not just none before it, because a bucket whose versioning is suspended overwrites its marker with the next upload.

S3 dates to the second. A marker that is its key's latest has come after every version. Any other of the same second as one of the two versions counts as between them, since that shows lines twice rather than lose any.

**What stands.** The converse is as it was. If a key is deleted and written again before any listing sees that, a new text that starts with the old one goes on from it, marker or not. Undated versions of 1, 2 and 3 lines, a deletion, and one of 4 lines show 4 lines, where a watched key would show 7.

**Test.** `undated_versions_go_on_from_each_other_unless_a_deletion_or_an_empty_one_is_between_on_minio`, and `the_marker_that_a_key_ends_with_is_between_none_of_its_versions`.

**Cost.** Such a version may be compared twice. It was not timed.
