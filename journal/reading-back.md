# Reading each write back

**Problem.** A gateway can [acknowledge a write and drop it](bugs/empty_reply_loses_writes.md).

| Option | Verdict |
|---|---|
| Require the ETag to be the body's MD5 | Free, but untrue under KMS and on other stores, and a gateway can compute it |
| Require `x-amz-request-id`, or an echoed checksum | Not every store sends them, and they show only who answered |
| Read back only before the commit that names an object | Misses audit records and the head |
| **Read back every write** | Built |

An immutable object is checked by a HEAD that must give its size. The catalog's head is read whole and must hold the writer's nonce: a condition
on the receipt's tag would be met by a web server that serves one empty file.

## What it costs

- One read for each write, so 8% more for writes at S3's prices. An idle cluster's leader adds 86,400 GETs a day, or $0.03.
- One round trip, about 26 ms on S3, for each upload and each commit. A search waits for its audit record, so it takes that much longer too.
- A node that cannot read cannot write. While the store denies that new objects exist, nothing is indexed and searches are refused.
- With versioning or KMS, the head's read is charged like any other.

A gateway that keeps a write, serves it back and loses it later is not caught. That is a store that loses objects.
