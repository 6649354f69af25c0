# Keepers that are late

## The problem

On [36 machines](large-estate.md#050) without the leader's zone, small hunts took up to 3.1 s. That was the longest wait for a keeper. We never learnt why the stand-ins' builds hung there,
so the rule had to hold whatever ails them. It must also leave alone a store that is slow for everyone, where probing helps no hunt and feeds the trouble.

`search/tests/cluster/estate.rs` has twelve simulated nodes, nine routers and 120 loose segments, with 20 more and 40 absent hunts a second for 4 s. A third of the nodes are cut off.
With sound stand-ins the slowest hunt takes 0.2 s. Stand-ins behind a narrow link, or whose reads hang, give the real run's 3.1 s.

## Options

| Option | Verdict |
|---|---|
| A shorter limit, and then probe all | Not built. That was the [first design](bounded-hunts.md), which collapsed under load |
| Probe the last sixteenth once all keepers are late | [Tried before](slow-nodes.md#a-filter-that-hangs). A lost zone leaves a third |
| More hedges for the keepers' reads | Not built. It mends one read that hangs, but not a narrow link or a busy thread |
| **Probe one segment, and twice as many each time that the hunt's lookups have come back** | Built. The probes themselves show whether the store is sound. If it is, a hundred segments take seven rounds. If not, the filters end before the first round does |

The probes begin after 0.6 s, when keepers call any build overdue. The limit of 3 s is gone.

| Requests a hunt, the keepers' included; the slowest hunt, s | Before | Now |
|---|--:|--:|
| No fault | 11.1; 0.12 | 11.1; 0.12 |
| The zone is lost, and its stand-ins are sound | 11.8; 0.22 | 11.8; 0.22 |
| Their link carries a read in 30 ms | 12.1; 1.23 | 14.3; 0.87 |
| In 100 ms | 24.1; 3.11 | 29.9; 0.94 |
| Their reads hang | 44.7; 3.10 | 44.7; 1.05 |

The price of the shorter wait is the probes in the two rows of a narrow link. In the last row the hunts probed before too, only later. None of this has been run on real machines.

## Wrong at first

- **A hunt on a slow store took a round longer.** Its routers came back after the 0.6 s, just before the filters did, so it began a probe that it then had to wait for. With reads 0.5 s slower, the slowest hunt went from 0.64 to 1.08 s.
  Keepers now also get twice the time that the hunt's own lookups took, and it is 0.64 again.
- **Probing after 0.5 s** made 60 hunts with no router send 265 requests to that store, since each probe was hedged three times. They send none at 0.6 s.

## Over 64 nodes

On [240 machines of one core](one-core-machines.md), with no fault, every hunt waited about 2.5 s. Only the first 64 nodes keep their own filters, and the other 176 left theirs to the four keepers, whose cores were full.
It is the [collapse of the four keepers](fresh-segments.md#the-writer-keeps-the-filter) again, which no run of 36 machines could show.

| Option | Verdict |
|---|---|
| Every writer keeps its own | Not built. A hunt would call two or three hundred nodes, most of them on new connections |
| The writer sends its filter to a keeper | Not built. It saves the read, but needs a new message, and leaves the four with all merged segments |
| **All 64 share what none of them wrote** | Built. Hunts call those 64 anyway, and each has a sixteenth of a keeper's former work |

In a simulated cluster of 128, the busiest keeper reads 7 of 256 new segments, against 36. Hunts still wait for the read of the newest segments' keys, which they do not in a smaller cluster.
It begins with format 7, since nodes that disagree about keepers probe everything. Clusters of up to 64 nodes are unchanged.
