# Rules from git

With `rule add` alone, a rule whose file was deleted kept running, and CI had nothing to run. These choices were settled by argument.

## Whose a rule is

A sync removes rules, so taking two folders for one is a loss: the second sync removes the first team's rules.

| A folder is known by | Fault |
|---|---|
| Its last name | Every team has a `rules` |
| Its absolute path | Differs between runners, and between a runner and a laptop. That fails safely, with a refusal, but always |
| A marker file that the first sync writes | It must be committed, and a copied folder carries it along |
| **Its git remote and its path there**, else its absolute path | Two containers without git may share a path. The manual says to give `--origin` |

An ID that is taken is refused even if the texts are equal. Adopting it in silence would let this folder remove it later.

## Not a save and then a removal

The save that existed refuses rules one by one, and removes only afterwards. So it cannot give a correlation's input a new ID while
the correlation names it by `name`: in between, two rules have that name. A sync builds the end state and compiles only that.

Any refusal stops all of it. A file with a typing error has no ID to read, so its rule would look deleted.

The plan has an ID, a hash of its changes and their versions, and the commit is made only for that plan. The version of all the rules
would have been simpler, and would fail one team's job whenever another's ran at the same time.

An exception that an analyst made from an alert names its rule, so at first it stopped any sync that removed the rule, even once it had expired. It now goes with its rule.

## Samples

One set for each tested rule would build the matching tables thousands of times. All samples share one set, in which every input of a
correlation alerts.

A `no_match` sample that is not recognised as the rule's kind of log would pass whatever the rule says, so it fails. Telling the source
its kind instead would let a `match` sample pass that no real source would route to the rule.
