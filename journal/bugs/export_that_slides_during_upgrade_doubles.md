# An export that slid during an upgrade was doubled

Found by a tester (a model).

**How it showed.** A file of OTLP batches that 0.4.0 had indexed was overwritten with a later period before the upgrade had read it. The records of both versions were shown twice for good, and paged again.

**Cause.** The new version was cut into records by today's reading, and their hashes were compared with records that another reading had cut. None was equal.

**Fix.** `identity/comparison/as_read.rs` reads the new version as the earlier entry was read: by its release's edition, and by the settings that its first block stores. What it takes is carried over to today's records by their places in the text. The catalog no longer demands that a file has as many records as it takes from an entry of another reading, since pieces become one record.

The comparisons for a backup of an edited log, an archive and a compacted table still use today's reading.

**Test.** `crates/indexer/tests/indexing/reframed.rs`, for lines that format 5 joined, a new zone, and line ends that divide or join records.

**Cost.** An overwrite of a file with another reading reads the new version once or twice more.
