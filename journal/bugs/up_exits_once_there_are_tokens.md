# `spoor up DIR` exited once the index had tokens

**Found by** the tester of the page (a model), as row 17.

**How it showed.** Repeated without `SPOOR_TOKEN`, it served for a moment.

**Cause.** It listed the sources to see whether `DIR` is one, and the refusal ended it.

**Fix.** It goes on serving, and says that adding a source needs the token.

**Test.** `up_goes_on_serving_an_index_that_has_tokens`.

**Cost.** None.
