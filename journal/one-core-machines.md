# The brief's shape: hundreds of one-core machines

## The question for a cluster

On one machine 600 nodes gave every answer right, but they shared 32 cores with the store, which was late, and a scan had about 140 workers. That leaves three questions.

1. What is a hunt's p99 at Harborline's peak when each node has one core of its own, and slices go through relays between several groups?
2. What is it while a twentieth of the machines die without a word, and others pause or crawl? A killed process on loopback refuses connections at once, and a dead machine does not.
3. Do the promises hold there? The run on 897 machines gave no verdict.

A scan has four workers a core, and the leader takes none, so a thousand workers need a little over 250 machines. Those make five groups of at most 64. We use 262.
