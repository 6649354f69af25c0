# A slow clock's audit records had expired as they were written

**Found by** the tester of the core (a model).

**How it showed.** A follower that was a year slow made a token. Under a retention of 90 days, `_audit` never showed that.

**Cause.** A record was dated by its node alone.

**Fix.** A node that is over a day behind the retention clock dates by that clock, which may be ten minutes old. Always taking the later of the two was rejected: one node that is some hours fast would then misdate every node's records.

**Test.** `a_node_whose_clock_is_a_year_slow_dates_its_records_by_the_cluster` in `crates/node/src/audit/mod.rs`.

**Then** the tester of the fixes (a model) put a fast clock right, and records were dated ahead until the retention clock was set back. A node now keeps its own time if the store's agrees.
