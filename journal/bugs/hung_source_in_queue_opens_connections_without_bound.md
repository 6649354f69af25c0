# A hung source in a queue made its node open over 14,000 connections

**Found by** a tester (a model), in a soak.

**How it showed.** The reads of 3,000 announced objects hung. Before [queues were kept going](waiting_source_stops_shared_queue.md), the node had 1,329 open files.

**Cause.** The queue gave up on an announcement and made it again, while the look at its keys went on. Nothing bounded those looks.

**Fix.** A source takes announcements only while fewer than 1,024 requests may be open for earlier ones. Others are refused as when it has no room, and are made again. A queue for them would have grown through the whole outage.

**Test.** `announcements_of_a_source_that_hangs_are_refused_beyond_a_bound_and_taken_again_afterwards`.
