# A line that is cut out of a large local log before its first reading leaves no gap if the log grows back

**Found by** a tester (a model).

**How it showed.** A local log of 70 MB is there when its source is added, and is shown as pending. The node crashes, a line is cut out of the log in place, and the log grows back. The line is never indexed, and the hunt is complete. Breaks P111 and P130, which make an exception of it. Control: a log of 2 MB gives a gap.

**Cause.** A listing reads only 64 MiB of a page's old files, and nothing noted the lines of the others later. Such a file was owed only as a file.

**Fix.** An uncompressed local log that was written in the last two days, and has waited for 2 s with no note of its lines, is read in the background, once, and noted again. A larger allowance for the listing would have been spent anew by each listing.

**What stands.** A file of 1 GiB or more, an older one, and any during its first seconds of waiting are still owed only as files.

**Test.** `a_line_that_is_cut_out_of_a_log_too_large_for_its_listing_to_read_is_a_gap`.

**Cost.** One thread reads such logs a second time while they wait, up to 1 GiB a round. It was not timed.
