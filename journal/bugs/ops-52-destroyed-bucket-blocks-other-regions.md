# A destroyed bucket blocked listings and purges in all regions (ops-52)

- **Found by:** the independent check of the operator's tools.
- **Symptom:** After the loss of a regional bucket, listings and every purge failed. A node started neither without the region's entry nor with an empty bucket.
- **Cause:** Those requests need every bucket, and the default bucket records the destroyed one's id. The manual had no steps to replace a bucket.
- **Fix:** `docs/operations.md` has them: a full stop, an empty bucket, and the deletion of the region's record. No code changed, because a node cannot tell a destroyed bucket from a wrong setting.
  The region keeps a bucket of its own: in the default bucket, the location hints would count as tombstones of the lost databases.
- **Cost:** A full stop. The lost databases give `CORRUPT` and cannot be deleted or purged. One that lost only its log keeps its layers in the other bucket.
- **Tests:** The script `ops-52`. It now performs these steps, where the original removed the entry and expected the node to start. It also checks that no lost database returns older content.
  `open/ops-52` shows the refused purge.
