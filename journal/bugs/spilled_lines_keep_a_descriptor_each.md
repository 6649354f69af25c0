# A search that spills its lines keeps a file open for each spill

**Found by** a tester (a model), by reading.

**How it showed.** A thousand spills held a thousand descriptors, each with a buffer of 128 KB and one whole line, outside the budget.

**Cause.** `Merge::spill` never joined its files.

**Fix.** Each 16 files of one size are joined, so their number grows with the logarithm of the spills. A file holds only the position of its next line, and a buffer of 32 KB.

**Test.** `a_thousand_spills_keep_few_files_open_and_give_every_line_in_order`.

**Cost.** A spilled line is written once more for each sixteenfold of the spills.
