# A `backup_store` that ignores conditions was accepted (spec-505)

- **Found by:** an independent check (a model), on release 0.4.0.
- **Symptom:** A late PUT replaced a record, and a restore had 0 of 20 rows.
- **Cause:** `CheckConditionalWrites` never ran for this bucket.
- **Fix:** A wrapper refuses every write until the check has passed, and a fiber repeats it through an outage. A failure within 3 s prevents the start. Reads pass, because restored databases need them.
- **Cost:** A start takes up to 3 s longer with a distant or unavailable `backup_store`.
- **Tests:** `backup/unsuitable-store-gets-no-backup`.
