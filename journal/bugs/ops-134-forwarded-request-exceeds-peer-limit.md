# A request gets 413 only if it is forwarded (ops-134)

- **Found by:** the independent check of the operator's tools.
- **Symptom:** A request with 56 MiB of expanded stored SQL and a 9 MiB argument succeeds on the primary, and gets 413 from another node.
- **Cause:** The expanded SQL and the arguments share one peer message of at most 64 MiB.
- **Fix:** A large frame is sent in parts, and a request may have 160 MiB. See [large peer messages](../large-peer-messages.md).
- **Test:** `streams/forwarded-request-may-exceed-frame.slow.js`.
