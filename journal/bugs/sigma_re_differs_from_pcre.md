# Some patterns were read otherwise than by PCRE

**Showed.** `$` swallowed a last newline before another assertion, `\R` gave back half of a CRLF, and `\B` held inside a
character.

**Cause.** The translation looked only at the text right after `$`.

**Fix.** `\R` and caseless classes are translated exactly. `pcre_edges.rs` follows the parsed pattern, and refuses those
whose assertions could differ. Saved rules are still translated, since falling back to the raw pattern would change them at
an upgrade.

**Test.** Both tests of `rules/tests/rules/pcre.rs`. All public rules that loaded before still do.
