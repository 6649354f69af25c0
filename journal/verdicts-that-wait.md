# Verdicts that wait for files

A verdict such as `count < 3` must wait exactly while a file that could hold lines of its window is unread and may yet be read. It must come after that, whatever has become of its rule.
The options were weighed by reasoning, and only the chosen ones were built. No cost here was measured.

## Which times denied files leave open

| Option | |
|---|---|
| The source's gap | One broken file silences the rule |
| A count and a latest time in the snapshot | Built and undone: [the time could not go back](bugs/passing_denial_withholds_verdicts_for_good.md) |
| A ledger table in order of time | One read, but older failures need a migration, and it cannot work under format 4 |
| **Read the failed files whenever the snapshot says that the denied ones have changed** | Exact. A read that takes over a second goes on apart, and the source's gap stands in meanwhile |

A denial does not end with its entry. A folder that opens has yet to give its files, and a shard in a backlog has yet to read their matches.
So the snapshot keeps up to eight commits that ended denials, with their times, and each counts until the lag shows that all is indexed which had landed by then.

Only windows that could alert are withheld, so `not_judged` counts no window that is already too full.

## A verdict that is held when its rule changes

The file that it waits for will be indexed under the later rules, so its lines must be searched for.

| Option | |
|---|---|
| The shard does not pass the save | One stuck file stops thresholds too, and the edit that would free the rule |
| A frozen shard for the old rule | A rule that lives on is in another shard, so no one commit can keep both from alerting |
| Judge one set of windows under two rules | A new span or filter rewrites them |
| **A *debt*: a copy of the family's windows and of the rules, in the same shard** | It takes no memory until its wait is over, and is then judged apart from the rounds |

A round records a debt's verdicts, less those that the log shows to have been found since, and mutes the living rule with them. A debt follows its rule when shards are divided.
The living rule judges the window too, so an edit can add an alert that the old text would not have raised, as it did before.

## Costs

- A denied folder withholds all such verdicts of its source until it is opened, excluded or dismissed. That holds for `lost+found` too, which makes every answer partial as well.
- Each node that counts a rule that waits reads a source's failed files whenever those change.
- A debt stores all the rules and its family's windows, again after each try, and needs a search. While it lasts its shard commits every 30 s, and its matches do not expire.
