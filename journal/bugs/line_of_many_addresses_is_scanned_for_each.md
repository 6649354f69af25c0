# A line with many listed addresses takes quadratic time to match

**Found by** a developer (a model), in a profile.

**How it showed.** Once its alerts fitted in memory, a line of 2 MB with 16,000 addresses of a watched list still took about a minute on a busy machine. Sweeps use the same code.

**Cause.** `Record::text` scanned a record that was not parsed each time, to learn that it needs no parse. The finder asks for it at each address.

**Fix.** The parser remembers the answer for the record.

**Test.** `a_long_line_is_not_gone_through_again_for_each_listed_address_in_it`.
