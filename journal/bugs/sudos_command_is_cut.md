# sudo's COMMAND had only its first word

**Found by** a tester of the clients, a model.

**Showed.** `COMMAND|contains: /etc/shadow` never fired on `COMMAND=/bin/cat /etc/shadow`.

**Cause.** A pair's value ends at a space.

**Fix.** After ` ; `, `COMMAND` runs to the end of the text (`formats/sudo.rs`). The program alone is one of its readings, so `COMMAND=/bin/cat` still matches. A second value would have put the line in two groups.

**Cost.** An exclusion of the program alone no longer holds for a command with arguments, since a reading excuses nothing. A record that is not parsed is searched once more, for ` ; COMMAND=`; that was not measured.

**Tests.** `sudos_command_runs_to_the_end_of_its_line` and `sudos_command_has_its_arguments_and_still_answers_to_its_program`.
