# Declining a duty

A node may be alive and unable: a wrong role, a firewall before one bucket, a loop that has panicked.

| Where a decline is kept | Verdict |
|---|---|
| Leaving the member list | Right for a node that cannot use the index at all. One unreadable source would empty the list |
| A register | Needs a commit from a node that is in trouble, and a clock to expire |
| **In heartbeats, and the leader's roster** | No format. A new leader starts from what it last heard, so duties do not flap |

A duty is declined after 20 s of failures, for five minutes, and then comes back for another try. A listing that gets no reply for 20 s counts as that, so the
sources of such a node wait about 20 s in every six minutes. Only three nodes try, since each lists the whole source, and what fails on all is no node's
fault. Nothing is declined while the index is out of reach, nor because a receiver refuses.

A discoverer's other waits, for the index or for one file, count after 20 s too, but only once the leader has written in more than 15 seconds of the wait.
With a plain limit of 20 s, a store that took 14 s a request for all nodes moved their sources.

Each node with peers also makes one conditional write in 30 s, which is refused and leaves no version, and a follower one more read in 15 s. At 1,000 nodes that is
about 38 writes and 67 reads a second.

Loops that panic are started again, the catalog's too: its state is a series of immutable views, so a restart finds nothing half done.

## Duties that work in rounds

Collection, retention, cold storage, rebuilding and the chores of alerts only logged their failures, so one node that could not read segments kept a damaged one from being rebuilt for good.
Now they are declined after 20 s of failed rounds. Some have a round only every ten minutes. So their failures count however far apart they are, and the decline lasts two rounds,
or the next node would never have its turn. A round that hangs is not declined, since a sound one may take days. Indexing again, and carrying out a change of settings, have since joined them.
