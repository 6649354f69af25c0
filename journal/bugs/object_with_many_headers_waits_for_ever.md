# An object with over 120 items of metadata stays pending for ever

**Found by** a tester (a model).

**How it showed.** An object has 125 short items of user metadata, which is within S3's 2 KB. The reply to each read of it is refused as "not HTTP: too many headers", so it is pending for ever: its line is in no answer, raises no alert and leaves no gap. While it waits, no period of its source's scheduled rules is judged either, so a line in a sound file raises nothing (P24, P111, P190). In the control the object has 90 items.

**Cause**, as far as it was traced by reading the code of 0.5.0: store/src/s3/head.rs:13 (HEADERS_MAX is 128; a longer reply counts as a passing fault of the store, so the file never fails and its source's lag never ends).

**It stands.** No fix has been tried.

**Test.** `known_issue_object_with_many_headers_waits_for_ever`, which is expected to fail.
