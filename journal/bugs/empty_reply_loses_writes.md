# An empty 200 with an ETag was taken as the receipt for a write

**Showed.** For 30 s a gateway answered writes so, and stored nothing. If only uploads were dropped, alerts arrived as "Evidence lost" and a counting
alert never came. If the head was too, two nodes answered nothing until restarted, and four of five delivered alerts were not recorded.

**Cause.** The reply is exactly what S3 sends, and nothing else was asked.

**Fix.** [Every write is read back](../reading-back.md). A node's test of its own writes counts only a refused condition, which no such gateway sends.
An empty head is an outage, not damage. With the same faults, and with every request answered so, all 35 lines and 36 alerts now arrive.

**Test.** `an_empty_reply_with_an_etag_is_no_proof_of_a_write` in `store/tests/replies.rs`; `a_commit_whose_write_is_swallowed_is_acknowledged_only_once_it_is_stored`
and `a_node_whose_writes_are_swallowed_loses_the_lead_and_its_duties` in `catalog/tests/catalog/half_broken.rs`. The simulation deals the fault.
