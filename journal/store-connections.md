# Store connections and the cost of a GET

## Problem

On the [`s3` profile](s3-profile.md), `ba81c77` collapsed at 5,000 misses or 208 wakes a second on 4 cores.

- A request without an idle connection opened one itself, under its own deadline. In a burst each request paid 4 to 5 ms of CPU time, and one that timed out discarded its handshake.
- 250 connects a second, a limit chosen for local ports, allow 25,000 GETs a second when S3 closes each connection after 100.
- Pausing one of three idle nodes for 1 s caused 1,653 and 2,616 handshakes in two runs, with the nodes on 2 cores.
- Each connect called `getaddrinfo`, on one thread.

All figures are from noisy 8-core EPYC VMs without cycle counters, so costs are CPU time.

## The roofline of a GET

A GET of one page needs one `send` of about 0.5 KB, one `recv` of about 2.3 KB, at most one `epoll_wait`, two short SHA-256 computations, and a hundredth of a handshake.
With warm caches the records take 2 µs and the handshake 4 to 25 µs: 20,000 to 80,000 cycles at an assumed 3 GHz, plus the kernel.
The kernel dominates. On loopback `send` also runs the receiver's TCP stack and wakes the store with an interrupt, which alone is 15% of the client's profile.
So we measured the floor: a 20-line epoll client with a fixed request, one hash and no parser. `get_cost` runs the real client and scheduler. Both on one core, with OpenSSL 3.5:

| | Minimal client | Real client | With hedges at 0.65 and 0.9 |
|---|---|---|---|
| µs per GET at 4,900 reads/s | 77 | 94 | 113, and 148 per read |
| With 500 in flight | 66 at 12,500/s | 90 to 106 at about 10,000/s, saturated | |

`strace` counts per GET 1.05 `sendto`, 1.2 `recvfrom`, 0.7 `epoll_wait` and 0.2 `timerfd_settime`, besides the worker's CPU clock. The profile is 38% kernel, 33% OpenSSL and 17% our code, with no
function of ours above 1.3%. **The client is within 1.2 to 1.6 times the floor, and the floor alone is three quarters of the target of 100 µs per miss.** We therefore did not remove the fiber per
attempt. What is left is fewer GETs, and io_uring to batch sends, which is untried.

Four small changes were not measured separately: a BIO that reads from the socket into OpenSSL's buffer, no `recv` to probe a connection before a GET, a reused HMAC context,
and a cached timestamp and empty-body hash.

## Handshakes

Client CPU time in memory, TLS 1.3, three RSA-2048 certificates. Ranges are over 2 to 5 runs.

| Library | X25519, µs | Without chain verification | Resumed | Its default groups | This system's groups | Decrypting 1 MB, µs |
|---|---|---|---|---|---|---|
| OpenSSL 3.0 (Debian 12) | 880–1,790 | 1,160–1,690 | 350–440 | | 4,450–5,280 | 350–590 |
| **OpenSSL 3.5** (conda-forge) | 320–710 | 310–520 | 220–470 | 800–900 | 2,430–2,690 | 120–250 |
| OpenSSL 4.0 (conda-forge) | 490–610 | 380–430 | 210–330 | 630–910 | | 160–200 |
| BoringSSL (Debian, for Android 13) | 350–460 | 220–390 | | 370–630 | | 420–680 |
| wolfSSL 5.5 (Debian) | | | 1,090–1,270 | 1,450–1,780 | | 7,300–11,300 |

conda-forge has no aws-lc, and its s2n runs on OpenSSL's libcrypto, so it was not measured.

- **Wrong guess: that the 4 to 5 ms were the certificate chain.** Two thirds were the key exchange: the `openssl.cnf` of the test machines prefers P-384. A stock Debian prefers X25519.
  We found this late, after the client had briefly set its own groups. That overrides an administrator's policy, and would turn off ML-KEM, so it was removed.
  Unless marked, the figures here are under the machines' policy, which adds about 17 µs per GET to the default of 3.5.
- **A cache of verified chains** saves at most the difference between the first two columns, about 1 µs per GET. Not built.
- **Resumption** saves 2 to 3 µs per GET with 3.5, and S3 is not known to offer it. Not built.
- **OpenSSL 3.5** has long-term support and the ABI of 3.0, so it needs no code. With one binary at 150 wakes/s, a wake took 10.5 ms with 3.5 and 13.8 ms with 3.0, and p99 was 300 and 326 ms.
  At 208/s the order was reversed (13.7 and 13.3 ms; 541 and 365 ms), which shows the noise. libcrypto's share of the profile is steadier: 9% against 18%, both with X25519.
  The .deb keeps the system's library, because losing apt's security updates is worse than 10% of CPU time.

