# A slow clock expired new alerts

**Showed.** Alerts recorded while the leader's clock was 100 days behind were deleted once it was put right.

**Cause.** Their age came from `recorded_at` alone.

**Fix.** A batch must also be old by its object's date. The clock is read twice, two minutes apart, since a directory's clock
is the node's own and a short jump forward would fool both.

**Test.** The last two tests of `alerts/tests/alerts/expiry.rs`. Two older tests there moved only the nodes' clock, which is
now the very case that must not expire; they assert the same on a store that shares that clock.

**Limits.** One HEAD for each batch that expires. A copied index keeps its alerts for one more retention.
