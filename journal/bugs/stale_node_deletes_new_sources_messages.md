# A node that had not heard of a source deleted its messages

**Found by** the tester of the core (a model).

**Showed.** 18 of 20 messages were deleted with their files unread.

**Cause.** The queue's reader judged by its own snapshot that they were about no source. Only a posted notification confirmed the catalog.

**Fix.** Both confirm it, in one function. That costs a conditional read for a batch that names an object in no source.

**Test.** `a_message_about_no_known_source_is_kept_until_the_catalog_is_confirmed`.
