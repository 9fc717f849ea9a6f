# The stall of warm reads on one thread

## Problem

In 5 of 12 runs of R1 on one thread, [p99 at half load was 15 to 59 ms](target-measurements.md) instead of about 1 ms. The guesses were a lease lapse,
a background job on the only worker, and the generator's threads taking the node's CPU. All three were wrong.

## Method

Release 0.1.0 ran `reads --databases 1 --seconds 5` 14 times on two VMs of 8 cores, 8 times unpinned and 6 times pinned. A real-time process
sampled the worker's run time, run queue delay and kernel wait channel every 10 ms.

## Two causes

**The descriptor table.** In every run the worker slept in `synchronize_rcu` two or more times, for 10 to 30 ms each, while the clients
connected. Linux doubles a process's descriptor table when it is full, and waits for an RCU grace period if the process has several threads.
Other threads that need a descriptor wait too. That happens at 64, 128, ... 16,384 descriptors, so also in a node's first wake storm and in its first takeover.
`ReserveDescriptors()` now grows the table before any thread exists, which costs at most 1 MiB of kernel memory. Four later runs had no such sample.
The closed loop's slowest request went from 52-93 ms to 54-69 ms; it also waits for 511 other new connections.

**"Half load" was not half.** The table had finished growing before the open-loop phase, and the worker was never blocked in that phase. The VM's
speed changes within seconds, and the phase's rate is half of what the previous 5 s served:

| Closed loop, reads/s | Runs | Open-loop p99, ms | Worker's run time in its busiest 115 ms |
|---|---|---|---|
| 32,000 to 37,000 | 5 | 0.6 to 2.7 | 83 to 95 ms |
| 37,000 to 44,000 | 6 | 3.0 to 11.6 | 91 to 108 ms |
| 47,000 | 2 | 10 and 11 | 105 and 116 ms |
| 55,000 | 1 | 30 | 114 ms |

The worker waited for a CPU for at most 13 ms of any such interval, and not at all in the worst run. After a fast closed loop it was simply saturated for a while. Half the
peak rate already takes 60 to 65% of a core, because batches are smaller. Two runs also had bursts of steal time. We infer that the earlier runs
had the same cause, but they were on another machine and were not sampled. `--rate` gives a load that does not depend on the first phase.
