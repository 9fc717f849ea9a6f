# Dropping the releases before 0.3.0

## Problem

Release 0.3.0 could run beside 0.2.0 and 0.1.0. That took about 30 level conditions, a second layer writer, a second form of forwarded queries and of forwarded errors,
and two full builds in CI. About 75 regression scripts needed those binaries. Each feature had to decide what it does at three levels.

## Decision

Level 3 is the floor. Readers of every stored format stay. The writer of version 1 layers became 30 lines in `tests/storage/version1_layer.h`, so the reader keeps its property test.

A node below level 3 cannot be tolerated any more, so a starting node must tell a running old cluster from a stopped one.

| Option | Result |
|---|---|
| Refuse every bucket below level 3 | Breaks "data stored by any release opens". |
| Refuse while an old heartbeat is under an hour old, the rule that holds a level | After a crash, or in a restored copy of a bucket, the operator waits an hour for nothing. |
| Start, and evict the old nodes | One wrongly upgraded node takes a whole cluster down. |
| **Read the old heartbeats twice, `failure_timeout` apart** | Chosen. A gracefully stopped cluster costs no wait, and a crashed one 2 s. |

The check runs before the node's first heartbeat, so a refusal leaves no trace. Level 3 is stored before any data, so an old node that was only paused evicts itself, or is evicted.
An unreachable bucket fails the check only if something shows an old cluster. Otherwise a new cluster could not start during an outage.
A cluster at level 3 or above makes no further request.

The two further requests at the start of a new cluster shifted the schedule of a simulated test, which then found [a loss of data](bugs/ops-190-restored-manifest-unfreezes-source.md).

## Level 4 trailers

A copy of the level 3 mechanism would have been wrong. A level 3 string contained its fields' own trailers at the newest level, so a level 4 field nested in a level 3 field would have reached a 0.3.0 peer.
Now a string has trailers only up to its own level, and each trailer traverses the fields of all lower levels.

## The scripts

A fixture is the script's own setup, run once by the old release: 250 KB for all. The setup stays in the script as its source.
Data of up to 400 MB cannot be committed. Those scripts need only indexes whose function revision is unknown. The guest treats revision 3, which an import keeps, exactly as revision 0.
Ten of the longer converted scripts were run in both forms, and gave the same kinds of statuses, errors and delays.
The fixture scripts also pass with the clocks 400 days later. With clocks before the recording, the three that wait for the collector fail, because no grace period ends.

| Decision | Scripts, in `tests/regressions/upgrade` unless stated |
|---|---|
| Stored data: from a fixture | `open/ops-03`, `open/ops-50`, `open/ops-53`, `open/ops-83`, `open/sql-52`, `collector-finishes-old-purge`, `comparison-separates-integer-and-real`, `copy-ignores-unbuilt-index`, `drop-table-survives-stale-index`, `export-with-stale-index-imports`, `foreign-key-check-ignores-stale-index`, `foreign-key-check-reads-virtual-parent-key`, `imported-vector-index-gives-right-count`, `index-of-older-sqlite-finds-rows`, `index-on-real-default-finds-rows`, `index-rebuild-keeps-defer-foreign-keys`, `like-index-finds-blobs`, `like-index-passes-verify-and-import`, `old-export-with-stored-index-imports`, `old-replacement-keeps-collection`, `purge-ignores-former-stream`, `purge-ignores-released-pin-copy`, `purge-spares-fork-behind-old-hint`, `read-ignores-open-write-transaction`, `rebuild-keeps-transaction-of-only-client`, `redefined-collation-finds-rows`, `replica-reads-without-stale-index`, `restore-keeps-imported-index-untrusted`, `right-join-finds-duplicate-key`, `right-join-ignores-stale-table-key`, `serialized-import-with-redefined-collation-finds-rows`, `stale-index-is-rebuilt-without-a-commit`, `stale-unique-constraint-lets-writes-proceed`, `text-index-is-used-at-once`, `unbuilt-unique-index-refuses-duplicates`, `update-survives-old-stored-entry`, `vacuum-keeps-duplicate-index-entries`, `version-dependent-index-is-detected` |
| Stored data, too large: imported with stale indexes | `delete-skips-unbuilt-index`, `delete-survives-unbuilt-index`, `failed-rebuild-keeps-valid-indexes`, `foreign-key-check-starts-rebuild`, `index-rebuild-lets-writes-proceed`, `indexed-join-finishes`, `large-json-index-accepts-inserts`, `rebuild-survives-cancelled-writes`, `replica-cursor-requests-rebuild`, `replica-requests-rebuild`, `restart-after-rebuild-commits-once` |
| Mixed cluster with stale indexes: imported, with a 0.3.0 primary | `open/sql-122`, `cold-replica-survives-isolated-primary`, `forwarded-read-survives-isolated-primary`, `isolated-replica-finishes-slow-read`, `replica-of-old-primary-serves-indexed-reads`, `replica-scans-beyond-cache`, `slow-forwarded-read-finishes` |
| Mixed cluster or rollback: against 0.3.0 | `bounds-hold-across-releases`, `cursor-has-token-after-rollback`, `export-with-math-index-is-intact`, `glob-index-agrees-with-scan`, `level-rise-keeps-temporary-index`, `like-index-survives-rollback`, `outdated-node-is-not-ready`, `outdated-node-refuses-revoked-token`, `previous-release-copies-no-purged-rows`, `purge-erases-log-in-mixed-cluster`, `purge-spares-stream-of-starting-node`, `stopped-region-lets-level-rise` |
| Level 1 only held a relocation back: a proxy refuses its first PUT | `purge/damaged-manifest-reaches-primary-region`, `memory/stalled-bucket-blocks-no-other-flush`, the region mode of `memory/stalled-flushes-block-no-healthy-flush` |
| A held level: now level 3 | `purge/erases-relocation-copy-at-held-level`, `restore/deletion-is-restorable-at-every-level` |
| Level 1 had no usage: that case runs at the newest level | `failover/usage-counters-never-fall` |
| Only a running 0.2.0 node: deleted | `open/ops-70-purge-skips-previous-release-stream` |

Changes beyond the source of the data:

- `old-replacement-keeps-collection` was the mode `MIXED=1` of `lower-revision-keeps-collection`, and the upgrade in `index-of-older-sqlite-finds-rows` needed a special binary. CI ran neither before.
- `collector-finishes-old-purge` was `open/ops-90`, which checked the bucket right after a purge by 0.2.0. It now checks that this release erases what that purge left.
- `previous-release-copies-no-purged-rows` was `open/known-32`, and passes with 0.3.0.
- Four fixtures have compressible values in place of random ones. `purge-spares-fork-behind-old-hint` therefore deletes the wake packs, and `text-index-is-used-at-once` lowers the size of a bulk commit.
- 0.3.0 refuses to start above its level, so the two `outdated-node` scripts hide the level from it.
- The primaries of three replica scripts wake by a read, because a write now rebuilds the index.
- A control that needed an old binary writes with this release, or is gone.

Deleted C++ tests, all of writers or conditions of levels 1 and 2: `MixedCluster.StoresVersion2OnlyIfEveryNodeReadsIt`, `Revocation.MixedClusterStoresOnlyTheOldFormatAndStillEndsTokens`,
`InheritedTail.IsNotWrittenAtFormatLevel1` and `Usage.IsNeitherStoredNorSentBelowFormatLevel2`. `LayerLayoutTest.VersionFollowsTheFormatLevel` became `CompactsLayersOfVersion1`.
`Relocation.WakeBeforeTheFormatLevelIsKnownResumesIt` no longer expects the relocation to wait for the level.
