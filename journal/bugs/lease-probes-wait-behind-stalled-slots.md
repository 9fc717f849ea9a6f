# Heartbeats and lease probes waited behind stalled log slots

- **Found by:** not recorded. A simulation of six nodes measured it.
- **Symptom:** While the store held back the PUTs of slots, cached reads had a p99 of 0.8 to 2.9 s if a handshake took 700 ms or more.
- **Cause:** Heartbeats, probes and slots shared one connection pool. Each connection that a probe released went to a waiting slot, whose timeout closed it.
- **Fix:** c3137cc7 adds a second pool, for heartbeats and for probes that find no idle connection in the first. See [the design and its cost](../log-congestion.md#leases-beside-stalled-slots).
- **Test:** the scenario `LogStall` of `OverloadTest.EndsAfterItsTrigger`, in `tests/simulation/overload_test.cc`.
