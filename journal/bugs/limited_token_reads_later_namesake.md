# A token read a later source of the same name

**Found by** the tester of clients and answers (a model).

**Showed.** After `source remove` and `source add`, a token for the old source read the new one.

**Cause.** Rights go by name.

**Fix.** Adding a source first takes its name from all tokens, and revokes one that has no other. IDs in the token would not help those that exist, and taking the name at removal would hide the old source's alerts early. Cost: a source that is added again needs new tokens.

**Test.** `a_token_s_rights_do_not_pass_to_a_later_source_of_the_same_name` in `cli/tests/operation/access.rs`.
