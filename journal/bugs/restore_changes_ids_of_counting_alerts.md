# A restore gave a counting alert another ID

**Found by** the tester of backups (a model).

**Showed.** Three files that had landed out of order were counted together after a restore, and the window paged under a second ID.

**Cause.** The ID is made from the line that the alert shows, which was the last to arrive.

**Fix.** It shows the window's last line by time. Taking the first was rejected, since it would change the IDs of all alerts whose files came in order
too. Files that are counted together can still give another window, which is another alert.

**Test.** `a_window_has_one_id_in_whatever_order_its_files_come`.
