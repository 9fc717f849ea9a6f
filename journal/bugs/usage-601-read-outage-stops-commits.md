# An outage of GETs stopped commits (usage-601)

- **Found by:** an independent check (a model) of the third fix of ops-70. No release had it.
- **Symptom:** With one commit every 2 s and every GET throttled, 8 of 8 commits failed, with 504 after 20 s or 503. With GETs of 3 s, each took 2.9 s. Release 0.4.0 took 10 ms in both cases.
- **Cause:** A slot that started without a lease waited for a GET of the stream's trim mark. An idle stream renews its lease by GETs, so their outage caused that wait and also prevented its end.
- **Fix:** A purge can miss a stream only if its node counts as down, and the loss of a lease does not imply that. The GET now follows a gap in the node's own heartbeats, which are PUTs.
  It also runs if the stream has a lease, so that it has finished before a later outage of GETs.
- **Rejected:** A create-only PUT of the marker in place of the GET. It would store the lost marker again, and a retry after a lost reply could not tell that from an intact one.
- **Cost:** One GET per stream and lease duration during a gap, and one after it. If GETs fail from the gap on, commits without a lease still waited (`last-602`).
- **Tests:** `store/commits-survive-outage-of-reads.js`, and the scripts `ops-70` for the check itself.
