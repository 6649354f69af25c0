# Two links of URL Defense in one word were both decoded wrongly

**Found by** the tester of hunts (a model).

**How it showed.** A sweep for either of two links that a comma joined was empty and complete, if they had a `*`.

**Cause.** The word's last `__;` ended the first link, so its stars got the second's characters.

**Fix.** A link's word ends where another wrapper starts after a `__;`. Taking the first `__;` would have cut a link that is wrapped twice.

**Test.** `each_of_several_rewritten_links_in_one_word_is_decoded_by_its_own_end` in `rules/tests/rules/misses.rs`.

**Cost.** Files with such links are indexed again at the upgrade. Until its turn, a file is searched as before.
