# An EventBridge key with a plus sign left a false gap

**Found by** a tester (a model).

**How it showed.** An event named a key with `+` as it is. If that key was excluded, or had grown since, the source got a failed file under a key with a space, which never existed.

**Cause.** Senders of this shape differ on encoding. Both spellings were looked at, but the creation was always booked under the decoded one.

**Fix.** It is booked under the undecoded key if the ledger or the store has that, unless the ledger has the decoded one.
Excusing it whenever either spelling is excluded would be simpler. But `--include 'dt=*/**'` excludes every key that is still encoded, so lost objects would go unreported. An excluded object that is deleted before its event is read therefore still makes a gap, if only its undecoded key is excluded.

**Test.** `an_event_whose_key_may_be_encoded_makes_a_gap_only_of_an_object_that_is_lost`.

**Cost.** One more HEAD request for each EventBridge creation whose key has two spellings, of which the ledger has neither.
