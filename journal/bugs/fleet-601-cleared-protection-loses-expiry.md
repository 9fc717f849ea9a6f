# A database does not expire after its protection is cleared (fleet-601)

- **Found by:** an independent check (a model), on real processes, after the first fixes of 0.5.0.
- **Symptom:** A protected database reached `expires_at`. A `PATCH` cleared the protection while a node removed the marker, and the database stayed until a collection pass, which takes hours in a large fleet.
- **Cause:** The `PATCH` stored its marker under the same key, and the node's DELETE landed after it.
- **Fix:** The key's time is later by the manifest's revision modulo 65,536 microseconds, so a later change has another key. Release 0.4.0 reads these keys.
- **Rejected, by reasoning:** Reading the manifest again after the DELETE, which a crash or a late DELETE defeats.
- **Cost:** An expiry is up to 66 ms later. Each `PATCH` that repeats the same time adds a marker until then.
- **Test:** `Expiration.FollowsTheEndOfProtectionDuringTheRemovalOfItsMarker`.
