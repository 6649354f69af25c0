# A `PT1H.json` that grew by blocks at its end got a false gap

**Found by** a tester (a model).

**How it showed.** A block blob with no MD5 gained lines between its listing and its fetch, in new blocks at its end. No release had this.

**Cause.** Only blocks in front of the last one counted as growth.

**Fix.** The listed size may also be that of the first blocks alone. A blob that is committed anew as one block, with no MD5, looks like one that was replaced, and stays a gap.

**Test.** `a_blob_had_the_size_of_its_first_blocks_with_or_without_its_last`.
