# A write outage fails reads through the owner's regional peer (core-41)

- **Found by:** the independent check of the fix of core-30, whose script failed in 6 of 19 runs. `89ab3ce` fails alike, in 3 of 18.
- **Symptom:** While one bucket refuses PUTs, a read through another node of the owner's region gets 503. The owner still answers, also through another region.
- **Cause:** Another region reports the owner's heartbeat as stopped before the peer's own. The peer then tried a takeover, which needs a PUT.
- **Fix:** A node does not treat the stream of a stopped regional peer as abandoned while its own heartbeat is older than `failure_timeout`
  and no other node of the region can take over. It forwards the query to the owner.
- **Results:** The script passed in 50 of 50 runs, and failed in 5 of 21 without the fix.
- **Cost:** Such a node starts a takeover only after its next heartbeat. A write through it reaches the owner, and can get 504 instead of 503.
- **Limits:** A node of another region that has no route to the owner can still answer 503, which O8 permits.
- **Tests:** `store/reads-survive-write-outage-of-one-bucket.slow.js`, which again requires the read through every node, and `Membership.NodeThatCannotWriteDoesNotAbandonItsStoppedRegionalPeer`.
