# Sources in other accounts and regions

**Problem.** 0.2.0 had one region, endpoint and identity for everything. Real logs lie in many accounts. Each worker
process also fetched its own credentials, so one query on 5,000 workers would ask the metadata service or STS 5,000 times.

## Where credentials come from

| Option | Verdict |
|---|---|
| AWS's SDK (`aws-config`) | Knows SSO too, but adds 24 crates and 7 MB to replace about 300 lines. See [aws-config](aws-config.md) |
| Keys in each worker's environment | They expire while the worker runs, a worker serves many sources, and others can read `/proc` |
| Keys in each job | They would cross the network and sit in job caches |
| **A worker asks its node, over a socket pair that is its stdout** | Chosen. It costs a descriptor and one local round trip, and search's protocol does not know of it |

`object_store` still makes the requests and reads the replies, but addressing and signing moved beneath it. So a region can
change between two tries, and one place turns a refusal into a message.

A session was first kept for each distinct set of settings. Saving the region that had been found then assumed the role a second
time, which the end-to-end test counted. A session now serves all regions.

## An endpoint is a way out

Whoever can add a source could have had the node send signed requests, with its session token, to any host, or read back
error texts from inside the network. A queue's URL could do that in 0.2.0 already.

| Option | Fault |
|---|---|
| Trust administrators | A token for the API should not be worth the node's cloud role |
| Refuse private and link-local addresses | MinIO lives at private addresses, and a public host is the worse case |
| Allow an endpoint only with a profile | A profile with real keys could be pointed anywhere |
| **Only AWS's own hosts, and what the node's operator has named** | Chosen. One more variable to set |

"Ends in `amazonaws.com`" would have been wrong: EC2 machines, load balancers and API gateways are under it. A region becomes part of
a host, so it is checked too. The library followed redirects, which pass on the token's header; now nothing does.

## Mismatches with AWS's documents

| 0.2.0 | Now |
|---|---|
| A 301 for another region was "store unavailable" | The region in the reply is used |
| KMS's throttling, a 400, was retried at full speed | It slows the process as a 503 does |
| A missing bucket read as a deleted file | It is a refusal that names the bucket |
| A whole error body was shown, and for a wrong signature that quotes the session token | Only the code and the message |
| A session that ended early was used until its stated end | It is fetched again |
| China's regions got `.amazonaws.com`; `AWS_PROFILE`, `AWS_CA_BUNDLE` and FIPS were ignored | As in AWS's tools |
| One DNS lookup for each connection, where EC2 allows 1,024 a second | One in five seconds for each host |

MinIO caught a fault that the stand-in and the mocks let pass: uploads were signed as if empty, because the library's
`is_empty` is inverted for them. None of this has run against AWS. The mock's replies follow its documents and users' reports.

Not built: reading a noncurrent version of an overwritten file, which needs its version ID in the index; restoring archived
files; and a price in `explain`, which needs each file's storage class, and that changes unannounced.
