# A node kept the store's old time after that clock had been set right

**Found by** a tester (a model).

**How it showed.** The store's clock was two hours off while the nodes started, and was then set right. Minutes later, expired tokens still worked on some nodes and valid ones were refused. A scheduled rule judged the next two hours.

**Cause.** A node learnt the store's time only from listings and HEADs, and carried it forward without limit. One that only polls the catalog's head never learnt it again. `ClusterClock` then forced the node's right clock to the stale one, so for tokens and jobs this round's own fix had brought the bug.

**Fix.** The reply to each poll of the head is noted too. No request is added. A machine that was suspended is set right in the same way.

**Test.** `a_reader_that_only_polls_an_object_learns_that_the_stores_clock_was_set`.
