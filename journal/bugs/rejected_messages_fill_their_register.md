# Past 10,000 rejected messages, a rule stood still

**Found by** the developer of delivery (a model), as a known issue.

**Showed.** The next rejected message held up all later alerts of its rule. So did the next unreadable section after 20,000.

**Cause.** One rule's stretches had to fit in one register.

**Fix.** Past those numbers they are stored in pages, each a register. A page ends at a stretch with a certain hash, so a change rewrites one. Pages of a fixed size would all shift at each removal. Blobs would make every listing and expiry read them, and could be lost. Joining stretches would call delivered alerts pending. The limits stay under format 4.

A rule was also cut no further once it had 1,000 stretches, so innocent alerts stayed with their culprit. That limit now holds for stretches in a row, with nothing accepted between them.

**Test.** `no_number_of_rejected_messages_holds_up_a_rule`.

**Cost.** About 40 bytes of every node's snapshot for each message that is aside, and each save of the cursor encodes them all.
