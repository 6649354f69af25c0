# Alerts that cannot be read are never given up

## The problem

A batch that the store denied for 45 s was taken for lost. Stand-ins were delivered, the cursor moved on, and the real alerts were never sent
although the object came back. To spare a mass loss 45 s a batch, the ninth loss in a row was believed at once, so a lie of 5 s was final too.
Two expected failures showed it. The cause of both is that a wait was taken for proof.

## Options

| Option | Why not |
|---|---|
| Wait longer | Any wait is wrong for some gateway, and holds up the rule meanwhile |
| Never send a stand-in | Nobody hears that a critical rule fired, and the rule's later alerts wait for ever |
| Keep them in the backlog | After a real loss the backlog's alarm would never clear, and would hide the next outage |
| **Send stand-ins, and keep the sections pending in a list of their own** | A real loss is read again for ever: at most 256 sections every 15 s |

With nothing final, the wait is only a courtesy, so it needs no memory. Each task has one wait of 45 s for all its reads, which replaced
the map of suspects and the count of losses in a row. The price is that every listing over a real loss waits, where only a node's first did.
The page passes `no_wait`.

Delivery used to wait inside its turn, which held Slack's one slot. The schedule now waits, and other rules go on.

## Traps

- A failed turn remembers how many of its messages were accepted. Had those held stand-ins, the real alerts would have been skipped on the retry.
  So a turn is all real or all stand-ins, and stand-ins are one message.
- The first version sent each recovered section by itself: 155 messages for 149 batches. Neighbours are now joined, and the test allows 20.
- A digest reads only its samples. If those are readable it accounts for the rest by their range, and owes nothing more.
