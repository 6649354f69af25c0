# A guest's account became two domains

**Found by** a tester (a model).

**Showed.** `ann_corp.example#EXT#@tenant.example` matched every user of the tenant.

**Cause.** A chosen cell that held indicators gave only those.

**Fix.** A word is one value. In a sweep, what a chosen word holds is at most a doubt. [The design](../lists-read-as-what-they-are.md) has the rule.

**Test.** `a_table_has_one_header_and_every_other_record_is_a_row` in `lists/tests/stored_lists/formats.rs`, and `a_chosen_word_is_one_indicator_whatever_it_holds` in `query/tests/query/columns.rs`.
