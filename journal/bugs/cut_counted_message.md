# A cut syslog message swallowed those after it

**Found by** a model, as a lead that was then reproduced.

**Showed.** In a file with octet counts, a message that broke off took as many later ones as its count covered.

**Cause.** The count was believed wherever it led.

**Fix.** A count that leads to no message's end yields to the first count inside it that does. A count that is right is still believed, so a client's text cannot split its message.

**Wrong guess.** Parting a stump such as `927 ` from the message before it made a place where blocks end that was not known as a message's end. A block then reopened with other records, as the second test showed at seed 2498.

**Regression.** A tester of the fixes, a model, found that if a sender counts characters, an `é` makes the count wrong, and a client's text then became a record of its own. Believing every count that covered more than ASCII then let a cut message swallow others again. Now a count of up to 64 KiB is also tried in characters and in units of UTF-16, and yields only if it is wrong in all three (`a_cut_message_swallows_no_others_beyond_ascii`, `messages_beyond_ascii_are_framed_alike_however_they_are_counted_and_cut`). The count that it yields to must be right in bytes, since counting characters from every number in a text would take quadratic time. Test: `a_count_of_characters_lets_no_client_split_its_message`.

**What the bytes cannot tell.** With no line ends, a stump shorter than a priority joins the message before it. Two cut messages in a row are one record. A cut count that leads by chance to a later count, or into its digits, is believed. See `known_issue_cut_message_joins_the_one_before`.

**Tests.** `a_counted_message_that_is_cut_swallows_no_other` and `counted_messages_are_framed_alike_however_they_and_their_blocks_are_cut` in `records/tests/reading/mixed_files.rs`.

**Open.** A count of over 64 KiB that covers more than ASCII is believed: `known_issue_long_cut_message_swallows_others_beyond_ascii`. Without that bound, a file of large wrong counts would be counted through once for each of them.
