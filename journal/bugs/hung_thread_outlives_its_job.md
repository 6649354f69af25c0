# A thread that a file has hung runs until its node ends

**Found by** a developer (a model), by reading. No input is known that hangs one.

**How it shows.** The file is failed and the thread is replaced, but it keeps its memory, and its core if it spins.

**Cause.** A thread cannot be ended from outside.

**Not fixed.** Two ways were weighed, and neither was built. A flag that the reader polls is never seen by the loop that hangs. Reading every file in a child process would do, but the pass shares rules, builders and buffers with its node.

**Test.** `known_issue_a_hung_thread_outlives_its_job`.
