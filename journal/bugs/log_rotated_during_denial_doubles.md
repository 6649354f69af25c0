# A log that was rotated while its bucket's objects were denied showed and paged its lines twice

**Found by** a tester (a model).

**How it showed.** All reads are denied while `app.log` is overwritten, moved to `archive/app-2026-03-01.log` and begun anew. When the denial ended, the moved lines were shown twice, in 3 of 3 runs.

**Cause.** The kept version and the archive were tried again by different duties, in no order.

**Fix.** That of [the export that slid](sliding_export_compressed_during_restart_doubles.md): the archive's job reads the log's owed versions first.

**Test.** `a_log_that_is_rotated_while_all_reads_are_denied_is_shown_once_on_minio`.
