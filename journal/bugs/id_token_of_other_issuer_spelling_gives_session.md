# An ID token gives a session although its issuer lacks the scheme, or it has no `iat`

**Found by** a tester (a model).

**How it showed.** An ID token whose `iss` is not the configured issuer, but that without its scheme, gives a session with every provider, and so does one without `iat`. OpenID Connect Core demands the exact issuer (3.1.3.7) and `iat` (2), and a wrong issuer must give no session (P135); only Google needs the exception. Control: a sound token gives a session, and one with a further slash in its issuer gives none.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/access/id_token.rs:18-26.

**It stands.** No fix has been tried.

**Test.** `known_issue_id_token_of_other_issuer_spelling_gives_session`, which is expected to fail.
