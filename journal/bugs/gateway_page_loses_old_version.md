# A gateway's page passed for the store's refusal

**Found by** the tester of outside services (a model).

**Showed.** One 302, 400 or 403 in HTML made an old version a lasting gap.

**Cause.** Every 3xx and 4xx was a denial of the object.

**Fix.** A refusal without an error code is an outage. One of the keys, the role or the address is a kind of its own, which reads as an outage too. A refused HEAD has no body, so it costs one GET to learn which it is. Files behind a gateway that always refuses now wait, and show in the lag, where they used to fail.

**Test.** `only_the_stores_word_about_an_object_is_a_denial` in `store/tests/replies.rs`.
