# The time that CI takes

**Problem.** `.ci/run` took 21 to 25 minutes on 32 cores. `cargo test` runs its programs one after another, and most of their time is waiting:
the 1,628 tests add up to about 85 minutes on the clock, and to 35 on the processor. Lints came before them, and the page's tests and the known issues after.

**Now.** One pool, nextest's, with the longest tests first. All else runs beside it. Measured once, in two parts, on a machine that others were using:

| Step | Seconds | |
|---|--:|---|
| Building the tests, with the dependencies already built | 164 | Tools are installed meanwhile, in 40 s |
| The pool | 278 | That is one drill, `counting`. The next longest test takes 153 s |
| Known issues; the page; Clippy and doc tests; other lints | 132; 57; 48; 13 | Beside the pool |

**Priorities, not reservations.** The drills and the promise check judge waits on the real clock, and the simulation takes every core that it finds.
Reserving slots for the drills would leave those cores idle for minutes. So every other test runs under `nice`, and the simulation lowest.
All passed at a load of 74, with no retries.

**Not chosen.**

| Option | Why not |
|---|---|
| A shorter `counting` drill | It waits for real windows to close, so this would loosen it. It is the floor now |
| Clippy in a build directory of its own | It would build the C libraries twice. It fits beside the pool |

**Not shown.** That turning off incremental builds and line tables saves time: the build took 146 s with them, under another load. They save disk.

**Guessed wrongly.** That nextest takes `--skip=NAME`, as `cargo test` does. It needs two words.
