# Save doubled or silenced rules

**Showed.** A new title for a rule with no ID, or saving again after a reload, made a second rule. Saving a correlation stopped its input's
alerts with no word.

**Cause.** Such an ID is made from the title. A draft got a new ID at each load. Nothing reported what a correlation silences.

**Fix.** The page first asks `POST /rule-plans` for the text's IDs and the rules that it silences. It adds the old `id` to a rule that
states none, and asks before it makes a second rule or silences one. The address holds the draft's ID, and then the saved rule's. Removing
the old rule and adding a new one was rejected, since alert IDs and counts depend on the rule's ID.

**Test.** The last four tests of `saving.test.js`.
