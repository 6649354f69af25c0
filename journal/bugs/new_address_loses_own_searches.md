# A person whose address changes loses their saved and detached searches

**Found by** a tester (a model).

**How it showed.** A person's address changes at the provider, with the same issuer and subject. At her next sign-on her detached search is not found, and her saved search is "someone else's", although a person is known by issuer and subject (internals/access.md, "Sign-on"; P147, P148). Control: a second session under the old address has both.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/access/caller.rs:99 and person.rs:54 put the shown name into the identity.

**It stands.** No fix has been tried.

**Test.** `known_issue_new_address_loses_own_searches`, which is expected to fail.
