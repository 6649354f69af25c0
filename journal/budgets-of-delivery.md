# Budgets of bytes for delivery

**The problem.** A turn held up to 12,000 alerts with 20 kB of each line, and a webhook has eight turns. Eight webhooks took a
node past 4 GB. Yet a message shows 400 IDs and 20 kB in all.

**Options.** Only the last was built. The others' numbers are worked out, not measured.

| Option | Why, or why not |
|---|---|
| Cut turns by bytes | The catalog knows only a section's compressed size. A retry needs the same messages, and a lane cannot point inside a section. |
| One budget, held until the receiver answers | One turn may take 240 MB, so one receiver that hangs would stop all the others. |
| Share unpacked sections between destinations | It saves time only while they are in step, and a cache needs a budget too. |
| Keep only what is shown, with a budget for each stage | A turn keeps 160 kB a message at most, and unpacked text is never held while a receiver is awaited. |

**Why three budgets.** A section's unpacked size is known only from its frame. If one budget served both stages, fetched frames
could fill it and none could be unpacked. A turn takes them in one order: turns, fetching, unpacking.

**Fairness.** A turn has one claim at a time in each queue, and fetches 4 MB ahead at most. An eighth of each budget is for claims of
up to 256 kB. Each destination has one turn in reserve, which is the only memory that grows with their number.

**What bounds the other readers.**

| Reader | Bound |
|---|---|
| Listing, following, triage by filter | The budget for queries while it unpacks, and then the caller's share of the memory for searches |
| Lookup and triage by ID | That budget, and 64 at once |
| The index of IDs | That budget |
| The recheck of unreadable alerts | Delivery's budget |
| Counting, `first_seen` | They fetch up to 16 compressed sections ahead, and unpack one at a time, outside these budgets |
| Floods of lists, counting's retries | 16 unpacked sections at once, outside these budgets |
