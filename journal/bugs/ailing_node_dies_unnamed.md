# A node that ailed before it died was not named as silent

**Found by** the tester of the promises (a model).

**How it showed.** A follower lost the store and was then killed. After 30 s `status` had no trace of it.

**Cause.** Only listed nodes were missed, and an unable node is as unlisted as one that is leaving.

**Fix.** A node that declines every duty is missed too, also by its successor if it led. One that is leaving no longer sends that decline.

**Test.** `a_node_that_is_off_the_list_is_named_when_it_dies_but_not_when_it_is_stopped`.

**Cost.** An unable node of an earlier release is named even if it was stopped in good order.
