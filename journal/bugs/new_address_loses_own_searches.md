# A person whose address changes loses their saved and detached searches

**Found by** a tester (a model).

**How it showed.** A person's address changes at the provider, with the same issuer and subject. At her next sign-on her detached search is not found, and her saved search is "someone else's", although a person is known by issuer and subject (internals/access.md, "Sign-on"; P147, P148). Control: a second session under the old address has both.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/access/caller.rs:99 and person.rs:54 put the shown name into the identity.

**Fix.** A stored owner is a name that ends in a hash of issuer and subject. `Caller::is` compares only that hash for a person, so what is already stored needs no change.

**Test.** `searches_follow_their_person_and_not_their_address` in `node/src/saved_searches.rs`.
