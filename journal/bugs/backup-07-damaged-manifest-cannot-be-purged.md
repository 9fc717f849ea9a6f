# A damaged manifest blocked a purge

**Found by.** The independent check of backup and restore.

**Symptom.** One changed bit in a manifest failed its purge. In a deleted manifest, it also failed the listing of all deleted databases, and the undeletion of others of that name.

**Cause.** Each of these first decoded every manifest that it met.

**Fix.** A damaged deleted manifest is skipped, and purged by the storage id in its path. For a live one, the purge finds the ids in the database records, cancels relocations, stops the stream of
any node that may own it (C6), and replaces it with a tombstone. Closing only that primary was rejected: it must release its log records, which loses acknowledged writes if the purge then fails.
A purge also erases the layers of a database whose record is lost.

**Tests.** The script `backup-07`, and `tests/collection/purge_test.cc`.

**Cost and limits.** The purge of a damaged live manifest reads every database record of the bucket within 2 minutes, needs every running node, and makes the owner's other databases fail over. A missing manifest, a damaged catalog entry or a damaged record still gives `CORRUPT`.
