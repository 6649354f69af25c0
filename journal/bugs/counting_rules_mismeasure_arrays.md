# Counting rules took an array for one value

**Found by** a tester of clients, a model.

**Showed.** Three mails to ten recipients each never met `distinct(to) >= 20`, though the search gave 30. `sum` passed over arrays, and `[a,b]` and `[b,a]` were two values.

**Cause.** A measured field was read as a group's key is, with its elements joined.

**Fix.** Each element is a value. A line still has one tally for each rule, which spells them all. A sum, minimum or maximum is taken within the line first.

**Test.** `each_element_of_an_array_is_measured_as_in_a_search`, live and in a backtest.

**Cost.** In other measures each element takes the 80 bytes of a match, so a line gives 100,000 at most. Windows that are open across the upgrade keep their joined values.
