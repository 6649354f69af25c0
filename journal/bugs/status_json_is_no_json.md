# `--json` wrote escapes that JSON does not have

**Found by** the tester of clients (a model).

**How it showed.** One direction override in a file's name or a query made the output of `status`, `explain` or `backup` unreadable.

**Cause.** It went through the escaping for terminals, which writes `\u{202e}`.

**Fix.** These characters get JSON's own escapes, which are harmless to a terminal too.

**Test.** `json_stays_json_whatever_characters_it_holds`.

**Cost.** None.
