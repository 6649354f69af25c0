# A large directory went by the process's clock

**Showed.** With the node five minutes ahead, a new file was historical.

**Cause.** `source add` noted the time of the process.

**Fix.** It notes the time that the kernel gives a new file.

**Test.** None in the project, since the two clocks differ only under libfaketime. The case that showed it was run again.

**Note.** A file server's clock cannot be read without writing there, so one that is behind the kernel's is still believed.
