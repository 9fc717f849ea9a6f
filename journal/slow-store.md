# Reads on a store that is slower than the lease

## Problem

A lease runs for 1 s from the time at which a store request was *sent*. With 1 s added to each request, every lease had expired when it arrived.
Every linearizable read then got 503 after 10 s, while every write succeeded. Replicas lost their freshness too, because a probe was answered only under a lease.

## Options

| Option | Result |
|---|---|
| A longer or adaptive lease | Not built. A takeover waits for the lease (T4), whose length is in the trim mark, so every failover would become slower. |
| A request proves the reads that arrived before it was sent | Chosen. It needs no clock and no format change, and F7 already used it for senders whose clock is ahead. |
| The same proof for any bounded read on the primary whose bound covers it | Rejected by reasoning. It saves one request, but lets a deposed primary serve long bounds, which the revocation rules allow only for replicas. |

The stream keeps the send time of its latest successful request. A read without a lease starts a probe at once, or shares the next one.
The publisher keeps 10 s of a replica's probes, and answers the last one that arrived before that time. This replaced F7's single held probe.
The probe's timeout was the lease's length, and is now 5 s.

## The attempt timeout

The first attempt of a PUT or ranged GET timed out after 1 s. On such a store each one failed, although the PUT landed, and a heartbeat then needed
a timeout, a retry and a read. The timeout is now three times the mean latency of small requests if that is more (`StoreMonitor`).

## Measurements

Six one-thread nodes, 180 databases with one write and one read a second each, profile `standard`, and a proxy that adds 1 s to every request for 30 s. One run on a shared machine.

| Seconds into the fault | Failed | Read p99, ms | Write p99, ms |
|---|---|---|---|
| Before | 0 | 14 | 117 |
| -1 to 2 | 0 | 1,214 | 2,576 |
| 2 to 5 | 0 | 2,131 | 2,146 |
| 5 to 10 | 0 | 1,142 | 1,113 |
| 10 to 29 | 0 | 1,166 | 1,153 |

The slower seconds are probably those in which the first attempts still timed out and filled the log's window, so that no probe could be sent.
`tests/database/slow_store_test.cc` checks delays of 1, 1.5 and 3 s: each read, local, forwarded or on a replica, takes under two requests, and no node is deposed.
`specs/hidden_pause.pml` fails if a request that was sent before the arrival counts, or if a lease runs from the answer.

## Limits

Above 5 s per request reads fail. Heartbeats failed above 2 s, until [their timeouts followed the store](false-takeovers.md#a-store-that-takes-over-2-s).
