# `wakedb_worker_utilization` omitted stolen and throttled time

- **Found by:** the analysis of [the whole peak](../whole-peak-on-disks.md), where one node's host took 3.1 of its 8 cores.
- **Symptom:** A saturated node on a slow virtual machine never reached the 80% at which it declines wakes. That is inferred, because we cannot inject stolen time.
- **Cause:** The busy time came from the kernel's schedstat, which leaves out stolen and throttled time.
- **Fix:** 90c31494 takes the larger of the kernel's count and the time outside idle polls. See [the design](../wakes-on-second-node.md#design).
- **Test:** `RealRuntime.BusyTimeIncludesTheTimeInFibersThatTheKernelDoesNotCount`, which uses a thread's sleep in place of stolen time.
