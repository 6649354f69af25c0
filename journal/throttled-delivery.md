# What a 429 says, and of whom

## The problem

Delivery inferred a receiver's limit from each refusal, through seven flags. A 429 without `Retry-After` earned a fixed 5 s, so a limit of one a second let 14 of 50 messages
through in 70 s. A receiver that asked for 1 s and needed 20 had its messages set aside and cut up. And any 500 counted as a rejection, so five of them from PagerDuty sent the page without its line.

## Options

| Option | Why not |
|---|---|
| One rate, halved at a 429 and raised slowly | Reasoned, not built. Under `Retry-After: 60`, each probe for a higher rate costs a minute, and a limit of 1,000 a minute looks like one of 1 |
| Never blame a message for a 429 | Some firewalls answer so to one message. It would hold up its rule for ever, which existing tests forbid |
| **Send until refused, then pause for as long as the last refused message needed** | About two requests for each message under a limit of one at a time |

The receiver is in one of three states, and the number of requests at once falls to one at a refusal and grows with acceptances. The refused message goes first after the pause. It is blamed only if it is still refused
after twice the wait that a message which overtook it needed, or after two minutes in which nothing was accepted.

Forty messages against a token bucket, in simulated time (`any_limit_is_mostly_used_and_cuts_no_message`):

| Bucket, seconds a token, `Retry-After` | Least possible | Webhook | Requests |
|---|---|---|---|
| 1, 0.5, none | 19.5 s | 25 s | 93 |
| 1, 7, none | 273 s | 310 s | 195 |
| 1, 45, 2 s | 1,755 s | 2,042 s | 274 |
| 5, 2, none | 70 s | 70 s | 109 |
| 3, 10, 10 s | 370 s | 380 s | 84 |

## Wrong guess

At first a message was blamed once it had been refused twice and another had got through. Under one message in 7 s, the other had only come at a better moment: 40 messages became over 50.

## What cannot be decided

A long `Retry-After` for one message and one for all are the same bytes, and only a request that the second forbids could tell them apart. It holds for the whole destination, unless
`--retry-after message` is set.

A 5xx or a silence from Slack or PagerDuty is now an outage, since both refuse content with a 4xx. From a webhook it may still be a program choking on a line.
