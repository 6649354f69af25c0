# A longer retention did not bring back an excluded file

**Found by** the tester of backups (a model).

**How it showed.** A folder was indexed and then excluded, so its lines stayed. After a retention was set too short and taken back, complete answers lacked them.

**Cause.** Only a listing brought expired files back, and listings leave excluded keys out. In a bucket the entry was also forgotten, as if the object had gone.

**Fix.** While a bound moves back, the store is asked for the version of each expired entry whose key is excluded, and that version alone is read. Such entries are not forgotten. At first a log that had grown since stayed away; its old version is now read, and proved by its mark. The rule is that answers are as if the retention had never been shorter, so a file that was excluded after it expired comes back too.

**Test.** `a_longer_retention_brings_back_what_an_excluded_file_had_and_no_more` in `cli/tests/end_to_end/lengthened.rs`.

**Cost.** One request for each such file. Their entries stay in the ledger while the exclusion does.
