# A file that was put back stayed replaced

**Showed.** A was overwritten by B and put back while B was indexed. The index kept B for a minute, and `status --wait`
returned.

**Cause.** The listing of A matched the ledger just before B was committed.

**Fix.** After a commit that replaced other bytes, the key is looked at again, and those who wait also wait for what is found
there.

**Test.** `a_file_that_is_put_back_while_its_successor_is_indexed_is_indexed_again` in `indexer/tests/indexing/finding.rs`.
