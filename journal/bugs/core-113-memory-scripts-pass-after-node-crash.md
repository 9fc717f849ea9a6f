# Memory scripts passed after the measured node had died (core-113)

- **Found by:** The second independent check of the memory fixes.
- **Symptom:** The scripts of core-71, core-73, core-92 and the cold scans of known-04 passed after a SIGKILL of their node.
- **Cause:** `readMemoryMib` returns 0 for a process that has exited, and core-92 checked only uploaded bytes.
- **Fix:** They fail if the node has exited.
- **Tests:** Each of the four failed in a run that killed its node.
