# An object with over 120 items of metadata stays pending for ever

**Found by** a tester (a model).

**How it showed.** An object has 125 short items of user metadata, which is within S3's 2 KB. The reply to each read of it is refused as "not HTTP: too many headers", so it is pending for ever: its line is in no answer, raises no alert and leaves no gap. While it waits, no period of its source's scheduled rules is judged either, so a line in a sound file raises nothing (P24, P111, P190). In the control the object has 90 items.

**Cause.** The client had room for 128 headers, and the one for proxies for 100.

**Fix.** A head with more is parsed again with room for as many as it has lines, so only its bytes are limited. The client for proxies takes 4,200, which 8 KiB of metadata cannot reach.

**Test.** `an_object_with_any_number_of_items_of_metadata_is_read`.
