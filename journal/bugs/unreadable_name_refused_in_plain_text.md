# A name that is not UTF-8 was refused in plain text

**Showed.** `GET /rules/%FF` and the like gave 400 with no JSON.

**Cause.** The framework refuses a path's parameters by itself.

**Fix.** They are read once before every handler, and refused as any other mistake is.

**Test.** `a_name_that_is_not_text_is_refused_in_json` in `crates/cli/tests/operation/access.rs`.
