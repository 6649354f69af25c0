# Scans fall to one slice a node when the store's latency varies

Found by the promise check's helper, a model, who traced the check's slow answers. **It stands.**

**How it showed.** Right answers to scans took 25 to 105 s on an overloaded machine, with no node at fault, while hunts took a second. With a store of 150 ms that answered in 5 ms for half a second in ten,
scans took 12 s where they took 2 s with the steady store, and 34 of 240 were refused.

**Cause.** The window that keeps the way clear for hunts aims at twice the single quickest reply of the last minute, plus 60 ms. Any more latency cuts it, whether or not that helps. Time spent waiting for a
processor counts as latency too. The window is in no metric, so for earlier runs this cause is inferred.

**Not tried.** A low percentile in place of the quickest reply, or a floor of one slice a core. Either changes how long hunts wait beside scans, which needs measuring on separate machines. No answer is wrong.

**Test.** `known_issue_one_quick_reply_leaves_scans_one_slice` in `search/src/schedule/right_of_way.rs`.
