# A source whose objects cannot be fetched stops the reading of an SQS queue that it shares with others

**Found by** a tester (a model).

**How it showed.** Two sources share an SQS queue, and the objects of one can be listed but not fetched, as when its KMS key is unavailable. Once 1,000 of its messages are held, Spoor stops reading the queue and shows no queue error, so a new file of the sound source goes unindexed and raises no alert. Breaks discovery.md ("A source that fails holds up no other") and the two minutes for an alert; with 300 waiting files the sound source alerts at once.

**Cause.** Each reply of the queue kept one of 1,000 places until its files were committed, and polling stopped when none was left. Messages that found no room in their source took places without limit too.

**Fix.** Only 500 replies wait for commits. The files of further ones are noted in the catalog, which is as lasting, and their messages are deleted, as a FIFO queue's always were. Messages that find no room share the 500 places of refused ones if another source could be using the queue. So 500 places always turn over within 10 s. A share for each source was weighed, but a reply mixes sources, and with hundreds of them the shares would be too small for one that is busy.

**Test.** `messages_whose_files_wait_hold_up_no_others`.

**Cost.** Beyond those places, a message of a full source comes back every 30 s, and may go to a dead-letter queue. Listings find its file.
