# The context of a gone line

**Problem.** Once an overwritten file's lines stay, a name, a number and a time no longer name one line. `spoor context` asked the present file first, and
showed its lines if one fitted. The command could not send the line's text, and even equal text occurs in two versions.

| Option | Verdict |
|---|---|
| A version's ID on every line | Changes with each growth and each indexing again, so a line shown a second ago could not be found |
| Show every version that fits | Two files' lines under one name, in raw output with nothing between them |
| Ask every version, and refuse a request that fits two | Chosen. `raw` and `gone` choose |

With the text given, `gone` only breaks a tie, since a line may have gone since it was shown. Two gone lines that agree in all that an answer shows cannot
be named apart, so one is shown with a warning.
