# After a gap in the heartbeats, an outage of GETs stops commits (last-602)

- **Found by:** an independent tester (a model) of the fix of `usage-601`. Release 0.4.0 does not have it.
- **Symptom:** 8 commits in 20 s, against 2,951.
- **Cause:** After such a gap, a stream must find its trim mark or marker before it confirms a slot (`ops-70`).
- **Open.** That check stays, because it prevents a lost write. Not tried: proving the mark's presence by a conditional PUT.
- **Tests:** `open/last-602`.
