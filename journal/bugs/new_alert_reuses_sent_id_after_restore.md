# After a restore, a new alert had an ID that was sent before

**Found by** the tester of backups (a model).

**Showed.** Each day's log began with the same undated line. After a restore, two new days got the IDs of two earlier ones, so a receiver dropped them.

**Cause.** Such an ID holds its file's generation, which a restore sets back.

**Fix.** In a restored index, an undated line's generation is mixed with the restore's random number, unless it is the first. Mixing that too would change the ID of every undated line in a file that is written once.

**What stands.** A name that the backup does not know, and that has had two files since, with an equal undated line in the same place. The second then gets the first one's ID.

**Test.** `a_new_undated_line_after_a_restore_gets_no_id_that_was_sent_before`.

**Cost.** Undated lines of a log that was rotated just once since the backup now page under new IDs too.
