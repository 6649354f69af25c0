# `rule add` silenced or doubled rules with no word

**Showed.** Adding a correlation stopped its input's alerts, and adding a rule with no ID under a new title made a second rule. Only the page said so.

**Cause.** The command never asked what a save does to other rules.

**Fix.** It asks `POST /rule-plans` first, and names each silenced rule, and each saved rule from which a new one differs in its title alone.
It then removes that saved rule, unless another depends on it. Saving under the old ID was rejected: the file would go on stating none, so
its next edit would double the rule, and no likeness would be left to tell by.

**It removed other rules.** The texts were compared without their `title:` lines and empty lines, so `{\ntitle: B, query: beta\n}` removed the rule for `alpha`.
The parsed documents are compared now. An earlier release's rule that reads a field map stays too, since its copy would not read it.
Test: `a_plan_takes_no_rule_for_doubled_that_finds_other_lines`.

**Limits.** The rule's ID changes, so its open windows start afresh. A new title together with any other edit is a new rule, which nothing can tell from one that is meant.

**Test.** `end_to_end/rule_plans.rs`.
