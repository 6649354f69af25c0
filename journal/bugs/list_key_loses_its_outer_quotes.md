# A key lost its outer quotes

**Found by** a tester (a model).

**Showed.** A list made from `search --output csv` missed command lines that start or end with a quote.

**Cause.** Quotes were trimmed from a cell that had been unquoted already.

**Fix.** A quoted cell is taken letter for letter. The export quotes what a reader could take for something else, and its guard against formulas is undone on reading. [The design](../lists-read-as-what-they-are.md) has the rule.

**Test.** `a_key_is_its_whole_cell_whatever_stands_around_it` in `lists/tests/stored_lists/keys.rs`, and `what_is_written_as_csv_comes_back_as_the_keys_of_a_list` in `cli/src/output/printer.rs`.
