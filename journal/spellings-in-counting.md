# Spellings in counting

Six failed logins as `admin`, `Admin`, `ADMIN` and so on did not meet a threshold of five by user, though `user=admin` finds all six.
Windows takes them for one account, so a guesser had only to vary the case. The same went for `10.0.0.1` and `::ffff:10.0.0.1`.

Three things had to stay true. Today's alerts keep their IDs, because two spellings can be two things, as two tokens are. One burst pages once.
And an upgrade loses no count and pages nothing again.

## Options

None but the last was built, so they have no numbers.

| Option | Why not |
|---|---|
| Fold the key | Five of `aB` and five of `Ab` gave two alerts, and would give one. The stored groups would have to move between pages and shards |
| One folded group whose matches carry their spelling | It saves the second copy, but every part of judging, packing and scanning would have to know of spellings, and the stored groups would still have to move |
| Look for a group's other spellings when it is judged | Pages are ordered by the hash of the exact key, so a spelling that has spilled cannot be found |
| A second rule that counts folded keys | It could lie in another shard, and the two could not mute each other |
| A joint group beside each spelling's own | Chosen |

## The joint group

It is an ordinary group whose key ends in `any spelling`, as a second reading's ends in its name. Nothing that judges a group has changed, and each
spelling's group goes on exactly as before, so its alerts have the same IDs and its readers get the same findings.

The cost is a second copy of each match. A rule pays it only once it has met a value that is not in its plain spelling. It then copies what it has,
pages included, with the alerts that mute it. That is also all that the upgrade needs.

Muting goes both ways, by different means:

- A spelling's alert is written into the joint group as a muted span. That needs no read. The joint group's findings wait for the end of the round, so
  that a spelling which meets the threshold in the same round goes first.
- The other way round cannot be a write, since the joint group does not know its spellings. So the joint groups' alerts are kept in a list that never
  leaves memory, and a spelling's finding that overlaps one is recorded silently. Only bursts that really were mixed get onto that list.

Both need the spellings of a name in one shard, so from format 6 on groups are divided by the hash of their plain spelling.

## Windows that wait

At first these got no joint group, so `ann`, `Ann`, `ann` evaded `count = 3`, a range or an average. The obstacle was the order. A joint window opens at
the first line of any spelling, so it falls due first, and would have paged in the place of today's alert.

| Option | Why not |
|---|---|
| Let whichever is due first page | `ANN`, and 40 s later three of `Ann`, would lose the alert that 0.4.0 raises, and its ID |
| Hold a joint finding while a spelling's window is open | A joint group does not know its spellings, and a stored match has no room to say |
| Let the joint window fall due as if its last match had opened it | Chosen. Every spelling's window that opens in it is due by then |

A spelling's window also waits two minutes for its own last match, which may lie past the joint window's end. So the joint window waits for the
matches of the next span too. An alert that only the joint group gives is thus up to one span later than if all had been spelt alike.

Among the other spellings any match may open a window. So the copies of judged matches are all marked as having opened one, or an upgrade would judge
old windows again wherever they were now cut differently.

## Groups that format 5 had halved

Their spellings lie in different shards, each with its own cursor, stopwatch and list of pages.

| Option | Why not |
|---|---|
| Leave each spelling where it is, and count the joint group in one shard | The two kinds could not mute each other |
| Hand the groups over | Both halves keep all the pages of their parent, and each knows only of its own pieces whether they still stand |
| Let each shard rebuild by itself | A group that moves to a shard with a later cursor is never judged on the batches between, and one that moves to an earlier one is judged twice |
| Bring all to one cursor, and have one commit send them all back | Chosen. The meeting point is the furthest stored cursor, so nothing new is stored |

The price is one rebuild of that rule, during which its alerts are late. No shard waits for one that fails or rebuilds, and none regroups while one has a debt.

An undivided rule had a gap of its own: it looked for other spellings only in memory, so `Ann` in a page was not added to a new `ann`. The upgrade now
reads each rule's pages once.

## Lines with several readings

A threshold counts such a line in every group that a reading gives, so it always joined them all. A rule that counts each reading apart (`= 3`, `< 5`, an average)
had joint groups only for the default one. So `ann`, `ann`, `ANN` inside a shipper's `message` evaded it.

Now each reading has its own, whose key ends in `line, any spelling`. They are cloned, recalled and merged into one alert by the code that does so for the spellings' own.
Mutes stay shared by all readings. The joint groups' bursts are kept by hash, so they could not be cloned for a reading that comes later, and
a burst that one reading finds by a spelling and another jointly would page twice.

## What is left

- A burst that is muted by its alert under another reading reaches a correlation only under that reading.
- In a window that waits, a line that lands after the joint verdict cannot give its spelling an alert of its own, since that burst has paged.
