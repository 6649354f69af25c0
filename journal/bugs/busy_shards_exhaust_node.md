# Many busy rules exhausted a node

**Found by** the tester of rules and alerts (a model).

**Showed.** 60 rules and one file of 200,000 lines took a node to 4.6 GB.

**Cause.** Each shard opened 16 sections ahead, grew by 128 MiB before it tidied, and was promised nearly the whole budget, since sizes were noted
only between rounds.

**Fix.** Sections are fetched ahead but opened one at a time. Allowances are booked at each pass, and a shard that is over its own gives memory back.
Past a small part of the 128 MiB, shards take turns to grow. Judging in smaller steps was rejected, since a sum would be tried before a refund later
in its file. Rounds are computed on as few threads as are busy, since the allocator keeps megabytes for each. The cost is that a busy rule may wait
for a turn; the quiet ones never do.

In a debug build on one core, 40 such rules now peak at 1.3 GB.

**Test.** `thirty_shards_take_turns_to_count_a_crowd`, `ten_shards_count_bursts_side_by_side_in_little_memory`.
