# On hundreds of nodes every hunt waited for four keepers

**Found by** a developer (a model), at [Harborline's peak on 240 one-core machines](../one-core-machines.md).

**Showed.** With no fault, hunts had a p50 of 2.5 s and a p99 of 4.6 s. With no files landing they had 0.20 and 0.73 s. Four machines were at 100%, and the others at about half. Every answer was right.

**Cause.** Only 64 nodes kept the filters of their own segments. The rest left theirs to four keepers, which had to read back the keys of three quarters of all that landed, on one core each.
A late keeper is waited for, so most hunts waited the full 3 s and then probed those segments all the same.
