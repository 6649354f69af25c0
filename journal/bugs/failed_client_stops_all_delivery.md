# One failure to load certificates stopped all delivery

**Found by** the tester of clients (a model).

**Showed.** A node that was out of file descriptors at its first delivery never delivered again, even over plain HTTP.

**Cause.** The failure to build the HTTP client was kept for good. The store's client likewise kept an empty set of roots, by reading.

**Fix.** Only a success is kept, and it is built anew after a failure to connect, since it may have had only some of the roots. Plain HTTP loads none.
The store keeps no empty set, and loads again after a certificate was refused.

**Test.** `plain_http_needs_no_certificates` and `certificates_are_loaded_again_if_there_were_none_or_one_was_lacking`.
