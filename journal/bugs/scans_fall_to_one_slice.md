# Scans fall to one slice a node when the store's latency varies

Found by the promise check's helper, a model, who traced the check's slow answers.

**How it showed.** Right answers to scans took 25 to 105 s on an overloaded machine, with no node at fault, while hunts took a second. With a store of 150 ms that answered in 5 ms for half a second in ten,
scans took 12 s where they took 2 s with the steady store, and 34 of 240 were refused.

**Cause.** The window that keeps the way clear for hunts aims at twice the single quickest reply of the last minute, plus 60 ms. Any more latency cuts it, whether or not that helps. Time spent waiting for a
processor counts as latency too. The window is in no metric, so for earlier runs this cause is inferred.

**Fix.** A wait that is the same under the least window is no queue of this node's. So the window grows again, for as long as that adds at most 60 ms, up to a slice for each core.

The options were compared in a throwaway model of the window, with 8 cores and one queue before the link, over 180 s. None was run on real machines.

| Median queue in ms, or MB/s | Before | A floor of a slice a core | **Grow while it delays nothing** | The same with no bound |
|---|--:|--:|--:|--:|
| Own link of 30 MB/s, queue | 130 | 543 | 130 | 102 |
| Ten nodes share 300 MB/s, queue | 559 | 729 | 588 | 1,525 |
| Ten nodes share 100 MB/s, queue | 976 | 2,787 | 1,912 | 3,512 |
| Quick for half a second in ten, MB/s | 69 | 105 | 105 | 466 |
| One reply in five is quick, MB/s | 12 | 68 | 68 | 667 |
| A busy processor, MB/s | 3 | 20 | 13 | 377 |

A low percentile in place of the quickest reply was not tried: quick replies come 30 times as fast, so they are most of the readings.

**Cost.** A node cannot tell a slow store from a queue that other nodes keep full. On a narrow shared link, hunts beside scans wait up to twice as long.

**Also seen in the model.** On a shared link the target climbs, with or without this change, since the quickest reply of a minute has itself waited in the queue. Forty nodes on 100 MB/s kept a queue of 8 s.

**Test.** `one_quick_reply_leaves_scans_a_slice_for_each_core` in `search/src/schedule/right_of_way.rs`.
