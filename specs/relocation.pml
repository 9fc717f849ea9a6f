/* M1 to M5 and N5: a database moves to another bucket and back, while it is written, deleted and
 * created again, relocations are cancelled, and collectors and lookups run. Each store request is
 * one step, a failed CAS ends its process, and a pause includes a write that lands late. */

#include "rules.inc"

#ifndef MOVER_COUNT
#define MOVER_COUNT 2
#endif
#ifndef FINISHER_COUNT
#define FINISHER_COUNT 3
#endif

mtype = {TOMBSTONE, LIVE, OWNED, FROZEN};
/* The name's manifest in each bucket. A frozen one names a revision of the other bucket. */
mtype kind[2] = {LIVE, TOMBSTONE};
byte revision[2], target_revision[2];
byte storage_id[2] = {1, 0};
bit snapshot_lsn[2];

byte entry_etag;
bit entry_bucket;

/* Ids 1 and 2 are those of the two databases. */
#define MAKE_STORAGE_ID(bucket, tombstone_revision) (4 + 2 * (tombstone_revision) + (bucket))
#define HAS_BIT(mask, index) (((mask) >> (index)) & 1)
/* By LSN, the set of storage ids that have that snapshot's layers. */
int layers[2] = {2, 0};

/* What clients know. */
bit acknowledged_lsn;
bool is_deleted, is_recreated;

#define IS_LIVE(bucket) (kind[bucket] == LIVE || kind[bucket] == OWNED)

proctype MoveDatabase(bit source) {
  byte source_id = storage_id[source], tombstone_revision, source_revision;
  bit lsn;
  entry_bucket == source || NO_M1_FINISHED;
  atomic { kind[1 - source] == TOMBSTONE || NO_M1_FINISHED; tombstone_revision = revision[1 - source] };
  atomic {
    storage_id[source] == source_id && (kind[source] == LIVE || (NO_M2_OWNER && kind[source] == OWNED));
    source_revision = revision[source]; lsn = snapshot_lsn[source]
  };
  layers[lsn] = layers[lsn] | (1 << MAKE_STORAGE_ID(1 - source, tombstone_revision));
  atomic {
    revision[source] == source_revision || (NO_M2_COPIED && kind[source] == LIVE);
    revision[source]++; kind[source] = FROZEN; target_revision[source] = tombstone_revision;
    source_id = 0; tombstone_revision = 0; source_revision = 0; lsn = 0
  }
}

proctype FinishRelocation(bit source) {
  bit target = 1 - source, lsn = snapshot_lsn[source], seen_bucket;
  byte source_revision = revision[source], tombstone_revision = target_revision[source], seen_etag;
  bool is_committed;
#if NO_M4_READ_ORDER
  atomic { seen_bucket = entry_bucket; seen_etag = entry_etag };
#endif
  atomic {
    if
    :: revision[target] == tombstone_revision || (NO_M3_REVISION && kind[target] == TOMBSTONE) ->
       revision[target]++; kind[target] = LIVE; snapshot_lsn[target] = lsn;
       storage_id[target] = MAKE_STORAGE_ID(target, tombstone_revision)
    :: else
    fi;
    is_committed = storage_id[target] == MAKE_STORAGE_ID(target, tombstone_revision)
  };
#if !NO_M4_READ_ORDER
  atomic { seen_bucket = entry_bucket; seen_etag = entry_etag };
#endif
  if
  :: !is_committed && (seen_bucket == source || NO_M4_ENTRY_DECIDES) ->
     atomic { revision[source] == source_revision -> revision[source]++; kind[source] = LIVE; goto done }
  :: is_committed && seen_bucket == source && !NO_M4_ENTRY_FIRST ->
     (kind[source] == FROZEN && target_revision[source] == tombstone_revision) || NO_M4_RECHECK;
     atomic { entry_etag == seen_etag -> entry_etag++; entry_bucket = target }
  :: else
  fi;
  atomic { revision[source] == source_revision -> revision[source]++; kind[source] = TOMBSTONE };
done:
  atomic { lsn = 0; seen_bucket = 0; source_revision = 0; tombstone_revision = 0; seen_etag = 0; is_committed = 0 }
}

