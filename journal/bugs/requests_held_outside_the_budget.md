# Requests and answers were held outside the node's budget

**Found by** a tester of access, a model.

**Showed.** Over 3 GB on a node of one core: from 12 calls for surrounding lines, 12 backtests, or a few unread answers
of `/sweep-lists`.

**Cause and fix.**

- Surrounding lines were all collected, to be sorted. Now 16 MiB are, in the budget. A larger answer is measured by a
  first search and fetched in pieces from the same snapshot.
- A backtest queued for a second turn with its drafts expanded. Now one turn chooses and plans.
- Saves loaded their rules side by side, on every CPU. Now one save at a time does, on one thread.
- A body left the budget once parsed. One that waits for a turn now stays in it, and so does a read's large JSON
  answer until it is sent. A refusal, which could quote 60 MB of its request, is cut at 16 KiB.

**Test.** `cli/tests/operation/memory.rs`.

**Cost.** Surrounding lines of over 16 MiB are read twice. A save of many files loads them on one core.
