# Restarting the only node that has a folder left a false gap

**Found by** the tester of clusters (a model).

**How it showed.** After an orderly restart, a live log stayed "deleted before it was read", though all its lines were indexed.

**Cause.** A node without the volume records the waiting log as lost. Only the log's first bytes could end that gap, and that node had never seen them. The search for moved files also looked only at its own node's folder.

**Fix.** The search asks every node that has another folder there. Where no first bytes are known, the proof is an indexed file, under the log's name or a rotated one, that has its inode, is longer, and was born before the lost version was written. The inode alone would not do: a new file often gets a deleted one's.

**Later.** Without first bytes, the gap stayed if the log was compressed meanwhile. The node that has the file now gives [the lines that were seen of it](../fate-of-waiting-files.md).

**Test.** `a_log_that_was_never_opened_is_continued_only_by_itself` covers the rule, and came with it. Three real nodes with mounts of their own gave complete answers for 6 of 6 sources, with and without rotation; no test in the repository does that.

**Cost.** A look at the file, and a question to such nodes, for each candidate in each search until the gap ends.
