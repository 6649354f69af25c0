# A person's address is not known if the provider gives it only at its user information endpoint

**Found by** a tester (a model).

**How it showed.** A provider puts the groups into the ID token and, as OpenID Connect Core 5.4 says for the code flow, gives the verified address at its user information endpoint. Spoor then never asks for it: `session revoke ADDRESS` leaves the leaver signed on, and the audit log has no address as `user` (sign-on.md, "Sessions"; internals/access.md, "Sign-on"). Control: with the groups there too, both work.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/access/provider.rs:156 asks for user information only if the groups are missing.

**Fix.** The user information is also asked for when the token has no verified address. If only the address is wanted from it, a failure there is logged and does not refuse the sign-on. Entra's is on another host, which nodes have not needed to reach.

**Test.** `an_address_is_asked_for_though_the_token_has_the_groups` in `node/src/access/provider.rs`.

**Cost.** One more request in each sign-on without an address, which waits up to 10 s if that host is silent.
