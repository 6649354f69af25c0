# Decoding invented words

**Showed.** `CORP\nadmin` matched `admin`.

**Cause.** Its one backslash could be an escape.

**Fix.** A domain in capitals before a name, and a server before a share, are paths. `corp\nadmin` cannot be told from
text with a line end, and is still read both ways.

**Test.** `an_account_or_a_share_is_not_unescaped` in `records/tests/reading/own_fields.rs`.
