# A written `\t` after capitals hides the next word

**Found by** the tester of hunts (a model).

**How it showed.** `domain(evil.com)` misses `NOERROR\tevil.com`, with a backslash and a `t`.

**Cause.** It has the form of `CORP\tom.smith`, which is an account.

**Fix.** The fifth edition reads `\t`, `\n` and `\r` there both ways. A field's value stays as written. This undoes a part of [an earlier fix](decoding_invents_words.md).

**Test.** `an_escape_after_capitals_is_read_both_ways`. An older index lacks the word until its file's turn, and nothing was tried for that: `known_issue_a_word_that_an_old_reading_took_for_an_account_is_no_gap`.

**Cost.** `admin` meets `CORP\nadmin`. Lines with such accounts have one more reading, and the upgrade indexes their files again. Not measured.

**What it brought back.** The script `decoding_invents_words` fails again: `user:admin` alerts on `CORP\nadmin`, and `NOT admin` drops that line. The fix stays, since a false all-clear in a hunt is worse. An exclusion should hold only if both readings meet it; that was not tried.
