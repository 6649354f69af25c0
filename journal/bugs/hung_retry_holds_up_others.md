# A denied object whose reads then hang keeps another from being tried again

**Found by** a tester (a model).

**How it showed.** The other could be read for over 100 s, and was still failed.

**Cause.** One loop tried all sources in turn, with no limit on a read, and gave up a source's round at its first error. With many failed files, the next round could also be 12 hours away.

**Fix.** Sources are tried side by side, a read that gets no reply ends after 8 s, and an error ends the round only if the file's neighbours fail too. During a long pause 16 files are tried every 5 s, and a full round follows once one can be read.

**Test.** `a_denied_file_whose_reads_then_hang_does_not_keep_another_from_being_tried`.