## The pool

| Rule | Reason |
|---|---|
| A request takes the first connection that is released or opened. | A handshake takes about as long as a GET, and survives the request that caused it. |
| Connects take at most half of a worker's time, by their measured cost. | A fixed rate is wrong when the cost varies from 0.4 to 5 ms. Connections end with a reset, so ports no longer limit the rate. |
| Scans and background work wait behind other requests, and open connections at a fifth to half of that rate. | They need throughput, not 256 connections at once. |
| The pool aims at 9/8 of the peak demand of the last 15 to 30 s. | A closed connection is replaced before a request needs it. |
| The newest idle connection is used, unless the oldest is half-way to its timeout. | Always the newest lets spares expire. Always the oldest would make all reach 100 requests together. |
| Replacing unused connections takes about 1% of a worker's time. | The first version kept 128 per worker, which took 10% of the CPU after a burst and raised the p99 of warm reads from 2.3 to 8.7 ms. |
| A connect that takes 3 times the mean is duplicated. Each has its own timeout and a random address. | One dead address must not hold a commit. |
| An attempt's timeout starts when it has a connection. | Otherwise a long queue sends each attempt just before its timeout, which closes the connection. |
| Only MinIO's connections are closed after a 412. | We first held every such connection for 100 ms and then probed it. MinIO closes later than that. |

| | `ba81c77` | With the pool and OpenSSL 3.5 |
|---|---|---|
| Handshakes in the 3 s from a pause of 1 s | 1,653; 2,616 | 98 (128 twice with X25519), of which about 20 are routine |
| Handshakes of three idle nodes per second | 0.7; 1.3 | 1.2 |
| Recovery after a kill, p99; 300 databases, 1,500 commits/s, 5 cores | 7.6 s; 16.6 s | 3.6 s |
| `shop` at 150 wakes/s on 4 cores, p99 | 415 ms | 300 ms; 326 with OpenSSL 3.0 |
| At 208 wakes/s | 2,110 ms | 541 and 390 ms; 365 with OpenSSL 3.0 |

The last three rows use builds that also have the SQLite sandbox, and the storms an idle timeout of 4 s. The client alone, still with X25519, gave 665 ms at 208/s with OpenSSL 3.0 and 436 ms with 3.5.

## Bursts on an idle node

A query that starts over 64 fetches spreads them over all workers, so that their handshakes and page faults run in parallel. `cold-sql` on 4 cores, one run each, in ms:

| Statement | GETs | One worker | All workers |
|---|---|---|---|
| `category-page-narrow-rows` | 230 | 314 | 276 |
| `board-group-by` | 240 | 334 | 263 |
| `search-ranked` | 130 to 160 | 384 | 324 |
| `retention-delete-2000` | 1,800 | 1,885 | 2,021 |

The last one gained nothing, and its CPU time rose from 1.8 to 2.7 s. We did not find out why.

## What a miss and a wake still cost

With layer format 2, `misses` at 5,000 reads/s on 4 cores takes 378 µs, 1.09 GETs and 8 KB per miss, with a p99 of 110 ms. A cached read takes 117 µs at that rate, because each one wakes an idle core.
The GETs are about 110 µs of the miss. The rest is spread over new cache memory, decompression, runahead and SQLite, with no user function above 2%.

Wakes on the same build and cores, with an idle timeout of 4 s, one run each:

| Schema, wakes/s | p99 ms | W1 to W5 over their rooflines | CPU ms | MB |
|---|---|---|---|---|
| `shop`, 208 | 667 | 1.7 to 2.5 | 14.2 | 2.5 |
| `helpdesk`, 100 | 487 | 1.2 to 1.6 | 23.3 | 3.8 |
| `uuid`, 100 | 3,557, saturated | | 39.3 | 5.0 |

Before layer format 2, `shop` at 150/s had a p99 of 346 ms, and 446 ms at correlation 1.

## DNS

An answer is used at once, and refreshed in the background when it is over 1 s old. One that is over 30 s old waits up to 50 ms for that refresh, so that a peer's new address is normally used
at the first attempt. A failed lookup keeps the old answer. A test stalls a lookup indefinitely, and stalls [do not affect commits](get-path.md#stalled-dns-lookups-and-w8).
