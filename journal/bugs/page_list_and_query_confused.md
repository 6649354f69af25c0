# A list still ran as a query, and a query as a list

**Showed.** A pasted `ip=1.2.3.4` above `domain=evil.example` gave "Complete, 0 lines". The other way round, `src=10.0.0.1` above two
lines of `dst!=...` was swept, and so was an `in (...)` with an address on each line.

**Cause.** List or query is a guess from the text. Three lines of addresses made a list unless a line began or ended with an operator.

**Fix.** No guess is right for every text, so lines of indicators that find nothing as a query are swept as well, and both answers are shown.
Names that are all kinds of indicator make a list at once. `!=`, `not` and the values of one `in (...)` count for a query.

**Test.** `lists.test.js`.
