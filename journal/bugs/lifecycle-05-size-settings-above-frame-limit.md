# Size settings could exceed a peer frame

- **Found by:** the independent checks of release 0.2.0, from reading `CheckRanges`.
- **Symptom:** A node accepted a `max_request_bytes` or `max_result_bytes` of 64 MiB or more, although a request or result above the frame size cannot be forwarded.
- **Cause:** `CheckRanges` did not compare them with `kMaxFramePayloadSize`.
- **Fix:** A node refuses to start if either exceeds 63 MiB, which leaves 1 MiB for the envelope (4e95234).
- **Tests:** `tests/regressions/memory/start-refuses-sizes-above-frame-limit.js`.
- **Cost and limits:** A configuration of 0.2.0 with a higher value must be changed before the upgrade.
