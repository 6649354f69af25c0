# A trial restore paged the real destinations

**Found by** the review of known issues (a model).

**How it showed.** It sent alerts of a rule that the original had removed, and took the original's queue messages.

**Cause.** A copy did not know that it was one.

**Fix.** The first node at a new URL looks at the former one. If its leader answers or its head moves, the copy becomes a trial, and holds delivery and queues until `spoor take-over`. A recovery whose old head still names a leader starts about 4 s later.

| Option | |
|---|---|
| Hold after every restore | A real recovery would not page until someone reads the status |
| Only `restore --trial` | Unsafe by default, and no help for other copies. It stays, for an original that is out of sight |
| Hold only while the head moves | A lone, idle leader writes nothing, and an outage of the original would send all that was held |
| **Decide at the first start, and keep it** | A move that starts new nodes before it stops the old needs `take-over` |

**Test.** `a_copy_that_starts_beside_its_original_pages_nobody_until_it_takes_over` in `crates/cli/tests/operation/backup.rs`.
