# Values with line ends were mangled

**Showed.** A pivot on a value with a newline ran as a sweep. Searching again turned its CRLF into LF and found nothing. In a line with
U+2028, a 19-digit integer was rounded.

**Cause.** Pivots did not mark their text as a query. A `textarea` cannot hold a carriage return. The pattern that chooses exact numbers
used `.`, which stops at U+2028.

**Fix.** Every query that the page writes is marked, and lines within quotes do not make a list. The box shows a carriage return as `␍` and
turns it back. The pattern has the `s` flag.

**Test.** `pivots.test.js`, "a pivot on a value of several lines finds its line, and does so again" and "a long integer is not rounded in a
line with a line separator".
