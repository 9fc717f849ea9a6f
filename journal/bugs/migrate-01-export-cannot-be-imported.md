# An export with a missing function could not be imported

## Found by

The independent check of backup, import and export.

## Symptom

A database with `DEFAULT (uuid())` or a `REGEXP` view was exported, and the import refused that backup.

## Cause

SQLite creates such objects without resolving their functions, and the import's check is stricter.

## Fix

An export whose schema fails that check has a nonzero byte 96 in its header, and the import of such a file checks only its tables and
indexes. Refusing the `CREATE` was rejected, because existing databases would stay without a restorable backup.

## Tests

The regression script `migrate-01`.

## Cost

An export compiles the schema before its first byte. Files that 0.2.0 exported have no marker.
