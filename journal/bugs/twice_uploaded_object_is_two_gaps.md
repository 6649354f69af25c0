# An object that is uploaded twice and deleted unread is two failed files

**Found by** `the_promises_hold_under_faults`, in 1 of 7 runs on full cores.

**How it showed.** "A file is listed twice." A `.zst` object was uploaded with the same bytes 3 s apart, and deleted unread. It had two failed rows. No line was missed or doubled.

**Cause.** Not confirmed. Probably each upload is a loss of its own: one overwritten, and one deleted.

**Fix.** None was tried, for lack of time.

**Test.** That test, by chance only.

**Cost.** None.
