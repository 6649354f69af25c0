# One broken server of two took the text from every later alert

**Showed.** A receiver answered 500 four times, and then to every other request. From then on every alert arrived without its line.

**Cause.** Once text had been left out, the next rejection was believed at once. So the whole message always met the broken
server, and the bare one the sound one.

**Fix.** The whole message is tried twice first, which costs half a second for each message that really is rejected.

**Test.** `one_broken_server_of_two_does_not_take_the_text_from_every_later_alert` in `alerts/tests/alerts/rejections.rs`.

**Limits.** The one message that was rejected five times in a row still arrives bare.
