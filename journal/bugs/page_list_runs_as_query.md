# Pasted lists ran as one query

**Showed.** Lists of `ip:1.2.3.4`, `*1.2.3.4 C2` or `evil.example => 1.2.3.4` gave "Complete, 0 lines".

**Cause.** Any line that looked like a field test or a wildcard counted for a query, even if it held an indicator.

**Fix.** Doubt now favours the list: a label or star before an indicator, an arrow, one name repeated with `=`, and three lines of addresses
or hashes all make a list. It is still a guess (`ip=1.2.3.4` above `domain=evil.example` is a query), so an empty answer to several lines of
indicators says that it is no all-clear, and points to the sweep.

**Test.** `pivots.test.js`, "a pasted list is swept, however its entries are dressed" and "lines of indicators that ran as one query give no
all-clear".
