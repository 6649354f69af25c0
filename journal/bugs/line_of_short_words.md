# Indexing a line of short words took 80 times its size

**Found by** a tester of access, a model.

**Showed.** One line of 33 MB, `a a a ...` or `a.a.a...`, took 2.5 to 2.8 GB.

**Cause.** Such a line is one chunk, which went to the emitter whole. That keeps several lists with an entry for each token.

**Fix.** A long chunk is given in windows of 128 KiB that overlap by 1 KiB and cut no token. The term of a list of dashed numbers,
which may be of any length, is made apart. Every term is still made, so the generation stays. The two lines take 0.15 GB, and the worst random text tried 0.9 GB.

**Test.** `a_line_of_short_words_takes_a_few_times_its_size`, and `a_chunk_that_is_cut_into_windows_loses_no_term` for the cuts.

**Cost.** A few spare terms at each cut.
