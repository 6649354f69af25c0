# A log that was deleted before its growth was read showed once for each kept version

**Found by** a tester (a model).

**How it showed.** In a bucket that keeps versions, a log with fewer than two times grew three times and was deleted during a restart. Its 12 lines showed and paged as 31, in a complete answer.

**Cause.** A version goes on from its key's last text only if that is not gone. But the listing marks the entry gone before the kept versions are read, and each of those is published as gone in turn. The flag says that the key has been deleted by now. The comparison took it to say that the key had been deleted before this version was written.

**Fix.** The listing of versions, which the job already has, says which came first. If the key was deleted after the chosen version, and neither a delete marker nor an empty version lies between that and the last one judged, the comparison takes the text as not gone. That holds for growing JSON documents too.
It takes a marker after the version, and not just none before it, because a bucket whose versioning is suspended overwrites its marker with the next upload.

[The converse](key_written_again_between_listings_loses_lines.md) was mended later, and with it the order of a marker and a version of one second.

**Test.** `undated_versions_go_on_from_each_other_unless_a_deletion_or_an_empty_one_is_between_on_minio`, and `a_marker_is_between_two_versions_by_its_date_and_within_a_second_by_its_place`.

**Cost.** Such a version may be compared twice. It was not timed.
