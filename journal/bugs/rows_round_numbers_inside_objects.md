# Rows rounded or blanked values

**Found by** the tester of clients and answers (a model).

**Showed.** Large numbers inside an object were rounded, as was a sum of over 38 digits. A value 127 deep emptied its row (`deep_value_blanks_its_row`).

**Cause.** Objects went through 64-bit numbers, and were nested further than the next reader takes.

**Fix.** A number that would be respelt is a string at any depth. A value that is over 100 deep or repeats a key is given as its text. Cost: a counting rule that groups by an object with such a number spells that group anew.

**Test.** `no_value_is_changed_on_its_way_out` and `a_value_too_deep_for_readers_of_json_is_text` in `query/tests/query/aggregates.rs`.
