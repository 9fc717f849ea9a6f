# An idle node kept the memory of its runahead clones (stress-21)

- **Found by:** the independent check of the memory fixes.
- **Symptom:** After a minute of transfers and scans, an idle node with 256 MiB refused a read of 16 MB in 70 of 70 attempts.
- **Cause:** Each thread keeps up to 32 MiB of cleared sandbox memories for its next clones, and nothing freed them. The first guess was a fragmented heap, but
  `smaps` showed 27 such memories with about 80 MiB, and no open SQL connection.
- **Fix:** A thread frees them whenever memory pressure or a refusal trims its heap.
- **Tests:** `tests/regressions/memory/transfers-release-memory.slow.js`. In 8 of 8 runs, the first or second attempt now succeeds.
- **Cost and limits:** Under memory pressure, clones fault their pages in again every 200 ms. That was not measured.
