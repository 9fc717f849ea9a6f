# A wake during a stream rotation sealed the node's own stream (core-508)

- **Found by:** an independent check of 0.4.0 (a model), with a read during the release of a retained claim.
- **Symptom:** The other databases of the previous stream got 504 and lost their sessions.
- **Cause:** The wake applied C4 only to the live stream, and took the previous one, which was still running, for a failed owner's.
- **Fix:** C4 applies to every running stream of the node. Its argument is unchanged: a primary with unflushed commits closes only when its stream has stopped. A wake now also finishes a running release first.
- **Tests:** `database.StreamRotation.WakeDuringTheReleaseOfARetainedClaimSparesThePreviousStream`, and `failover/wake-during-rotation-spares-stream.manual.js`.
