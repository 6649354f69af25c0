# A mirror's rotated log doubled if it came before the live one

Found by a tester of the core, a model.

**How it showed.** rsync sends `app-2026-12-01.log` before `app.log`. With 80 lines written, 130 were shown and alerted. So did `app.log.10`, which sorts before `app.log.8`, after two rotations between two runs.

**Cause.** The rotated file has more text than `app.log`, so it was no duplicate, and `app.log` was unchanged, so its text had not left. Among numbered names only the one just before was looked at.

**Fix.** A rotated file that is longer than its unchanged, dated log takes that text over. The log is its duplicate until it changes or the rotated file goes. The rotated file must be longer, and a numbered one is only ever the duplicate of a lower
number, so no two files can stand for each other.

**Test.** `a_mirror_that_brings_the_rotated_log_before_the_live_one_shows_each_line_once` and `a_mirror_that_has_missed_a_rotation_shows_each_line_once` in `indexer/tests/indexing/archiving.rs`.

**Rejected.** Holding the rotated file back for 30 s would only have helped quick mirrors.

**A tester of the fix** found that a log of one line was hidden by another log that starts with the same line, and that the doubling came back if the live log was sent again in between. A log of one instant is now never taken over,
and a dated one of the same size stays a duplicate (`a_log_whose_only_line_another_log_starts_with_is_still_shown`, `a_mirrors_live_log_that_is_sent_again_before_its_rotation_arrives_is_shown_once`).
It stands where the rotated file is in a far folder, as with Zeek (`known_issue_mirror_of_zeek_doubles`; no fix tried).
