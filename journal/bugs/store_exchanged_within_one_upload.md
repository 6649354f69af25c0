# An upload that went to another store was committed

**Found by** a developer (a model), by reading.

**How it showed.** A proxy sent one batch of alerts, and the read that checks it, to another bucket. The commit succeeded, and the alert was listed as "Evidence lost".

**Cause.** The read of the head after an upload shows only that the store is the right one by then.

**Fix.** After that read, the node looks for the segments, alerts and new blobs that the command brings. One exchange cannot cover both the upload and this look without covering the read between them.
A missing object is refused as a fenced one is, so the work is done again. Only the store's word that it is missing counts, and an object that is live already is passed over.
A store that is exchanged twice around the read still passes, as it would any fixed number of requests. Traces of expired alerts are not looked for.

**Test.** `an_upload_that_went_to_another_store_is_not_committed_though_the_own_is_back`.

**Cost.** One HEAD for each uploaded object, and one round trip for each commit that brings any.
