# Tests failed at random because of their ports

- **Found by:** the independent check of the operator's tools, whose healthy node on port 1719 never became ready.
- **Symptom:** A script waits for a node until its timeout.
- **Cause:** `allocatePort` chose among 36,000 ports, and `fetch()` refuses 19 of them. From reading: two test processes could also choose one
  port before its server listened, and the end-to-end tests used ephemeral ports, which any outgoing connection could take.
- **Fix:** One allocator for all JavaScript tests. It starts at 10081, and reserves each port among processes with an abstract Unix socket.
- **Tests:** `tests/history/faults/ports.test.ts`.
