# A failed file was listed as pending again

**Found by** the promise check (a model), once, while peers were cut off.

**How it showed.** A file that had been deleted unread was `failed`, then `pending` for up to 40 s, then `failed`.

**Cause.** That run was not traced. But an offer stays in the leader's queue until it is leased, while the next discoverer records the loss by itself. The list of files preferred the queue's row to the ledger's. A test gives the same symptom that way.

**Fix.** An offer is not listed if that version has failed since it was found.

**Test.** `a_file_that_has_failed_is_not_pending_for_an_earlier_discoverer_s_offer`.

**Cost.** A look in the ledger for each pending file that is listed, if its source has failed files.
