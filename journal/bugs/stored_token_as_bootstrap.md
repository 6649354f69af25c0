# An issued token in a node's environment became an administrator's

**How it showed.** A node was started in a shell with a reader's token exported. The reader was then an administrator there, and revoking it did
nothing.

**Cause.** Client and node share `SPOOR_TOKEN`, and the node took any value for the bootstrap secret.

**Fix.** A secret in the form that `token create` gives is never the bootstrap one. If the index has no token either, the node refuses to start and
says why. The names `bootstrap` and `local`, which the audit log uses, cannot be given to tokens.

**Test.** `crates/cli/tests/operation/revocation.rs`, `an_issued_token_in_a_node_s_environment_is_not_the_bootstrap_token`.

**Also.** Comparing with the stored hashes is not enough: once the name is given to a new token, the old hash is gone and the old secret would be the
bootstrap one again.
