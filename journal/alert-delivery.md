# Delivering alerts when one rule matches a million lines

## The problem

The first design was one durable cursor per destination over the batches in commit order. That delivers at
least once, but everything waits behind a storm. With a receiver that takes 100 ms, a million alerts need 254 s
(measured below), and a rare rule recorded just after them would wait about as long, against a target of 30 s.
A message that the receiver always rejects would stop the destination for good. We did not build it.

## Options

| | Rare rule behind a storm | State in the catalog |
|---|---|---|
| One cursor per destination | waits for the storm | one number |
| A cursor per destination and rule | does not wait | 3,754 numbers for each destination, all moving with each batch |
| A queue entry per alert | does not wait | a million entries |
| **One cursor, and a lane only for each rule that is behind** | does not wait | one number, and a few dozen bytes a lane |

A lane holds a place and a count, and no list of what is waiting, so a destination that is dead for a week
takes no more memory than one dead for a minute. Its turn finds its alerts again from the batch summaries in
the catalog. The price is that after a long outage each lane walks those summaries separately.

This works because a batch is cut into sections of one rule, listed in its summary. Delivery never reads the
noisy rule's bytes to reach the rare one, and any node can compute a backlog without reading an alert.
Historical alerts are lanes too, whose count is withheld until a replay.

## Accounting for every ID

A webhook lists them all, 400 a message, which is what fits with some evidence in the 20 kB that Standard
Webhooks advises. Slack takes one message a second, so listing a million IDs there would take hours whatever
the layout. Those messages name a range instead, with the command that lists it. The test lists each message's
range, and checks that together they give each recorded ID once.

## Measured

Simulated time, the real catalog on a store with S3-like latency and 1% errors, a receiver that answers in
100 ms. One rule matches 1,000,000 lines in 20 files, and then a rare rule matches once.

    SPOOR_STORM=1000000 cargo test -p spoor-alerts a_storm -- --nocapture

| Destination | Messages | Rare rule sent, after its commit | Last message sent |
|---|---|---|---|
| Webhook, one message at a time | 2,501 | 0.03 s | 254 s |
| **Webhook, up to ten at a time** | 2,501 | 0.02 s | 28 s |
| Slack | 4 or 5 | 0.88 to 0.96 s | 1.0 to 3.9 s |
| PagerDuty | 4 or 5, as 2 incidents under the hourly key | 0.33 to 0.47 s | 0.5 to 3.8 s |

At first a rule sent one webhook at a time, to spare a receiver that is already being flooded. But the storm's own alerts
are owed within 30 s too. The cursor did not have to change: answers are taken in order, so it still says how many of a
turn's messages were accepted without a gap. Those after a refused one are sent again, under the same IDs, and singly.

## Backing off

Backing off per destination lets one rejected message delay every rule. Backing off per lane lets a thousand
lanes hammer a dead receiver. So lanes that have failed share one wait, and a lane that has not ignores it.

## Counting

Delivery may repeat, so its cursor is saved lazily, beside sending, and an election holds nothing up. Counting
may not, so its cursor, windows and alerts are one conditional commit, and a node that loses the race throws
its work away. The test runs two sets of duties on every node, kills nodes, and expects an alert for three
failures and none for two: a lost or doubled count shows either way.

## The rule book

All rules are one compressed blob behind one register, so a save of any size is one round of uploads and one commit, and
an indexer learns that nothing changed from its snapshot alone. Saving the 3,754 public Sigma rules took 0.33 s,
and another node listed them 0.21 s later (test build, S3-like latency, a busy machine). The old text of a rule
is not kept; an alert records the version number.

The blob was also the one object whose loss stopped all indexing for good: even `rule add` had to read it first.

| When it cannot be read | |
|---|---|
| Index without rules, and say so | Those files' matches would never be raised |
| Index, and run the rules over those files later | A second kind of pending file, for a very rare event |
| Keep the rules in the catalog's checkpoints | Every checkpoint would carry megabytes that seldom change |
| **Two copies, rewritten from the other or from any node's memory; else wait, say why, and take new rules only when told to** | Lag grows until a person acts |

Version numbers start again after such a replacement. Nodes had reused a compiled rule whose ID and version were unchanged,
which would then have run the old text, so they now compare the text.

## A batch that will never be readable

(Since then, [no loss is final](unreadable-alerts.md).) Delivery retried any failed read for ever. That is right for an outage, but one damaged object then stopped its rule's
lane, all counting, every listing past it, and the reindexing of its files. Skipping it and counting the loss in the
status would have told only those who look there. The catalog's summary still has each section's rule, level, source
and size, so the section is read as that many alerts titled "Evidence lost", which page as the real ones would have,
and no cursor or total needs a special case. Counting has nothing to stand in with, so it goes on and says so.

## Expiry

The default stays for ever, since an upgrade must delete nothing. With a retention, the question was what to delete.

| Option | Why not |
|---|---|
| All batches up to a position | One withheld alert of a backfill would keep every later one |
| Any batch that nothing waits for, with its row | Every reader counts on positions without gaps |
| **Empty the row, and let the sweep take the object** | A few dozen bytes a batch stay |

A new destination counts the withheld alerts that exist, and would wait for ever for any that expired meanwhile, so both commits
change one register. A directory's batches keep their objects, because they are what stops a growing log from alerting again.
The ledger's short cut for readers that keep up assumed that a recent row is a new batch; rewriting old rows broke that, and it has a test.

## PagerDuty's key, and refusals

The key was the rule and the clock hour, to make a storm one incident. But PagerDuty
[appends an event with an open incident's key to that incident's log](https://support.pagerduty.com/docs/event-management), and opens no new one. So a
second intrusion under the same rule, while the first was acknowledged, was delivered and seen by nobody. The key is now the first alert's ID and the
number of alerts, so it is the same exactly when the message is. A key for each alert would have made a storm 100,000 incidents at 120 a minute;
the pause between a rule's messages bounds this one at about 60 an hour. A message that grows after a crash pages twice, which is the safe side.

A refusal's body was dropped, because a receiver may echo the secret URL. Now only Slack's bare codes and the `message`, `error` and `errors` of JSON are
kept, less every word of the URL, the headers and the routing key. All of this ran against mocks, and none against the services.
