# Counting in shards

**Problem.** One thread of one node counted every rule, and a round cost as much as the whole state: it passed over every group, stored them all,
and read back any page that had a group with a new match. A rule with millions of groups made every other rule minutes late.

**The floor.** A match must be decoded, found in a table, and encoded about three times (changes, the whole, a page). That is a few misses
of the cache and some hundred bytes of zstd, or about 1 µs. We are at 4 to 5 µs, spread over allocation and encoding with no part above 6%.

## Dividing

Only the chosen options were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Which rules get a shard | Only busy ones, before their matches are read | Each: 3,000 rules would write 6,000 objects a second. A fixed hash of rules, which leaves a quiet rule beside a busy one |
| How many for a rule | Halved while it falls further behind | A fixed number, since each shard decodes all the rule's matches. Sections by hash would cure that, but one match feeds rules with different groups |
| Pages at a division | Both halves name them, and pass over each other's pieces | Copying, which takes as long as the history is, just when the rule is behind |
| A new rule that reads two in different shards | It counts its own copies of them, rebuilt from the stored matches in a shard of its own | Joining shards, whose cursors and stopwatches differ. Copies that begin empty, which were built first and missed a burst across the save |
| Storing | The new matches of each changed group. A fingerprint shows that the stored ones are unchanged | A flag in each place that changes a match. Only checkpoints, after which waiting windows would wait again at every move |
| A round that raises nothing | A divided shard stores its windows every 10 s | Every round: 32 writes a second for a rule of 16 shards |

## Not reading pages

Each page keeps five bytes a piece in memory: half a hash, and its part of the threshold in 255ths. A group whose parts cannot make a whole
reads nothing. Asking every page of the span would still grow with the state, so a count-min sketch answers for them all. It is made anew once
asking pages has cost as much as that would.

Dropping the cached tables of contents had a cost that no test showed: a piece of unknown size counted as taking no room, so a large group
came back whole. Verdicts were still right. A new test that would not fail gave it away.

## Results

Release builds on a shared machine of 32 cores, at loads of 20 to 70. One node of 2 cores got 2.5 million matches of nearly as many groups in 25 s,
and then two lines for another rule. The runs alternated.

| | 0.3.0 | Now |
|---|---|---|
| The other rule's alert, s | 54, 52, 46 | 1.6, 1.5, 1.4 |
| The node's CPU seconds, indexing included | 68, 68, 61 | 15, 16, 17, with a tenth of the matches yet to count |
| Written, MB | 547 | 155 |
| Peak memory, MB | 870 | 1,060 |

With 5 million matches in 100 s the other alert took 1.5 s.

The example `counting` of the alerts crate measures counting alone, on lines of 40 bytes, with 512 MiB. Each is one run, and checks no alert.

| Rule | Matches a CPU second, once memory is full | Later |
|---|---|---|
| `>= 1000`, every group new, all in one window | 204,000 at 22 million groups | 215,000 at 54 million. Then it all but stops |
| `>= 5` in 10 minutes, of 100 million groups | 158,000 at 6 million matches | 103,000 at 30 million |
| `>= 1000` in 10 minutes, of 100,000 groups | 165,000 at 9 million | 140,000 at 30 million |
| `= 9` in a minute, of 20 million groups | 135,000 at 6 million | 14,000 at 30 million, as windows close |
| The first, in 16 shards | 60,000 | |

## What is not level

- Past the cache of keys, about 50 million groups a span for each 512 MiB, pages were read again and again. Two causes were guessed and mended:
  a full sketch was never made anew, and a busy group under an alert looked unused and was spilled. Neither moved the limit.
  [Finding spilled groups](finding-spilled-groups.md) replaced the keys and the sketch, and has the figures for windows that wait.
- **Each shard decodes all its rule's matches**, so 16 cost three times the CPU of one, and more with long lines. Shards are never joined.
- A shard's list of pages is one register, which grows with its history unless alerts have a retention.
