# An Azure blob of one instant that is restored to an earlier version shows and alerts twice

**Found by** a tester (a model).

**How it showed.** A blob with the events of one instant is overwritten, and its earlier version is restored. Azure gives it a new ETag, so its lines are shown twice in a complete answer and alert again (P2, P36; line-identity.md says that an object which is put back takes over its lines). In the control the same is done in MinIO.

**Cause.** A version that was put back was known only by its ETag, which Azure and KMS never repeat.

**Fix.** An object is its key's earlier version again if it has exactly that text, and states a time.

**Test.** `an_object_that_is_put_back_shows_and_alerts_its_line_once_if_that_states_a_time`.
