# Dismissing a lost copy erased the sound ones

**Found by** the tester of backups, and the tester of the catalog and rebuilds (a model).

**Showed.** The segment with the only copy of a gone file was lost. `source dismiss` passed it over, and with its name erased the sound generations too. `files` did not show which it was.

**Cause.** The entry still said that it was copied.

**Fix.** Both commands read the rows of an entry that names a damaged segment. Without names, a file goes only if none of its lines can be read and a rebuild has found the damage too.

**Test.** `dismissing_a_lost_copy_spares_the_sound_ones_of_its_name` in `indexer/tests/indexing/passing_failures.rs`.
