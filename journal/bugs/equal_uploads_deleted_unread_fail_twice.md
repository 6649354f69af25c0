# Two equal uploads that were deleted unread were two failed files

**Found by** the second reader (a model), in 1 of 20 runs of `the_promises_hold_under_faults` at 3192c837, on a busy machine.

**How it showed.** "A file is listed twice", on all nodes. An object landed at 45 s, was listed as pending at 47 s, and was uploaded again with the same bytes at 48 s. The leader was killed at 50 s, and the object was deleted at 55 s. It then had two failed rows.

**Cause.** The judge. In all three histories that were kept, the second upload was in parts, and so had another ETag. Spoor never read either, and cannot know that they were equal. Each is rightly a failed file.

**Fix.** The history says which uploads were in parts. The judge allows one failed row for each ETag that no client saw saved, and no more.

**Test.** `equal_uploads_have_one_failed_row_for_each_etag`.
