# Listing only as often as files come

## The problem

Every source was listed every second, and S3 charges $13 a month for that. Larger ones took three listings a second and a sweep.
Notifications saved nothing. Meanwhile a late file under an old prefix could go unseen for a day, while the lag said one second.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| One slower interval for all, or a setting | $500 for 200 sources is a listing in 5 s each, which would double a busy source's alert delay several times over |
| Back off by silence alone | A source with a file a minute is silent nearly always, and each of its files would wait |
| List a parent prefix once for many sources | They lie in different buckets and accounts, and a page would hold one source's oldest keys |
| Stop listing once a queue is set | A filter on the bucket's events, or a lapsed subscription, would hide files with no sign |
| **Go by the gaps between a source's files, and trust notifications while listings find nothing that they missed** | The first files after a silence wait up to 45 s |

The limits come from the promises: 45 s leaves a quiet source's alert inside a minute, and 90 s leaves one whose notification
is lost inside two. Sweeps share one budget in proportion to the square root of their size, which gives the least mean wait over sources.
A share in proportion to size would make a small source wait as long as the largest.

## Counted

[The script](../experiments/listing-cost/README.md) runs one node and the stand-in store with S3's latency. Of 200 quiet sources, 180 have 20 keys,
18 have 3,000 and two have 20,000. Listings are counted for 180 s, after 190 s to settle, and scaled to a month. Old and new ran side by side on a busy machine, the new
one as a debug build.

| | 0.2.0, one run | Now, the worse of two runs |
|---|---|---|
| 200 quiet sources | 284 listings a second, $3,686 | 6.7, $86 |
| Their alerts, p50 and longest of 40 | 1.0 s, 1.7 s | 19 s, 44.7 s |
| A source with a file a second | $13; p50 0.9 s, longest 1.9 s | $13; p50 0.9 s, longest 5.2 s, and 1.9 s after its first minute |
| The same with notifications | $13; p50 0.4 s, longest 0.9 s | $0.14; p50 0.3 s, longest 0.9 s |
| Late files in a quiet source of 20,000 keys | 2 s, for one | 24 s, the longest of 40 |
| Lag below a file's wait | Never | Never |

The busy source's first files follow a silence, so they wait as a quiet source's do.

In the model bucket of `ranges_tests.rs`, 200 quiet sources cost $58 a month at 336 keys each, $271 at 4,000 and $348 at 100,000.

Calculated, the longest wait for a late file:

| | 0.2.0 | Now |
|---|---|---|
| One source of 3.65 million keys | 9.5 hours | 34 minutes |
| 200 such sources, with new files | 9.5 hours, $310 a month | 6 hours, $490 |
| One source of 730 million keys | 24 hours, $120 | 6 hours, $490 |
| 200 quiet sources of 100,000 keys | 1 minute | 21 minutes |
| A notified source of 3.65 million keys, if the notification is lost | 9.5 hours | 12 hours |

The last two are what the saving costs. Nothing tells of a file in S3 but a listing or a notification.

## A budget for busy sources

Each busy source was polled every second, which for 2,000 is $26,000 a month at the least. Now each tells the leader how many listings its poll takes, and all get the same
whole number of seconds between polls that keeps the sum within a budget. A share for each node needs no message, but would slow ten busy sources on a thousand nodes.

The default, $6,500, is 500 listings a second. It leaves 200 sources of two or three polled ranges as they were, and polls 2,000 every 4 to 12 s. So that many meet 5 s from landing to alert only with
notifications or a higher budget, and `status` says what notifications would save. Quiet sources are outside it, since their 45 s is a promise.

## Two figures of lag

The age of the oldest listing of any part is the only bound on a late file's wait. As `lag_seconds` it would stand at hours on every large source,
and hide a backlog of minutes, which is what the figure is watched for. So it is `late_lag_seconds`, wherever lag is given.

`lag_seconds` had been the age of the *latest* listing of any range. That was harmless while the newest ranges were listed every second. With
slower polls, a sweep of old keys would have kept it near zero, so it now goes by the ranges that every poll lists.

## What went wrong

With the faster sweep, the model's test of 20 freshly copied accounts found two files in 6 rounds, against its limit of 5. It had passed
narrowly: 40 ranges shared the 13 polls that were left beside the three standing ones. They now have 16 of their own.

## Queues and topics, against AWS's documents

| The documents say | Spoor did | Now |
|---|---|---|
| A topic sends nothing until its request is confirmed, also to a queue that another account subscribed | Refused the request, or deleted it | Calls `ConfirmSubscription` |
| SNS authenticates by Basic or Digest, after a 401 | Took only Bearer tokens | Takes Basic, for notifications alone |
| A FIFO queue holds a group back while one of its messages is in flight | Ten files a commit | Deletes once they are queued |
| `queue.amazonaws.com` is in us-east-1 | Signed for the node's region | Knows it, and takes a region from any label of the host |

The usual way to confirm is to fetch the message's `SubscribeURL`, after checking its signature with a certificate from a second URL in the message. Both
are the sender's to choose. Making up the call from the topic's name needs neither: a forged token is simply refused by SNS.
