# One stalled takeover blocked those of a healthy bucket (core-75)

- **Found by:** the independent check of the core.
- **Symptom:** A node crashed while the former bucket of a moved database refused PUTs. Another database with a tail of 1.5 MB got 503 until that outage ended.
- **Cause:** The takeover of the moved database kept the node's only permit for large tails while it retried its upload.
- **Fix:** Takeovers that need another region's bucket have their own permits: a quarter as many, and at least one.
  A timeout was rejected, because a large tail could then never be recovered on a slow link.
- **Cost:** The memory of those additional tails. From 2 GiB of `memory_limit`, fewer moved databases with large tails are recovered at once.
- **Limits:** Moved databases still wait for each other. So do local ones if their bucket refuses the PUTs of only some databases.
  At format level 1, all takeovers also share 128 upload permits.
- **Test:** `memory/stalled-takeover-blocks-no-other.slow.js`.
