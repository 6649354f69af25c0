# The outcomes of a rule save were held outside the budget

**Showed.** 900 kB of broken documents gave 150,000 outcomes, which stayed in memory for as long as nobody read the answer. Metrics showed nothing held.

**Fix.** Room for them is taken from the search memory before the save, by the number of documents, since afterwards it is too late to refuse. If long reasons or titles do not fit, each is cut to 200 bytes.

**Test.** `the_unread_outcomes_of_a_save_count_against_the_budget`.

**Cost.** A save is refused while its author's search memory is full. It needs under 1 kB for each rule.
