# The CPU that moves a hunted line's bytes

**Problem.** Half of an address's line went on getting two ranges from the store. The aim was to cut that by well over half, towards a floor of about 90 µs.
**It fell by about 40%, so the aim is missed.**

## The profile

`perf record -e cpu-clock` around `spoor-lab peak --nodes 1 --idle --kinds ipv4 --hunts 10000:5`, hunt threads only, grouped by symbol. A line takes 1.43 requests here.
Two rounds in turn, at a load of 160 to 200 on 32 cores. Only 7c251b2 was built with link-time optimisation, so compare the last three columns.

| µs a line | 7c251b2 | Before | All but the lean GET | Now |
|---|--:|--:|--:|--:|
| Kernel | 63, 67 | 70, 73 | 45, 46 | 43, 42 |
| Allocator | 33, 37 | 39, 43 | 24, 27 | 21, 20 |
| libc, mostly copying | 28, 31 | 30, 34 | 19, 19 | 16, 17 |
| Runtime | 26, 29 | 32, 35 | 16, 18 | 15, 15 |
| TLS and hashing | 26, 26 | 30, 31 | 21, 21 | 20, 19 |
| HTTP and signing | 24, 26 | 27, 31 | 20, 22 | 15, 13 |
| **All but inflating and matching** | 238, 255 | 271, 298 | 178, 192 | **161, 155** |
| Inflating and matching, which did not change | 232, 248 | 245, 263 | 242, 243 | 238, 226 |
| New connections for a hunt | 431, 369 | 518, 462 | 201, 245 | 174, 233 |

The bold row also has the index's own work and the symbols of no group. In a third round the machine stalled the first two builds for up to a minute, and it read 399, 423, 238 and 216.

The profile was flat. `rustls` asks the kernel for 4 KB at a time, `hyper` wakes two tasks for each piece of a body, and the library joins the pieces again.
Each connection has buffers of its own, and a thread has hundreds. Half of the allocator's time was in its fast path for small blocks, which we take for cache misses.

## What was built

| Change | Gain by itself |
|---|---|
| Our own HTTP/1.1 connection, worked by the task that reads, on `rustls` without its buffers. With it, fewer allocations in the signer, the pacer, the hedger and the opening of a source | About 100 µs together. They were not built apart |
| Of that, reading a hedge's loser to its end | No CPU that shows in a large hunt (368 connections without, 264 with, one run). A hunt of 20 lines opens 5 and not 28 |
| Ranged GETs go straight to our service, past the library | 17, 37 and 22 µs |
| `MIMALLOC_PURGE_DELAY=-1` | 200 against 216 in one run, while the load fell. The allocator already waits a second, and page faults were about 1 µs. Not set |

[connections](connections.md) had rejected writing requests ourselves because that would be a second client. It is not: it replaced `hyper`'s for every direct request.
Only requests through a proxy take `reqwest`. The lean GET shares signing, refusals, retries and counting with all others, and a test holds it to the library's requests and outcomes.

## Each change by itself

[One thread](../experiments/store-cpu/README.md) makes 20,000 reads over TLS, 150 at a time, with no hedges. Three rounds in turn, at `opt-level=2` without link-time optimisation,
on an AMD EPYC at a load of 75. The figures are µs of that thread's CPU for a read.

| | 4 KiB | 32 KiB |
|---|--:|--:|
| `hyper` and the library | 83, 89, 89 | 105, 116, 115 |
| Our connection, with fewer allocations | 59, 60, 62 | 74, 73, 74 |
| And past the library | 46, 49, 51 | 55, 60, 60 |
| And counted and [ranked](small-hunts-first.md) as a hunt's | 48, 49, 49 | 60, 62, 60 |

## What is left

- The kernel's 43 µs include the loopback's delivery to the store. Fewer requests are the main way to lower them.
- A body is still copied twice after the kernel: `rustls` copies each decrypted record even in its unbuffered mode.
- A request still builds two maps of headers, and a reply one. The segment reader and the cache of ranges allocate for each read too.
