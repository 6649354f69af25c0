# Reads of the head that hung since an outage held up searches after it

**Found by** a developer (a model), in the simulation of landing.

**How it showed.** After the store was back, a node could confirm no snapshot for some seconds.

**Cause.** Eight reads of the head may be under way, and those from the outage kept their places until they timed out.

**Fix.** A read counts against that limit for one second.

**Test.** `confirmations_that_hang_since_an_outage_hold_up_none_after_it` in `crates/catalog/src/replica.rs`.
