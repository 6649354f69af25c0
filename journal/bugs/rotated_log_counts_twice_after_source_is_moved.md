# After a source was moved, a rotated log counted twice

**Found by** a tester (a model). No release had it.

**How it showed.** `auth.log` was counted and rotated. The source was added again elsewhere, and `auth.log.1` was copied there. Three failures paged under a threshold of four.

**Cause.** [The fix for another host's lines](new_log_after_source_is_added_again_is_not_counted.md) took any other name for another log. A match has the name under which it was first counted.

**Fix.** A live match of a source that has replaced another also keeps two bytes of the hash of its log's name, within its file's hash. A field for it would have doubled such a match's memory.

**Test.** `another_hosts_equal_lines_count_after_their_source_is_added_again`.

**Cost.** One unrelated name in 65,536 passes for a rotated one, and is a copy if it shares two lines of the group.
