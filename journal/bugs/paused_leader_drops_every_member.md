# A leader that had stood still dropped every member

**Found by** a developer (a model), in the logs of two runs on over 200 machines.

**How it showed.** A leader that woke from a pause of 20 s logged that all 219 members had fallen silent. It had been replaced by then, so no harm was seen. One that is not replaced, as when a host pauses all its nodes, moves every duty and passes on every lease.

**Cause.** Silence was the time since a node's last report, also if the leader could hear none in that time.

**Fix.** The leader takes attendance every 100 ms, beside its writes. Of a longer gap, only half a second counts as anyone's silence.

**Test.** `a_leader_that_stood_still_drops_only_those_that_stay_silent`.

**Cost.** A node that died during the leader's pause is dropped up to 2.5 s after it, and not at once.
