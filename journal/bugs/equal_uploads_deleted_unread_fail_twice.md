# Two equal uploads that were deleted unread were two failed files

**Found by** the second reader (a model), in 1 of 20 runs of `the_promises_hold_under_faults` at 3192c837, on a busy machine.

**How it showed.** "A file is listed twice", on all nodes. An object landed at 45 s, was listed as pending at 47 s, and was uploaded again with the same bytes at 48 s. The leader was killed at 50 s, and the object was deleted at 55 s. It then had two failed rows.

**Cause.** Not traced in the code. Likely each upload had its own ETag, and was noted and lost by itself. The history has no ETags.

**Fix.** None was tried by its finder.

**Test.** That test, by chance only.
