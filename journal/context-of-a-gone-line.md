# The context of a gone line

**Problem.** Once an overwritten file's lines stay, a name, a number and a time no longer name one line. `spoor context` asked the present file first, and
showed its lines if one fitted. The command could not send the line's text, and even equal text occurs in two versions.

| Option | Verdict |
|---|---|
| A version's ID on every line | Changes with each growth and each indexing again, so a line shown a second ago could not be found |
| Show every version that fits | Two files' lines under one name, in raw output with nothing between them |
| Ask every version, and refuse a request that fits two | Chosen. `raw` and `gone` choose |

With the text given, `gone` only breaks a tie, since a line may have gone since it was shown.

That left three wrong answers, each from choosing where the request did not: a rotated text was not among the versions asked, two identical gone lines gave one of them, and the page said
`gone: false` for an alert, which has no such mark. Now the texts that were rotated from the name are asked too, and the refusal lists each by its stream's ID, which survives growth, rotation and indexing again.
That ID is not on every line, since only the ledger has it, and a hunt would pay a lookup for each file. An alert needs none: its own ID is a hash with its key's generation in it, so each version can be tried against it.

**Versions that cannot be asked.** One that was dismissed or unreadable counted as not fitting, so its twin was shown. It now fits if its times do, and ranks like the others.
A dismissal leaves the text's names and times in a table of their own. Keeping its entry would have had new texts compared with it, and one range of times for the source would have refused
the context of every other file. Dismissals by 0.3.0 and earlier left no such row.

`gone: false` still means the line of the file that has the name now. A client that sends it for a line which has since been overwritten by a twin sends the twin's request, byte for byte.
