# The CPU time of a GET, and preallocated memory

## Problem

A page miss cost 241 to 287 µs against P1's 100, and a `shop` wake 13 ms against P2's 4.

All runs are on VMs of 8 AMD EPYC cores with profile `s3`, and without cycle counters. Consecutive runs of one binary differ by up to 37%. A *pair* is two clusters that run at once,
each node on 2 cores; pairs still differ by about 5%. Shares of one profile are steadier than either.

## What the machine charges

| Operation | Cost |
|---|---|
| A dependent load from 512 MiB | 410 to 500 ns, or 280 to 310 with huge pages |
| First use of 1 MiB that the host backs | 0.64 to 0.81 ms; 0.5 to 0.6 with `MADV_POPULATE_WRITE`; 0.06 with huge pages |
| First use of 1 MiB that the host has taken back | 4 ms, also with huge pages |
| Waking a thread on an idle core, as each `send` over loopback does (measured on a larger VM) | 14 µs |

So 100 µs are about 250 cache misses.

## Where a miss goes

`misses --rate 10000` at `6e4964c`, in µs per read. The total is 348, of which a cached read takes 70.

| Work | µs |
|---|---|
| Page faults of new cache memory | 52 |
| `send`, for the GET and the response | 53 |
| `recv`, `epoll_wait`, the event loop and timer interrupts | 39 |
| OpenSSL: handshakes, about half; records; signatures | 44 |
| HTTP client, signer, scheduler and fetch queue | 34 |
| zstd, and decoding an interior page from the tree pack | 24 |
| Cache lookups and insertions, and locating pages | 23 |
| HTTP server, SQLite and the allocator | 67 |
| Other | 12 |

## A key share that no server used

