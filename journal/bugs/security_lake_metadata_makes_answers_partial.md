# A table's bookkeeping failed, or counted as events

**Found by** the tester of readers and connectors (a model).

**Showed.** Iceberg's manifests and Hadoop's `.crc` files made every answer partial. A hunt found values again in `_delta_log`.

**Cause.** A table's folder was taken for one of logs.

**Fix.** Those files are no logs, by their names, and `status` counts them as it does pictures. Skipping them in listings would have left those that are already indexed. A new lake also excludes `metadata`.

**Test.** In `records/tests/reading/fourth_edition.rs`: `a_tables_bookkeeping_is_no_log`.
