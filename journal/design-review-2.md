# Second design review: features in combination

Takeover without a flush, relocation, restorable deletion, revocation, optimistic writes and layer format 2 were written at the same time,
each with its own tests. This review read the code of each pair for lost writes, stale reads and leaks. It found three faults.
Each has a simulation test that failed before the fix. No rule of the protocol changed.

## Faults

| Pair | Fault | Fix | Test |
|---|---|---|---|
| Purge and relocation | An owner built its permanent tombstone from an empty snapshot, which dropped the storage id, contrary to M3. If the relocating node had crashed between M3 and M4, the next reader of the frozen source took the relocation for cancelled and unfroze it. The purged database was live again, without the writes made after the relocation. | Start from the stored snapshot. | `Relocation.PurgeBeforeTheCatalogUpdateDoesNotUnfreezeTheSource` |
| Undeletion and relocation | The purge marker of a deleted database was looked up by its id, not its storage id. The first storage id equals the id, and gets a marker when the database leaves. After a return to its first bucket, a deleted database could be neither listed nor undeleted. No failure was needed. | Use the storage id. | `Relocation.DeletionIsRestorableAfterAReturnToTheFirstBucket` |
| Import and the format level | Only the storage engine's copy of the options knew the cluster's level. An import used the node's copy, and wrote layers of version 2 at level 1. Nodes of 0.1.0 cannot read those, during the upgrade or after a rollback. | Bind the level before the options are copied. | `MixedCluster.StoresVersion2OnlyIfEveryNodeReadsIt` |

The first test of the purge passed without the fix. The deleting node looks the name up to confirm the tombstone, so it unfroze the source itself and
then deleted it too. The old state was live only between those steps. The test now crashes that node before the lookup.

The first two faults have one cause: `StorageId` and `DatabaseId` are the same type, and equal until a relocation. Distinct types would have made the second a compile error.

## What holds

`tests/collection/inherited_tail_test.cc` tests the first two rows. The others come from reading the code and its existing tests.

| Pair | Why it holds |
|---|---|
| Inherited tail with fork, export, restore, deletion or relocation | A tail exists only with an owner. Each operation first has the owner flush or release, and a flush covers the whole tail. Fork and export share that step. |
| Inherited tail and collection | The tail's position is (owner's epoch, its last LSN). Until it is flushed, the floor is at most (that epoch, the snapshot's LSN). Each claim stores it again under the new epoch. |
| Inherited tail and the format level | A takeover at level 1 flushes, and the level never falls. A node that has not seen the level rise still reads a tail. |
| Inherited tail and replicas | A subscriber gets the records from the owner's memory. A follower of the store applies the tail before its sweep. |
| Restore and optimistic writes | A restore is a commit under the write lock. An unlocked transaction regains the lock only if the last appended LSN is still its base, which counts unconfirmed bulk commits too. |
| Repeated execution and earlier commits of a program | The first commit retains the lock for the rest of the program, so a program that has committed is never repeated. |
| Restore with replicas, wake packs and pooled connections | LSNs keep rising. Packs are matched by layer fingerprint, and SQLite's page cache by LSN, not by the restored change counter. The schema cookie rises. |
| Restore and retries | An unknown outcome is not retried, so a second restore cannot erase later writes. |
| Revocation with hints and relocation | A hint only selects a node. The copy that answers checks the token against its own manifest. The freeze is a CAS, and M3 copies the revocation time. |
| Hints with creation and deletion | A hint keeps the tombstone's revision and its other fields. |
| Fork and relocation of its source | The pin is stored before the source's manifest is checked, and the old storage id is collected only after its tombstone. |
| History parts with collection and relocation | They have their flush's position, so both treat them like its layer. |

## Risks left

These come from reading, and have no test here.

- At format level 1 a deletion is permanent, and the response does not say so. That includes a cluster held by `max_format_level = 1`, and a node that has not yet seen the level rise.
- After a crash between M3 and M4, a wake in the new region does not finish the relocation. The source stays frozen until a collection pass or a lookup through the catalog.
- Since fixed: a fork at an earlier commit copied its source's current wake packs, whose later pages a purge of the source did not erase. It now copies none.
- `StorageOptions::get_format_level` defaults to the newest level, so a new writer that builds its own options would repeat the import's fault.

Not examined: the Spin models, the sandbox, the scheduler, stream resumption, and the bytes of layers and peer messages against a real 0.1.0 node.
