# Restorable deletion

## Problem

A tombstone dropped the snapshot, and a reuse of the name replaced the tombstone. The layers stayed for an hour, but nothing listed them, and the log tail
was discarded. So `DROP TABLE` could be undone for 24 hours, and `DELETE` of the database not at all.

## Options

| Option | PUTs beyond the tombstone | Why not |
|---|---|---|
| Keep the name reserved for the period | 0 | Test suites and platforms delete and create one name at once. |
| Fork to a hidden name, then delete | 4 or more | It loses the writes between the fork and the tombstone, and the history. |
| Store a copy of the manifest, then the tombstone | 1 | The copy of a deletion that lost its compare-and-swap can land after that of the one that won. |
| **Keep the snapshot in the tombstone, then copy it** | 2, and a flush if the database is awake | Chosen. Every copy has the same content, so any node can finish the work. |

An undeletion is a fork with a new id. Reviving the old id would keep commit tokens valid, but garbage collection relies on an id's phase only advancing.

Without an id, an undeletion is refused if several databases had the name. Taking the newest could give one tenant's data to another.

## Found on the way

- A collector that found a tombstone while raising `min_retained_version` went on to delete, since a deleted database retained nothing. That would now remove
  layers that an undeletion can still pin (D3).
- Deleting the copy cannot serve as the purge: a paused node can store it again after the layers are gone. The marker of D2 is permanent.
- A deletion used to close a failed owner's stream without reading it. It now needs the takeover, and only a purge keeps the short path.

`deleted_databases.pml` violates an assertion without D3 and without the marker.
