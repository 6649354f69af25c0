# Hunts that waited for a larger one

## The problem

One hunt in a hundred of the default mix has 10,000 lines, and four have 1,000. So the p99 lies among the slowest hunts of 1,000 lines. Their median was 0.42 to 0.60 s, but single ones took 1.2 to 2.0 s.

The first suspects were scans and sweeps. Without them the median of those hunts fell from 0.55 to 0.42 s, and the slowest stayed at 1.5 to 1.9. The second guess was a stalled read that a new cap on hedges left alone.
But the same hunts were the slow ones in every run, and each was due within a second after a hunt of 10,000 lines.

A node has 128 slots a core for large hunts' requests, and a slice takes up to 128. A hunt of 10,000 lines sends each node four times what fits. Slots were shared fairly between principals, and in order of arrival
within one. All the lab's hunts have one principal, as all those of a program that looks up alerts' indicators do. So each round of the smaller hunt joined the end of the larger one's queue.

## Options

| Option | Verdict |
|---|---|
| **A free slot goes to the principal's query that holds the fewest** | Built. A query is known by the hash of its job, so nothing new is sent |
| The smallest hunt first | Not built. A slice would have to carry its hunt's size, and a stream of smaller hunts could starve the largest |
| Further slots for a query that holds few | Not built. It would save the wait for a running slice too, at the price of more connections |

On simulated time, a hunt of 400 segments takes 0.22 s alone. Beside one of 3,200 it took 0.44 s, and now takes 0.34. The larger one takes 1.24 s either way
(`a_large_hunt_does_not_wait_for_a_larger_one_of_the_same_caller`).
