# Matching thousands of rules on every record

**Problem.** Indexing at 250 MB/s a core (4 ns a byte) keeps 60% of its speed only if rules add under 2.7 ns a byte.
And a backtest must agree with live detection, so the verdict has to come from the matcher that search uses.

**Design.** Routing picks the rules of the record's log source. Their literals, numbers and networks are looked for
once per field. Each find raises counters wired like the rule's ANDs and ORs, so the work follows what was found and not
the number of rules. The matcher confirms the few rules whose counter fills. Tables and matchers are built on first use:
3,752 rules load in 0.16 s, and the tables for a mixed Windows log take 0.13 s more.

## Measurements

Parse and match, MB/s, one thread of a busy AMD EPYC, `crates/rules/examples/detect.rs`. Each figure is the best seen.
Ours are the best of 25 passes in each of two runs; rsigma's of 4 passes in each of three, one on a quieter machine.

| Input | Grams (chosen) | `aho-corasick`, its choice | `aho-corasick`, DFA | rsigma 0.26 |
|---|---|---|---|---|
| 11,168 real Windows events | 673 | 245 | 241 | 171 |
| Their 6,504 Sysmon events | 664 | 278 | 260 | 144 |
| The same without `Message` | 607 | 262 | 225 | 131 |
| Their 21 process events, repeated | 291 | 162 | 175 | 62 |
| The regression events (each case an attack), repeated | 194 | 122 | 113 | 51 |
| Real Apache log | 250 | 148 | 182 | |
| Real auth.log | 217 | 123 | 134 | |
| First pass over the Windows events, building included | 168 ms | 317 ms | 684 ms | |
| Peak memory of the run | 105 MB | 116 MB | 311 MB | |

rsigma ran as a library on `serde_json` values, with one engine per log source chosen outside it. Its bloom and
cross-rule Aho-Corasick options were both slower than its default, so the default is shown.

The table predates the last two changes below, which took process events to 322 MB/s against rsigma's 65 in that run.

The whole pass on one thread (gunzip, parse, index, build the segment; no store), in MB/s:

| Input | No detector | No rules (log sources are still recognised) | All rules | Kept of each |
|---|---|---|---|---|
| Generated, eight kinds mixed | 268 | 242 | 187 | 70%, 77% |
| Real Windows events | 534 | 466 | 315 | 59%, 68% |
| Their Sysmon events | 492 | 428 | 312 | 63%, 73% |
| Generated Sysmon (short events, a fifth of them processes) | 347 | 304 | 189 | 54%, 62% |
| Real Apache log | 225 | 218 | 135 | 60%, 62% |
| Real auth.log | 244 | 205 | 129 | 53%, 63% |
| Generated firewall CSV (no route) | 189 | 184 | 184 | 97%, 100% |

So 60% holds against the product with no rules saved, and is missed on three inputs against a pass with no detector.
Recognising log sources is what lets `rule list` say at once whether a new rule is fed; it costs up to a sixth.

## What mattered

- **Hashed grams instead of an automaton.** An automaton's next step waits for its last load; hashed probes are
  independent, long literals need only every fourth position, and `endswith` needs one probe. The loser is in
  `experiments/rule-prefilter`.
- **Remembering routes.** The first router was the same engine over 88 route conditions. A memo keyed by the routing
  fields' values, with the edge probes, took Sysmon from 1.6 to 1.1 ns a byte.
- **Not watching common clues.** `GET` and `200` each raised dozens of counters on every web line. Beside a clue that is
  long and that few rules ask for, the others are now left to the matcher: 4.8 to 3.4 ns a byte on Apache.
- **Addresses as clues.** The public rules hid this. Of 3,000 generated native rules, 375 were a bare address with no
  literal, so each scanned every record: 6 MB/s. One address scan and a table lookup gave 282 MB/s.
- **One pass for small sets.** Literals of three to six bytes share a table when they are few: 3.3 to 2.7 ns a byte on Apache.
- **Non-ASCII as a clue.** The look-alike-letter rules had no ASCII to look for, so ran on every process event: 3.3 to
  2.7 ns a byte.

## A second round

As indexing got quicker, web logs kept only 52 to 56% of their speed. Parsing and matching with all rules, old and new, in
ns a byte, by [experiments/old-and-new](../experiments/old-and-new) on a busy Zen 5:

| Real Apache | Real auth.log | Real Windows | Generated Sysmon |
|---|---|---|---|
| 5.58, 4.01 | 6.30, 3.48 | 2.28, 1.85 | 4.93, 4.02 |

- **Short literals by vector.** A dozen literals of three to six bytes made the scan probe every position, four fifths of
  all probes on a web line. Table lookups by half-bytes now say where to probe. This was most of the gain on text logs.
- **One scan for a line.** A web rule's long literals are sought in the whole line along with the keywords, and not in `uri`
  and `user_agent` again: about 8%.
- **Every eighth position** for literals of eleven bytes, **a second gram** in each entry, and **smaller tables** for the
  ends of values: together 8% on Sysmon.
- **More clues watched.** A clue that five rules asked for was taken as common, and left to the matcher. What stayed watched
  could be commoner still, as `c:\windows`, and one such rule ran on every process event. The limit is now 256: 7% on Sysmon.

Generated Sysmon is now the worst case. A fifth of its records are process events, and its profile is flat.
MB/s per core of a whole node on an idle Zen 3, without rules and with all, in three runs:

| | Without | With | Kept |
|---|---|---|---|
| Web | 136, 129, 146 | 98, 97, 112 | 72%, 75%, 77% |
| Syslog | 89, 93, 100 | 81, 86, 94 | 91%, 92%, 94% |
| CloudTrail | 194, 180, 190 | 171, 170, 191 | 88%, 94%, 101% |
| Sysmon | 182, 164, 173 | 95, 110, 118 | 52%, 67%, 68% |

On the busy Zen 5, where the rest of indexing is quicker, Sysmon kept 47 to 58% and real Windows events 50% in one run. So
Windows logs miss 60% there.

## Wrong guesses

- Remembering what was found in recurring values (paths, user agents) should have saved most of the scanning. Against the
  old code it took Sysmon from 0.93 to 0.98 and generated web logs from 0.69 to 0.82: hashing, comparing and one more table
  in the cache cost what the scan did. The patch is in `experiments/rule-value-memo`.
- Teddy (vector search) for the short literals should have won. It saved a quarter on syslog, nothing clear on web
  logs, and lost a little on Sysmon, where fields are short. The patch is in the experiment. Our own version, above,
  needs no lowered copy and may read past a short field, and did win.
- An empty memo key looked free. `memcmp` took 9% of the web profile until the key got one byte, probably because of a
  masked load from a dangling pointer.
- Confirming literals was a tenth of the Sysmon profile, but comparing by whole words changed nothing measurable.

## Still slow

A rule with nothing to look for (`NOT a=1`), or only a comparison (`bytes>5`), runs on every record of its log source
that could satisfy it. Thousands of those would cost in proportion.
