# Counting keeps its inputs

**Problem.** Every verdict, even "no alert", settled a span and threw its matches away, and 16 MiB a rule pushed out the rest. Alerts
so depended on the order and size of files. The rules now are: only an alert mutes, a late match can add one, and forgotten is not zero.

Only the chosen options were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Where an alert's line comes from | Each match keeps its place in a batch (16 bytes), and the line is fetched when an alert is due. Those batches may not expire meanwhile | Keeping text: 90,000 lines of 59 kB took a node past 4 GB, where it now peaks at 218 MB, and a million waiting groups would need a million lines |
| Windows that wait, after a late match | Cut the kept matches into windows afresh, and judge those that changed | Walls at judged windows, which make the cut depend on arrival |
| Historical and live | One list of matches, and alerts of two kinds. Live windows are judged first | Two states, which lose a sequence that spans both |
| Memory | One budget for the node. Rules above an equal share give way | A limit for each rule, which is either too small for one or too large for 3,000. Spilling, which would lift the limit, and was too much for the time |
| Storing | The whole, and a second blob of the groups changed since, while those are under an eighth | The whole each round. A blob for each rule, which is thousands of writes a round and no help to one large rule |
| What was forgotten | Time ranges in 4,096 buckets of groups, with a summary in the catalog | A mark in each group, which frees nothing. One range for a rule, which one stray date would stretch over everything |
| A lost blob | Read the batches again from the oldest that the windows named, taking mutes from recorded alerts | A second copy, which doubles every write |
| Exact numbers | Tallies keep their double, plus the digits when it would round. Measures use decimals | A new format for batches |

**Costs.** Past the budget a thirty-second of it is freed at a time, so a flood stores all windows in most rounds. Freeing an eighth would store less often, and forget more. A match takes 80 bytes where it took 48, and a rule that waits keeps its matches for a day past its span. Each alert reads
its section once more. A source that cannot be listed holds the `lt` and average verdicts of every rule that reads it, which the status shows.

**Limits.** Past the budget and what [spills](counting-spills.md), matches are forgotten and alerts may be missed; that is reported. A rule that reads another does not know that the
other forgot. A rebuild cannot bring back matches counted before the upgrade, once a round has stored the new format.

**Test.** `counting/model.rs` in the alerts tests judges 18 rules against brute force, with shuffled, historical and live files, restarts,
lost blobs and budgets of a few kB. It found four faults in this design: a rebuild missed the last round's alerts; a rebuild took evicted
matches for none; a sum was tried between two refunds of one instant; and, on reading for that one, a refund could be freed along with its alert. The
simulation found a fifth, in [source_added_again_counts_twice](bugs/source_added_again_counts_twice.md).
