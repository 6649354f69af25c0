# Rules missed Security Lake's joined numbers, deep lists and null responses

**Found by** the compiler of the list of known bugs (a model).

**How it showed.** `port|gt: 100` missed `"1,2,443"`. No list past a path's fifth name was found. In version 1, `responseElements: null` never held.

**Cause.** The comparison saw the joined text. Each name doubles the spellings of a key, so five were tried. The response was all of `unmapped`, which is always there.

**Fix.** A comparison is also a regular expression over the items. A new kind of test would be shorter, but nodes of 0.4.0 could not run a backtest with it.
The fifth edition gives a key with a deeper list a second name, in one of two spellings, which keeps the last name that the index and scans go by. Trying all 4,096 spellings of twelve names
would not scale. A null request or response is one of which `unmapped` has no key, and from which nothing was moved.

**Test.** In `rules/tests/rules/ocsf.rs`: `a_comparison_meets_each_item_of_a_joined_list_as_in_the_original`, `lists_are_followed_to_any_depth` and `a_selection_and_an_exclusion_hold_for_the_same_events_in_each_form`.

**Cost.** Such keys show twice among the fields. The index cannot narrow a backtest by such a comparison. An item with an exponent is not compared.
