# An Azure `PT1H.json` that a longer blob replaces before it is fetched loses its records with no gap

**Found by** a tester (a model).

**How it showed.** An Azure blob named PT1H.json is listed, and a longer blob with other records replaces it before it is fetched. Its records are never indexed or judged, and the hunt is complete. Breaks "no name, size, date or sample counts as proof" (P130). Control: the same under another name is a gap.

**Cause.** A longer blob was taken for the listed one if it would have had the listed size with fewer records. Records of one length make that true of any successor.

**Fix.** That excuse is gone. A blob with an MD5 stays owed as it was listed, until a successor's first records and its closing brackets give that MD5. One without, as Network Watcher writes it, is taken as it is now only if its committed blocks add up to the listed size. Any other is a gap.

**What is left.** A block list is of the later version, so it is weaker than a hash. A second writer that commits blocks of exactly the same sizes under that name, between the listing and its fetch, gives Spoor what growth would. A gap for that would fail [26 of 200](../append-blobs.md#a-flow-log-that-grew-before-it-was-fetched) ordinary flow logs.

**Test.** `a_flow_log_that_changes_just_before_a_fetch_is_a_gap_only_if_it_has_not_grown`, with blobs that are written whole.

**Cost.** From format 7 on, the version of a blob with an MD5 takes 33 more bytes wherever it is stored. Until then, a flow log that is written whole and grows before its fetch is a gap.
