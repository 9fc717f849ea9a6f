# An abandoned undelete reverts a later deletion (ops-130)

- **Found by:** the independent check of the operator's tools.
- **Symptom:** A client abandoned an undelete whose store request was slow, repeated it on another node, and deleted the database. The first request made it live again.
- **Cause:** An undelete never checked whether its client was connected.
- **Fix:** It checks before it registers the database, and otherwise discards its objects like any failed fork. A registration that has started is not cancelled, so a store delay within it can still take effect late.
- **Cost:** The client must stay connected during an undelete.
- **Test:** `restore/abandoned-undelete-never-commits.slow.js`.
