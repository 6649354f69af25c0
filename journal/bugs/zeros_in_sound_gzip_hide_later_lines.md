# Zeros in a sound gzip file hid its later lines

**Found by** the tester of the fixes to changing files (a model).

**Showed.** An open or cut file with megabytes of one byte was not read past them.

**Cause.** The [fix for holes](download_in_parts_invents_lines.md) took any 512 zeros for one, and deflate writes such a run as zeros.

**Fix.** A file ends only at zeros that reach to the end of a page, or its own. Any others only make it wait.

**Test.** `a_run_that_is_compressed_to_zeros_is_no_hole` in `indexer/tests/histories/transfers.rs`.
