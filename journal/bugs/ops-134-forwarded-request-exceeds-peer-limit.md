# A request gets 413 only if it is forwarded (ops-134, open)

- **Found by:** the independent check of the operator's tools.
- **Symptom:** A request with 56 MiB of expanded stored SQL and a 9 MiB argument succeeds on the primary, and gets 413 from another node.
- **Cause:** The expanded SQL and the arguments share one peer message of at most 64 MiB.
- **Why it is open:** A larger message changes the peer protocol, and a lower limit refuses requests that work. Sending the texts unexpanded or in fragments changes the protocol too. The 413 precedes every statement of the request. No fix was tried, and `docs/limits.md` now states it.
- **Test:** `open/ops-134`, which is expected to fail.
