# Connections that S3 closes

**Problem.** S3 closes a connection after some seconds idle and after about 100 requests, so the first burst after a quiet
minute opens one for nearly every request. The target is a p99 of 1 s for 40 hunts. And a small read is much of a hunt's CPU.

[store-cpu](store-cpu.md) and [store-waits](store-waits.md) have since replaced the client, and keep connections ready.

All figures are from a busy machine (load 50 to 140 on 32 cores), with the stand-in on it too.

| Option | Verdict |
|---|---|
| Keep connections warm | 1,000 connections asked every 4 s cost $260 a month for each node. Not built |
| Resume TLS sessions | Sessions are shared within a process, but S3's documents do not promise resumption, so the stand-in refuses it |
| Fewer handshakes: a waiting request takes whichever connection is free first, and few are opened at a time | Built. A general client starts one for each waiting request |
| Use connections in rotation, so that light traffic keeps them open | Built; not measured apart |

## One read

One thread, 4 KB ranges over TLS, three alternating runs, µs of CPU for each read:

| | 400 at once, no connection open | 150 at a time, steadily |
|---|--:|--:|
| `reqwest`, and the library's signer | 364, 325, 443 | 79, 84, 80 |
| Our pool on `hyper`, and a signer that keeps the day's key | 197, 199, 233 | 61, 65, 61 |

The profile was flat: a quarter in the kernel, a seventh in the allocator, and the rest spread over layers that each parsed the
URL or copied the headers. A path that writes the request's bytes itself might halve what is left, but would be a second HTTP client.

## Forty hunts

`spoor-lab bench --tls --latency s3 --only bursts --node-arg=--cores=4 --node-arg=--scale-down=2000`, 4 GB, about 42 requests a hunt:

| | p50, ms | Slowest of 40, ms | New connections |
|---|--:|--:|--:|
| After 60 quiet seconds | 393, 467, 663 | 527, 1,004, 1,518 | 1,063 to 1,142 |
| Straight after that | 225, 232, 254 | 393, 334, 572 | 54 to 119 |

So the target was met in one run of three. Before these changes, after 7 quiet seconds and without `--scale-down`, p50 was 514 to 2,510 ms.

I expected the limit of 32 openings at a time to spare most handshakes. It does on one thread, but a burst spreads over a pool
for each thread and bucket, and opened about as many as before. A limit of 8 halved them (481 to 595 against 817 to 1,264) with a
p50 of 426 to 630 ms against 417 to 755. That is within the noise, and 8 would slow a lone hunt where handshakes are slow, so it stayed at 32.
One pool for each node is the next thing to try.
