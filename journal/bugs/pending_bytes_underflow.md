# `status` underflowed its pending bytes

**Found by** CI, in 3 of 80 runs of two tests of rotation on the unreleased work.

**How it showed.** A panic in a debug build. A release build would report about 18 EB.

**Cause.** Status takes the files that are not noted yet out of the totals. Those include files that have vanished, whose number was in the totals but whose bytes were not.

**Fix.** The totals hold those bytes. An earlier fix clamped the subtraction, on the wrong guess that a file had changed its size.

**Test.** `the_totals_hold_the_bytes_of_every_file_that_waits_though_it_has_vanished` in `crates/indexer/src/discovery/pending.rs`.
