# Replicas and copies on a bucket in trouble

## Problem

A reading of the code after [the collapse of the first peak](whole-peak-on-disks.md) named three feedback loops. Each was measured alone, in simulated time, with two nodes 100 ms apart and the profile `standard`.
The tests are in `tests/database/replica_overload_test.cc`.

| Loop | Trigger | Measure | c6889ed0 | Now |
|---|---|---|---|---|
| A late heartbeat ends a working channel | The owner's heartbeats fail for 7 s, and its log works | GETs of the log; reads with a bound of 300 ms that the replica served | 411; 65% | **0; 100%** |
| A replica that is cut off sweeps without a pause | A partition, and 10 reads/s with a bound of 3 s | GETs of the log in 20 s | 2,492 | **1,404** |
| | The same without reads | In 19 s | 2,335 | **316** |
| A failed replica restarts at the next read | Its reads of the log fail, with 20 reads/s | GETs in 30 s | 4,422 | **361** |
| A failed copy restarts at the next miss, from its first byte | The third chunk fails, with 5 reads/s for 40 s | GETs of 4 MiB | 207 | **8** |
| Admission tests the local bucket | See below | | Not a loop | Unchanged |

No rule of the protocol has changed. F3 and F4 say what proves freshness, and these changes only choose when to try which.

## The channel

It ended with the owner's heartbeat because [an owner without the store](bugs/core-25-replica-keeps-owner-without-store.md) cannot notice its takeover. Such an owner proves no probe either.
So a channel now ends only if the heartbeat has stopped and no new probe has been proved for 6 s, which is above the time between proofs on the slowest store that still serves.

**Cost:** a replica leaves an owner without the store up to 4 s later, and forwards its reads meanwhile. A channel is still not opened while the heartbeat has stopped.

## Sweeps

| Option | Verdict |
|---|---|
| Only for a read that finds the replica too old | Each bound's end would make reads wait. Not built. |
| Skip the sweeps for a bound that is shorter than a sweep | Sweeps are serial, so their rate already falls with the latency. A read is also satisfied by any sweep that begins after it. Not built. |
| **When a read finds half of its bound used, and otherwise every 5 s** | Frequent reads are served as before. |

A failed sweep or manifest read is repeated after 50 ms, doubling to 1 s. `replicate_through_store` still sweeps without a pause.

**Cost:** the first read after a pause waits for a sweep, 592 ms in the test, where it took none. A read without a bound can see a state up to 5 s older.

## Restarts and copies

A replica that has failed for good restarts after 10 s, and one whose first manifest read has failed after about 1 s.
A failed copy keeps its chunks as an extent, and the next attempt reads them from the disk. It waits 1 s, doubling to a minute, and fetches nothing while its own bucket is overloaded.
Retrying the chunk in place was rejected: one distant bucket would hold all eight copying fibers.

## Admission is no loop

100 replicas of 3 MB started within 20 s, and each got 50 random lookups, while the home bucket answered later:

| Added delay | GETs of packs | Of layers | Of manifests | Served by replicas | Failed, of 5,000 |
|---|---|---|---|---|---|
| 0 | 773 | 3,314 | 600 | 52% | 0 |
| 300 ms | 352 | 962 | 329 | 9% | 0 |
| 600 ms | 461 | 1,692 | 379 | 17% | 2 |

The requests fall, because the [load shedder](store-overload.md) of the home bucket already paces every ranged GET from another region. The two failures were not traced.
Refusing the replica as well would save one GET of a manifest, and would leave a region without its reads when the primary is down.
