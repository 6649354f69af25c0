# A rate limit blocked the message without text

**Found by** a tester (a model).

**Showed.** A receiver took one request a second, and its firewall rejected a logged exploit. The alert never arrived.

**Cause.** The message without text was sent only right behind the rejected one, so it always met the limit.

**Fix.** The queue remembers that this message was told to wait, and starts with it after the pause.

**Test.** `the_message_without_text_passes_a_rate_limit` in `alerts/tests/alerts/overload.rs`.
