# Queries that mean something else

## The problem

A week's trial as a team leaving Splunk gave wrong answers that were marked complete. `where a != b` counted 2,867 where the truth was 0.
`NOT [inputlookup allow.csv]` and `NOT ip in (@allow.csv)` excluded nothing, `NOT Image="*x.exe"` excluded nothing, and `where n => 3` was empty.
One cause: whatever the parser did not know was text. [Hints](hints.md) came only with an empty answer, and from a table of some 60 patterns.

## Options

| Option | Why not, or why |
|---|---|
| More patterns in the table | The next language has another function. A hint also leaves a script with exit 0 and a wrong count |
| Read a bare name as a field if the line has one | The index could no longer narrow `where f=x`, and whoever writes a log could add a field that hides its line |
| Sample the logs, and refuse if the name is a field there | Not exact past the 256 MiB that a hint may scan, and a rule has no logs to sample |
| Take `a = b` for fields and `a=b` for text | Splunk's users write `src!=dest` as often |
| Refuse by form, and give both spellings | Chosen. It has no list of words, and holds for searches and rules alike |

The forms are in `parse/ambiguity.rs`. The price is that `where user=ann` on lines now needs quotes; two of our own tests had it.
After an aggregate the columns and their kinds are known, so `where user=ann` stays, and times and numbers compare as such.

## A star in quotes

Quotes are literal, and security logs are full of real stars: `Action="s3:*"`, `Resource="*"`. Refusing every one would break the stated language.
A required term that is wrong empties the answer, which has a hint. An excluded or alternative term leaves an answer that looks right. So the parser marks such terms,
refuses a star at an end of their quotes, and gives their other hints whatever is found. Nobody sees a rule's empty answer, so a rule is refused in any position.
`text("...")` says the literal thing. `==` was the other candidate, but a term with no field has no operator.

## Saved rules

The parser notes an ambiguity and goes on as it always did, so there is one grammar with three verdicts: for a search, a new rule and a saved rule.
A saved rule runs as before, and the list of rules gives the refusal as a hint. The exception is a saved `f=field(g)` or `text("x")`, which was the word
`field` and the word `g`. It now means what it says. Keeping the old reading would need a mark on each stored rule, for a meaning that nobody can have wanted.

## What stays

`where lower(f) != "x"` names a field, as `cs(Referer)` does, and gets the hint that no line has it. `where a != b+1` compares with the text `b+1`.

## Arithmetic

`where a != b+1` compared with the text `b+1`. In `where`, names and numbers joined by a sign are now refused, as a bare name is. That takes
`text/html` and `web*2` with it, since they have the form of `a/b` and `a*2`. Refusing `b* c` was tried and undone: it is also a wildcard and a word.
`a-1=5` still tests a field named `a-1`.
