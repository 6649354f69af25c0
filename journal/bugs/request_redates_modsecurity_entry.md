# A request redates its ModSecurity entry

**Showed.** A JSON or pair body with an old `ts`, or a later `Date:` header, dated itself and the verdict after it.

**Cause.** Such a line is an event of its own in other logs, and nothing in the line says otherwise.

**Fix.** A file that starts with a part A takes times only from lines of that part's form. A body that copies the whole form still counts, as does any body in a file that starts in the middle of an entry (`known_issue_request_redates_a_modsecurity_entry`).

**Test.** `nothing_in_a_request_redates_a_modsecurity_entry`.
