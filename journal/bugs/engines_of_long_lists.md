# Rules with long lists took ten times their size to match, once for each source

**Found by** a tester of access, a model.

**Showed.** 12 saved rules of 100,000 hashes took a node past 3 GB at the first line, and again after each restart.
One such rule and 30 small ones that each named a source took 2.4 GB.

**Cause.** One engine held all rules, with a copy of each expression, and was built anew for each named source and each field map.
Building it counted every gram of every literal. A rule's first candidate then built an automaton of its whole list.

**Fix.** An engine holds up to 16 MiB of rules and no expression. One is built at a time, and it serves every source and route
that names its fields alike; a rule's `sources` are checked for each candidate. Only the first 200,000 grams are counted.
Past 64 KiB of literals, an automaton seeks their first 8 bytes, and the matcher looks the rest up in the sorted list.

**Result.** On one core the 12 rules peak at 0.9 GB, and the named sources at 0.24 GB. As many `contains` lists as can be saved, 17, each with a hit, peak at 1.7 GB.

**Test.** `rules/tests/lists.rs`: 717 and 1,001 MiB before, against limits of 250 and 60.

**Cost.** A record is scanned once for each 16 MiB of rules, and also for the clues of rules that name other sources.
A scan for a long list whose entries start alike picks its lines less sharply. Neither was timed.

**Open.** A list is still held once for each name that its field has, in a field map or a kind of log: `known_issue_a_list_is_held_for_each_name_of_its_field`.
Sharing by equal names does not reach that. It needs tables that are apart from the field they read, in the matcher too, which was not tried.
