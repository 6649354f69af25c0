# A backup beside its edited log doubled it

**Found by** the reviewer of known issues (a model).

**How it showed.** `sed -i.bak` doubled every line and alert.

**Cause.** No file took lines from one that was still there, unless one started with the other.

**Fix.** A new text takes the lines of the file beside it that had its name, if they share two times from before that one's last instant. The backup is then *spent*: a copy whose lines lie in several entries. If its writer still has it open and goes on, it takes them back. The first try also asked for a namesake, and failed for `app.log~` on the real programs. In a bucket, or if both were there when the source was added, there is no inode to go by, and both are shown.

**Test.** `a_backup_beside_its_edited_log_doubles_nothing_whichever_is_read_first_or_goes_on` in `indexer/tests/histories/rewrites.rs`.

**Cost.** The backup is compared again each time that the log changes.
