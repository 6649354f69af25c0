# Counting rules took an array for one value

**Found by** a tester of clients, a model.

**Showed.** Three mails to ten recipients each never met `distinct(to) >= 20`, though the search gave 30. `sum` passed over arrays, and `[a,b]` and `[b,a]` were two values.

**Cause.** A measured field was read as a group's key is, with its elements joined.

**Fix.** Each element is a value. A line still has one tally for each rule, which spells them all. A sum, minimum or maximum is taken within the line first.

**Test.** `each_element_of_an_array_is_measured_as_in_a_search`, live and in a backtest.

**Cost.** In a distinct count or percentile each unequal element takes the 80 bytes of a match, so a line gives 100,000 at most.

**What the fix broke.** A tester of fixes, a model, found these.

- 100 MB of lines with 1,000 numbers each, under an average, held up all counting rules for minutes: every element was a match, and the windows were spilled over and over.
  An average now keeps a sum and a count for a line, and a percentile keeps equal elements once, with their count. Such a match takes about 64 bytes more, which the budget does not weigh.
  Test: `an_average_and_equal_elements_take_less_room_than_their_line`.
- A window that was open across the upgrade had `a, b` as one value, so the next `["a","b"]` made three and paged. A tally now also has the hash of the joined text,
  and an earlier version's match with that hash is parted into the elements. Test: `an_array_that_an_earlier_version_joined_is_parted_when_it_comes_again`.
- The sum of `[1e300,1e-300]` was shown as 1.0000000000000006e300, since `BigDecimal::to_f64` rounds more than once. The digits are now parsed. Test: `a_sum_is_shown_as_the_nearest_double`.

**Open.** Neither is a reason to undo the fix, without which such rules never fire.

- Unequal elements cost as much as that many lines would: an exact percentile or distinct count needs them all. `known_issue_unequal_elements_take_more_room_than_their_line`.
- Until the same array comes again, a joined one is a value beside its elements, for a span and a day after the upgrade. Only its hash was kept, which does not tell an array from a text,
  and dropping all such matches would lose alerts. `known_issue_an_array_that_an_earlier_version_joined_is_a_value_beside_its_elements`.
