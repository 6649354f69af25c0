# The overload test had been weakened

**How it showed.** It ran with four times the default limit of requests, and judged refusals by their median.

**Cause.** The default changed under it, and refusal became a matter of waiting.

**Fix.** It runs the default, and the larger limit too. Every refusal must come within 1.7 s, and within 0.7 s for hunts that arrive after the first 3
s. Measured on simulated time, the slowest took 1.59 s. No hunt is refused with no wait, since 81f50db made a line show that it grows first; the
manual says so.

**Test.** `crates/search/tests/cluster/overload.rs`.

**What failed.** The first guess was that overload is recognised within 2 s. At twice the capacity it takes 2.7 s, since the first hunt to wait 1.5 s
arrives only after 1.2 s.
