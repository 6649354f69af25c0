# An ID token gives a session although its issuer lacks the scheme, or it has no `iat`

**Found by** a tester (a model).

**How it showed.** An ID token whose `iss` is not the configured issuer, but that without its scheme, gives a session with every provider, and so does one without `iat`. OpenID Connect Core demands the exact issuer (3.1.3.7) and `iat` (2), and a wrong issuer must give no session (P135); only Google needs the exception. Control: a sound token gives a session, and one with a further slash in its issuer gives none.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/access/id_token.rs:18-26.

**Fix.** Only Google's issuer may lack its scheme, and `iat` is required.

**Test.** "an ID token with a wrong issuer, audience, signature, expiry or nonce is refused" in `node/page/test/sign-on.test.js`. It had demanded that any provider may leave out the scheme.
