# Joined records were merged

**Showed.** Documents joined by zeros or a written `\n` were one record, and one zero stopped line ends from counting.

**Cause.** JSON knew only white space and commas, and a file had one kind of line end.

**Fix.** Those joints are passed over, and either end counts before a new syslog message.

**Test.** `records_are_parted_whatever_joins_them` in `records/tests/reading/own_records.rs`.
