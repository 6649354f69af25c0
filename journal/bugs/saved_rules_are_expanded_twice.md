# A node that saved rules sometimes expanded them all a second time

**Found by** the full CI, once nodes had [huge pages](../runs-of-records.md#the-tables-do-not-fit-the-tlb).

**How it showed.** Saving 512 MiB of expanded rules took a node to 870 MiB, but in about one run of four to 1,590, past the test's 1,500. Without huge pages the two peaks were 630 and 1,130, so the race had passed unseen.

**Cause.** The saver puts its edition in the node's cache once its commit returns. A duty that saw the commit first found no edition there, and loaded the new rules from their texts.

**Fix.** The saver leaves its edition and its bytes in the cache before it commits. A reader that fetches those bytes takes that edition.

**Test.** `an_authors_files_share_one_allowance`, unchanged. It failed in 8 runs of 24 before, and in none of 64 after. No test forces the race.
