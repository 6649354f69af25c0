# Settings that AWS's tools know meant something else here

Found by comparing the code with AWS's documents. Nothing was tried against AWS: the tests use mocks on loopback.

| Setting | Did | Now |
|---|---|---|
| A container's credentials URI with no token file | Took the instance's role, which may read more | Asks that URI, with the token of the file, of the variable, or none |
| A web identity | Ignored FIPS, dual stack and `AWS_CA_BUNDLE`. With no role named, took the instance's | Goes through our own STS client. With no role, it is refused |
| `AWS_REQUEST_PAYER=requester` | Sent no header | Sends it |
| An access point's ARN | Was split at its slash, and signed for the wrong region | Is refused, naming the alias. An alias goes in the host, the only form that access points take |
| A directory bucket | Went to a host that does not serve it | Is refused |

**Cause** of the first two. The machine's role came from `object_store`'s chain, which has an HTTP client and an STS host of its own, and falls through when a step is half set.
Only an ECS task's and an instance's role still come from it.

**Why directory buckets are refused.** The host and the session are little work. But such a bucket lists in no order, and discovery goes on from the last key that it saw, so files would be passed over in silence.

**Why ARNs are.** Every access point has an alias, which is a bucket's name to all other code.

**Tests.** The last three in `store/tests/replies.rs`, and `arns_and_directory_buckets_are_refused_with_what_to_use` in `store/src/open.rs`.
