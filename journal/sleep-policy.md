# When a database sleeps

## Problem

A sleep and the next wake cost a release PUT, a claim PUT and at least one GET of latency. Staying awake costs memory, and adds to the
databases that a drain must release or a crash leaves for takeover.

## Method

`sleep_policy_experiment IDLE_TIMEOUT_SECONDS MAX_OPEN_DATABASES` runs one node with 300 small databases on `standard` in virtual time, for
40 minutes after 20 of warm-up. Gaps between bursts are lognormal with median 3 min and σ = 2. A burst has 5 requests on average, and 70% only read.
This traffic is an assumption, not a trace. Each policy gets the same 928 bursts. PUTs exclude the log and heartbeats.
The runs predate wake packs. Blocks stay cached, so a wake costs only its manifest GET, which understates the latency of a large database.

| Policy | Bursts that wake | PUTs per burst | First request, mean ms | Owned databases |
|---|---|---|---|---|
| Timeout 5 s | 98% | 2.78 | 24.2 | 4 |
| **Timeout 30 s** | 83% | 1.96 | 20.7 | 13 |
| Timeout 2 min | 59% | 1.64 | 15.8 | 37 |
| Timeout 10 min | 27% | 0.99 | 8.1 | 111 |
| Pressure only, room for 100 | 34% | 1.11 | 9.4 | 90 |
| Never | 2% | 0.43 | 1.0 | 267 |

5 s splits bursts. Sleeping under pressure alone lies on the same curve as the timeouts: it is a timeout that the capacity chooses.

## Choice

The default is 30 s, or earlier under pressure. Going to 10 minutes halves these PUTs, which extrapolates to $7 an hour at 417 bursts/s,
but a node owns 8.5 times as many databases. Their latency improves only while their pages stay cached. In `idle-memory`, ten operations
left 15 MiB cached for each 2 GB database, so the cache could not hold 4,000 of them. An owner whose pages and packs were evicted then
pages on demand, which by estimate is slower than a wake that fetches the packs.

`ownership_timeout` is the alternative, for nodes with a large cache: after `idle_timeout` the primary closes its connections and keeps its
epoch. It releases when a timeout of that length does, so it was not run separately. Once its tail is flushed, it makes no request.

Deferring the claim of a read-only wake was not built. The first read already does not wait for the claim. Without it, every later
linearizable read needs a manifest GET, 25 ms instead of none. Claiming on the second request would save 2 PUTs only in the 20% of bursts
that have one request, by estimate 0.3 per burst.
