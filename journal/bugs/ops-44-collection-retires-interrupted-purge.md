# Garbage collection retired an interrupted purge without erasing its log

**Found by.** The independent check of the fixes to the operator's tools.

**Symptom.** A node crashed during a purge, the name was reused, and a collection pass ran. Repeated purges got 404, and the rows stayed in the log.

**Cause.** The collector deleted the purge hint and the database record, but never erased log records.

**Fix.** Before it purges a database that has a purge hint, the collector performs G6. It skips that for a storage id that a live database has left.

**Tests.** The script `ops-44`, and `Purge.CollectionOfAHintKeepsTheLogOfALiveDatabase`.

**Cost and limits.** One request per collected database. The objects of an interrupted purge remain while a running node of any region is unreachable.
The purge of a fork's source had the same mistake (ops-48).
