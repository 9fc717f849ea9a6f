# A write outage fails reads through the owner's regional peer (core-41, open)

- **Found by:** the independent check of the fix of core-30, whose script failed in 6 of 19 runs. `89ab3ce` fails alike, in 3 of 18.
- **Symptom:** While one bucket refuses PUTs, a read through another node of the owner's region gets 503. The owner still answers, also through another region.
- **Cause, from reading:** Another region reports the owner's heartbeat as stopped before the peer's own. The peer then tries a takeover, which needs a PUT.
- **Fix:** None was tried. O8 permits the 503.
- **Tests:** `tests/regressions/open/core-41-*.js`. The script of core-30 no longer requires that read, and now requires every node to be ready.
