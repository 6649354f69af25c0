# Recording every finding

A rebuild, and the copy of a busy rule, judged stored matches again to learn what a silenced rule had found. That used today's condition and readers.
The options were weighed by reasoning, and only the chosen one was built.

| Option | |
|---|---|
| Replay through every earlier edition of the rules | They would be kept for as long as matches are. The rounds would still be cut elsewhere, and find other bursts among late lines |
| Give the copy the original's windows | Its shards have other cursors, and may be past the save. No help to a rebuild |
| Record a finding for each span, and judge again the moments that temporal rules read | A raised threshold would still lose a sequence |
| **Record all that a rule passes on** | A replay judges nothing |

A silent finding is an entry without text, in a section that is no alert. Each finding, alerts included, names the rule that it mutes and those that were told,
as hashes of a life or of one copy. So a new reader gets nothing old, and a copy takes its original's findings up to the version of the rules that made it.
Each shard knows from which batch on it has recorded. Earlier ones are judged again as before.

It costs one entry for each silent finding, and for each match at which a threshold holds that a temporal rule reads. A round with any stores its windows.
