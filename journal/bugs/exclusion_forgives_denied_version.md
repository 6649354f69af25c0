# A kept version that was denied was never read if its key had been excluded for a while

**Found by** a tester (a model), in 4 of 100 keys, and then by the seeded histories in `versioned/histories.rs`, in 8 of 24 seeds.

**How it showed.** A version is a failed file, since it is denied. Its key is excluded, and that is taken back. Once the denial had ended, answers were complete and lacked its lines.

**Cause.** Excluding a failed file ends its entry, and each entry that ends leaves a clue that its version has been judged.

**Fix.** From format 7 on such an entry is put off (`Amend::PutOff`), which leaves no clue.

**Test.** `a_denied_version_is_owed_again_once_its_key_is_no_longer_excluded_on_minio`, and `no_history_loses_a_line_where_versions_are_kept_on_minio`, whose seed is one of the eight.
