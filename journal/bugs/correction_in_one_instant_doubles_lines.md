# A corrected object was taken for another file

**Showed.** In the promise check, an object's one early line was corrected, so that all its lines had the time of the old version's last.
Both versions were counted, and answers that needed the old one stayed partial.

**Cause.** A version that starts in the instant in which the old one ended is taken to follow it, as the second part of a log does.

**Fix.** In a bucket it must also go on past that instant. A local log may be read before it has, so there the rule stays.

**Test.** `an_object_that_is_corrected_down_to_its_last_instant_is_replaced` in `indexer/tests/indexing/streams.rs`.
