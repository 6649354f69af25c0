# Rights that fit no source gave an all-clear

**Cause.** A pattern may fit no source yet, so it is not checked as a name is. A search of no sources was then complete and empty.

**Fix.** The searcher refuses a limited caller whose rights leave nothing to search, as of the confirmed snapshot. That includes a token that has only `_audit` and does not name it.
The message lists the caller's own rights, and is the same whether or not other sources exist. Making a token or group warns of each pattern that fits nothing.

**Not refused.** An unlimited caller of a cluster with no source gets a warning, since that answer is true. A token with one good pattern and one bad is answered for the sources that it has.
A pattern in a request's `sources` that fits nothing was refused already.

**Test.** `rights_that_fit_no_source_give_no_all_clear` in `cli/tests/operation/access.rs`.
