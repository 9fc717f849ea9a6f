# Rows that were vacuumed before a fork outlive the source's purge (ops-110, open)

- **Found by:** the independent check of the operator's tools.
- **Symptom:** A table is dropped, and the database is vacuumed, forked and purged. Objects in the store still hold the table's rows.
- **Cause:** The fork pins whole layers, with their superseded pages and log records, and copies wake packs from the source's last sleep.
- **Why it is open:** Erasing them needs a rewrite of immutable layers that a live fork reads. No fix was tried. An export and import gives a copy without the rows.
- **Test:** `open/ops-110`, which is expected to fail.
