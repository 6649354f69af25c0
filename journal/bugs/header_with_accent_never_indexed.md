# An accent in a header kept a file pending

**Showed.** An object whose `Content-Disposition` was not ASCII was taken for an outage, for ever.

**Cause.** The library refuses a reply with such a header.

**Fix.** They are dropped before it sees them. Spoor reads none of them.

**Test.** `an_object_is_read_whatever_headers_it_was_stored_with` in `store/tests/replies.rs`.