/* One epoch with one commit. */
proctype WriteDatabase() {
  bit home;
  atomic { if :: kind[0] == LIVE :: kind[1] == LIVE -> home = 1 fi; revision[home]++; kind[home] = OWNED; acknowledged_lsn = 1 };
  atomic {
    kind[home] == OWNED -> revision[home]++; kind[home] = LIVE; snapshot_lsn[home] = 1;
    layers[1] = layers[1] | (1 << storage_id[home]); home = 0
  }
}

/* name_reservation.pml has the steps of N1 to N3, which are one here. */
proctype DeleteAndCreate() {
  bit home;
  atomic {
    if :: kind[0] == LIVE :: kind[1] == LIVE -> home = 1 fi;
    revision[home]++; kind[home] = TOMBSTONE; is_deleted = true;
    storage_id[home] = (NO_M4_TOMBSTONE_ID -> 0 : storage_id[home]); home = 0
  };
  atomic {
    kind[entry_bucket] == TOMBSTONE;
    if :: kind[0] == TOMBSTONE :: kind[1] == TOMBSTONE -> home = 1 fi;
    revision[entry_bucket] = revision[entry_bucket] + (entry_bucket != home);
    entry_etag++; entry_bucket = home;
    revision[home]++; kind[home] = LIVE; storage_id[home] = 2; snapshot_lsn[home] = 0;
    layers[0] = layers[0] | 4; is_recreated = true; home = 0
  }
}

/* G5: after the cancellation, the copies are garbage. */
proctype CancelRelocation() {
  byte cancelled_id;
  atomic {
    if :: kind[0] == TOMBSTONE :: kind[1] == TOMBSTONE -> cancelled_id = 1 fi;
    revision[cancelled_id]++; cancelled_id = MAKE_STORAGE_ID(cancelled_id, revision[cancelled_id] - 1)
  };
  d_step { layers[0] = layers[0] & ~(1 << cancelled_id); layers[1] = layers[1] & ~(1 << cancelled_id); cancelled_id = 0 }
}

/* A lookup that ends with 404. A stream's collector concludes a deletion in the same way (M5). */
proctype FindManifest() {
  byte seen_etag = entry_etag;
  bit seen_bucket = (NO_M5_BY_NAME -> 0 : entry_bucket);
  kind[seen_bucket] == TOMBSTONE;
  atomic { entry_etag == seen_etag || NO_N5_RECHECK || NO_M5_BY_NAME -> assert(is_deleted) } /* existence */
}

#define IS_INTACT(bucket) (kind[bucket] != LIVE || \
  (snapshot_lsn[bucket] == acknowledged_lsn && HAS_BIT(layers[acknowledged_lsn], storage_id[bucket])))
/* M2: a lookup that has found a frozen manifest reads the target at any later time, without the catalog. */
#define IS_ACCEPTED_TARGET(bucket) (IS_LIVE(bucket) || (NO_M2_LIVE_TARGET && kind[bucket] == FROZEN))
#define IS_CURRENT(bucket) (!IS_ACCEPTED_TARGET(bucket) || \
  ((kind[bucket] == OWNED || snapshot_lsn[bucket] == acknowledged_lsn) && is_deleted == is_recreated))
#define IS_REACHABLE(bucket) (!IS_LIVE(bucket) || entry_bucket == bucket || kind[entry_bucket] == FROZEN)

init {
  byte mover_count, finisher_count;
  bool has_lookup;
  atomic {
    run CancelRelocation();
    if :: run WriteDatabase() :: run DeleteAndCreate() fi
  };
  do
  :: atomic { mover_count < MOVER_COUNT && (IS_LIVE(0) || IS_LIVE(1)) -> mover_count++; run MoveDatabase(IS_LIVE(1)) }
  :: atomic { finisher_count < FINISHER_COUNT && kind[0] == FROZEN -> finisher_count++; run FinishRelocation(0) }
  :: atomic { finisher_count < FINISHER_COUNT && kind[1] == FROZEN -> finisher_count++; run FinishRelocation(1) }
  :: atomic { !has_lookup -> has_lookup = true; run FindManifest() }
  :: assert(!(IS_LIVE(0) && IS_LIVE(1))) /* single-writer */
  :: assert(IS_CURRENT(0) && IS_CURRENT(1)) /* linearizability */
  :: assert(IS_INTACT(0) && IS_INTACT(1)) /* durability */
  :: assert(IS_REACHABLE(0) && IS_REACHABLE(1) && (is_deleted == is_recreated || !(IS_LIVE(0) || IS_LIVE(1)))) /* existence */
  od
}
