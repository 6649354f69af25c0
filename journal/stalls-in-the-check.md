# Slow results of the promise check

The first two were traced on 0.3.0 with the independent checker, four local nodes, and plans cut down to the faults in question. The machine was shared, and the first runs' histories are gone.
No product code changed for them.

## No commit for 9.7 s while a follower was paused

The checker calls a change of the alerts' retention a commit. That call is about ten requests to the store in a row: the token, two audit records, the register, the head.
Each goes through the node's proxy, a Python process with one thread.

| Run | Pauses of a follower | Longest time with no commit |
|---|--:|--:|
| One run, pauses of 15 to 20 s | 10 | 2.0 s |
| One run in a session of its own, pauses of about 50 s, at a load of up to 139 | 8 | 2.0 s |
| Two runs that shared a session with a build, each pause after another fault | 12 | 6.6 s |
| One run confined to two cores, **with no fault at all** | 0 | 25 s |

Two seconds is about the checker's own rest between writes. The long stalls began 13 s or more into a pause, and came with `/readyz` and reads of the register five to ten times slower on every node,
while uploads that passed no proxy kept their 0.09 s. Even in the second run each proxy was running or waiting for a core for up to all of its time.

So a paused follower holds up no commit here, and a check that is short of processors shows such a stall by itself. That this caused the 9.7 s is inferred: three checks ran at once then.

**Guessed wrongly.** That the audit log's source waited for the paused node, which may have been its discoverer. It makes no call to a peer.

## Hunts of 6 to 38 s on nodes that said they were ready

In the first run above, the check gave a p99 of 18 s for such hunts. Split by what the asked node was doing, with the hunts for every file's first line:

| The asked node | Hunts | p50 | p99 | Over 5 s |
|---|--:|--:|--:|--:|
| Was paused before it answered | 48 | 17 s | 22 s | 38 |
| Was well, and another was paused | 1,067 | 0.40 s | 0.83 s | 0 |
| Was well, as were all | 880 | 0.41 s | 2.0 s | 0 |

"Ready" is the last probe's word, which is up to 1.5 s old, and the checker gives a node queries just before it pauses it. Those wait out the pause, and are over 1% of all.
In the runs that were short of processors, hunts with no fault had a p99 of 8 to 9 s.

Either would explain the figures from ten machines, and so might the [scans' window](bugs/scans_fall_to_one_slice.md), since those nodes shared one store machine. Only a run there, split as above, can tell.

## Deliveries waited 40 s for a node whose reads of the index hung

The node still read the catalog's head, so it stayed a member. A step of delivery counted as failed after 20 s, and the duty was declined after 20 s of failures.
The check allows 25 s, and a test of the product wants a hang of 23 s to move no duty.

| Option | Verdict |
|---|---|
| Decline after 20 s | It was tried, and that test failed. A duty that moves can also send a message twice |
| Decline between 23 and 25 s | It fits two numbers, and the page is as late |
| Decline early, and take that back when the read returns | The duty moves twice for each hitch |
| The node that records a batch sends it along | A message for every batch, and no help with a backlog |
| **Another node reads the alerts, after 2 s** | Chosen. One small call between nodes, and none while the store is well |

Both demands hold, since the alerts no longer wait for the duty. While a read is borrowed, later ones skip the 2 s, or a turn of many batches would pay that for each few.
Borrowing alone would hide a node that is broken for good. So the node goes on trying one such read itself, and declines after 40 s of that, as before.

Counting still waits 40 s for such a node. It also reads its own pages and writes, so reading for it would not be enough.
That was tried: with its sections read by others, it still raised nothing for 40 s, since each upload is confirmed by a read. Others would have to confirm its batches and blobs too.

## Over 25 s on full cores

| What was late | Cause |
|---|---|
| Files, while a node's reads of logs hung | [Its leases waited for an idle node](bugs/hung_lease_waits_for_an_idle_node.md). That repeats with no lack of processors, and is mended |
| Scans and sweeps | Where slow answers were sorted by kind, all 54 were these. Their workers [get only idle cores](priorities.md), and a probe at their niceness ran 8 to 31 times slower than alone |
| Perhaps anything, after the leader was starved for 3 s | [It dropped every member](bugs/paused_leader_drops_every_member.md). That is mended, but no history shows that it was among the causes |

The head of those checks was probably too small for [its loop](bounded-head.md). Their histories are gone, so the other slow answers stay untraced.
