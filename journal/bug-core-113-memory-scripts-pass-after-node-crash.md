# Memory scripts passed after the measured node had died (core-113)

- **Found by:** The second independent check of the memory fixes.
- **Symptom:** The scripts of core-71, core-73 and core-92 passed after a SIGKILL of their node.
- **Cause:** `readMemoryMib` returns 0 for a process that has exited, and core-92 checked only uploaded bytes.
- **Fix:** They fail if the node has exited. By reading, `known-04-cold-scans-exceed-memory-limit` still has this gap.
- **Tests:** Each of the three failed in a run that killed its node.
