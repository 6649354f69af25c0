# A gzip log that grew and was moved during a denial stayed a failed file

**Found by** a tester (a model).

**How it showed.** All reads are denied while `app.json.gz` is overwritten, grows and is moved to an archive. Afterwards all its lines were shown, but the version before the last stayed failed.

**Cause.** The archive was read first, and its ETag ended the gap of the last version only. The earlier one was never compared with that.

**Fix.** That of [the export that slid](sliding_export_compressed_during_restart_doubles.md): the archive's job reads the log's owed versions first, which settles those that the last has outgrown.

**Test.** `a_compressed_log_that_grows_and_is_moved_while_all_reads_are_denied_leaves_no_gap_on_minio`.