[We had blamed](store-connections.md#handshakes) the machines' preference for P-384. With OpenSSL 3.5 their configuration in fact prefers X25519MLKEM768, which the store selects. It also asks for a second
key share, on P-384, and generating that unused key was 60% of a handshake.

After a server has selected the client's first key share in TLS 1.3, the client now offers only that group. If such a handshake fails, it makes the full offer for a minute.
Predicting whichever group the server chose would be a downgrade where one name has different servers, so only the configuration's first choice is ever predicted.

| | Before | After |
|---|---|---|
| ClientHello and the rest of the handshake, in memory, µs | 1,321 + 595 | 172 + 553 |
| Handshakes' share of `misses` | 6.3% | 2.4% |
| CPU ms of a `uuid` wake with 1.1 to 1.4 handshakes, two pairs | 37.8, 41.0 | 39.2, 39.3 |

The expected 1.6 ms per wake is within the pairs' noise. A configuration with one key share gains nothing, and neither does OpenSSL 3.0.
Of the rest, key exchange is 45%, chain verification 17% and parsing certificates 14%. A cache of verified chains would save 1.2 µs per GET, and was not built.

## Preallocation

Page faults were 36% of a `shop` storm. We suspected the buffers of losing hedges, and memory that mimalloc returns too soon. Both guesses were wrong: the faulted bytes equal the growth of RSS,
0.75 MB per wake, so no reuse can avoid them. They can only be taken earlier.

A thread at nice 19 now touches a quarter of `memory_limit` at the start, as a mimalloc arena with huge pages that is never released. [The earlier attempt](allocator.md#prefaulting-failed) ran
just ahead of the allocator, and so during the storm.

| Run | Without: CPU; p99 ms of W1 and of all | With |
|---|---|---|
| Pair, `shop` at 80 wakes/s for 25 s | 14.7 ms; 241, 442 | 10.3 ms; 181, 388 |
| 208/s on 4 cores for 60 s, `4cf8ee5` | 13.5 ms; 219, 433 | 9.7 ms; 176, 374 |
| The same for 96 s, `c6fb182` | 11.0 ms; 185, 373 | 10.5 ms; 177, 364 |
| Pair, `misses` | 247 µs | 217 µs |
| Pair, `peak` | 1.04 cores | 0.97 cores |
| 600 wakes/s under a limit of 2 GiB | 2,442 refusals; 4,513, 6,023 | **16,361 refusals; 11,140, 12,449** |

**The gain ends with the arena.** Its 6.3 GiB last for 35 to 45 s at 208 wakes/s. RSS then grows by 70 to 110 MB/s although databases sleep, 64 of which the pack recycler allows.
In the 96 s run, the p99 of each 5 s was 327 to 358 ms in the first 50 s, against 352 to 409 in the run without. Afterwards it was 353 to 411 against 342 to 364, which we take for the VM's drift but did not repeat.

**It costs** 26 s of one core at each start on these VMs, and an idle node's RSS. SQLite connections cannot use the arena, and shrinking the cache no longer lowers RSS, which probably explains the last row.
So a limit below 8 GiB gets none, and the share is a quarter although the cache may take half. Memory pressure under a larger limit was not measured.

`huge_pages` alone gained nothing in three pairs: 218 against 194 µs per miss, 11.7 against 12.2 ms per wake, and 1.15 against 1.14 cores at the peak.

## Smaller changes

| Change | Gain |
|---|---|
| A page image is allocated apart from its reference count, so it takes 4 KiB and not 5. | RSS of `misses`: 1,645 to 1,476 MiB |
| A cache hit reads the hash table's slot, and no list node. | Not measured by itself. Together with the previous row, the pair gave 265 µs against 282, including the key share. |
| The locator remembers a page's block as well as its layer. | Not measured. The search was about 1% of `peak`. |

## What failed

**Eight small optimizations together gained nothing** (`348e809`, reverted): signing on the stack, a reused digest context, compiled format strings, two response headers in place of all, no formatting in the check of
`Content-Range`, a body that bypasses the connection's buffer, a LIFO allocator for OpenSSL, and prefetching a resumed fiber's stack. A pair gave 332 µs per read against 331, and the affected code had 16.8% of the profile
against 16.9%. Each function costs about 1 µs whatever it does, probably for the first touch of its code and data.

By the same profile, removing the attempt's fiber would save an estimated 1.5%. It was not built.

**Fetching more per miss does not pay in `peak`.** We replayed a trace of 81,709 GETs, in which the k-th miss in an aligned window of one tree fetches the whole window. A GET is priced at 130 µs and a KB at 1.

| Window in blocks, k | GETs | MB | CPU s |
|---|---|---|---|
| 1, 1: no block is ever evicted | 79,601 | 696 | 11.0 |
| 4, 1 | 72,648 | 2,281 | 11.7 |
| 8, 2 | 77,799 | 1,255 | 11.4 |
| 32, 3 | 72,940 | 2,108 | 11.6 |

A fifth of those GETs read the interior pages of one deep tree of `uuid`. Storing its levels apart is untried.

**Faster zstd levels for sleeps.** Compressing the working set pack was 2.4 ms per `uuid` wake. Level −4 with Huffman literals took 15 to 24 µs per page instead of 28 to 30, for 6 to 10% more bytes in every later wake. It was not adopted.

## Result

`misses --rate 5000`, two runs each: 255 and 253 µs at `6e4964c`; 215 and 230 at `c6fb182` with preallocation, and 199 and 273 without. **P1 is still missed by a factor of 2.2.**
The [minimal client's](store-connections.md#the-roofline-of-a-get) 66 to 77 µs per GET, 1.09 GETs and 24 µs of decoding already make about 100 on these VMs.

## Stalled DNS lookups, and W8

A preloaded `getaddrinfo` stalled one lookup of the store's name per 10 s for 5 s, 6 times. In a pair at 800 commits/s for 60 s, commit p50 / p99 / maximum were 46 / 88 / 214 ms with stalls and 46 / 87 / 186 without.

`regions --count 1500 --databases 16` on 200 MB, two runs: the remote p99 is 174 and 175 ms above W1's, against the target of 180, and the p99 after a move is 0.93 and 1.00 times W1's.
That path did not change, and [runs on 2 GB](regions.md) gave 181 to 193. One local GET of 26 ms leaves a margin smaller than the error of a p99.

## A later profile

Shares of a node's samples at `f8d5241`, on AMD EPYC cores of family 25. The storms ran at 208 wakes/s on saturated machines, so they sent few hedges.

| Work | `uuid` storm, 14.5 ms | `shop` storm, 5.8 ms | `misses`, 354 µs per read |
|---|---|---|---|
| By the byte: AES-GCM, `recv`, copies, checksums | 21% | 22% | 6% |
| `send`, which on loopback includes the receiver's TCP | 6% | 8% | 15% |
| The rest of OpenSSL, with handshakes | 7% | 6% | 8% |
| HTTP client, signer, scheduler and fetch queue | 9% | 9% | 13% |
| Page faults | 7% | 2% | 0% |
| zstd | 10% | 7% | 5% |
| Passes: finding and decoding pages and outlines | 8% | 6% | 0% |
| Passes: clones, and the rest of the host's work | 7% | 5% | 0% |

**A GET still costs about 110 µs, against 43 for a minimal client in a closed loop.** No function of our client exceeds 1%, so we found nothing to remove short of replacing OpenSSL's record layer.

| Idea | Finding |
|---|---|
| Prefer AES-128 to AES-256 | 3.9 against 3.6 GB/s, so 0.6% of a wake. Not adopted. OpenSSL did not use these cores' VAES instructions. |
| Our own record layer, which decrypts into the body | It would save an estimated 5%, and make us the owners of cryptographic code. Not built. |
| Encrypt a large write from the caller's buffer | Copies were 22% of the local store's samples. Two of them are gone, but its CPU time per `uuid` wake stayed within the noise: 11.6 ms before, 11.2 to 11.9 after. |

Warm reads of that commit seemed up to a third slower than those of `f749712`. But `bench/run` preallocates no memory for a `NODE_BINARY`, and one build varies by 20% between runs. With equal settings on one core, it served 33,200
and 34,700 reads/s against 31,300 and 37,300. The request handler's share of the samples rose from 24 to 26%.
