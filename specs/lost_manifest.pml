/* D4, G5, M1, M4, N4, N6 and N7 with one lost object: the name's manifest or tombstone in either of two
 * buckets, which a hint, a relocation or a creator can replace. Each store request is one step, a
 * failed request ends its operation, and a pause includes a write that lands late. A paused
 * operation runs beside a sequence of others. */

#ifndef OPERATION_COUNT
#define OPERATION_COUNT 5
#endif

mtype = {MISSING, TOMBSTONE, LIVE, FROZEN};
typedef Manifest {
  mtype kind = MISSING;
  /* An initial tombstone has revision `creation_time` + 1. Storage id 0 names no database. */
  byte etag, revision, creation_time, target_revision, storage_id;
  bool has_revocation_time
};
Manifest stored[2];
byte entry_etag;
bit entry_bucket;

/* Clocks may be wrong, but two readings differ by more than the number of revisions. */
#define CLOCK_STEP 8
#define ID_COUNT (8 * CLOCK_STEP)
byte min_time = 2 * CLOCK_STEP, max_time = CLOCK_STEP;

#define MAKE_STORAGE_ID(bucket, tombstone_revision) (2 * (tombstone_revision) + (bucket))
/* From format level 3, revision 1 was the creator's placeholder. */
#define FIRST_STORAGE_ID MAKE_STORAGE_ID(0, 2)
#define HAS_ID(set, id) ((set[(id) / 8] >> ((id) % 8)) & 1)
#define ADD_ID(set, id) set[(id) / 8] = set[(id) / 8] | (1 << ((id) % 8))
byte purged_ids[ID_COUNT / 4];
/* The storage id of the last record in each bucket. */
byte recorded_id[2];

/* The state if nothing were lost. `live_id` is 0 after the deletion. */
byte live_id;
bool is_frozen[2], has_loss, has_relocated;
/* N4 protects release 0.2.0 only from a hint whose writer has read the current entry. */
bool has_hint_writer, has_unchecked_tombstone;
/* N6 misses its tombstone, so the name can seem free. The layers must still be kept. */
bool has_late_creator;
bool has_creation_marker;
byte running_count;

#define NAMES_NO_DATABASE(bucket) (stored[bucket].kind == TOMBSTONE && stored[bucket].storage_id == 0)
#define IS_PLACEHOLDER(bucket) (NAMES_NO_DATABASE(bucket) && !stored[bucket].has_revocation_time)
/* N7: the creation marker names revision 2 in bucket 0, unless an earlier release created it. */
#define HAS_CREATION_MARKER(bucket) (has_creation_marker && (bucket) == 0 && \
  NAMES_NO_DATABASE(0) && !IS_PLACEHOLDER(0) && stored[0].revision == 2)
#define IS_REPLACEMENT(bucket, earlier_revision) (NAMES_NO_DATABASE(bucket) && \
  ((earlier_revision) > stored[bucket].revision || (earlier_revision) <= stored[bucket].creation_time))
#define MAY_DELETE_LAYERS(ignores_replacement, ignores_placeholder) (entry_bucket != bucket || \
  ((!is_replacement || ignores_replacement) && (!is_placeholder || ignores_placeholder)))
#define REQUIRE(condition) if :: (condition) :: else -> goto done fi
#define SWAP(bucket) stored[bucket].etag++; stored[bucket].revision++
#define READ_ENTRY seen_bucket = entry_bucket; seen_entry_etag = entry_etag

inline SwapEntry(new_bucket) {
  REQUIRE(entry_etag == seen_entry_etag);
  entry_etag++; entry_bucket = new_bucket;
  has_unchecked_tombstone = has_unchecked_tombstone || has_hint_writer
}

inline CreateTombstone() {
  if
  :: stored[bucket].kind == MISSING ->
     if
     :: NO_G5_WALL_CLOCK
     :: !NO_G5_WALL_CLOCK -> max_time = max_time + CLOCK_STEP; stored[bucket].creation_time = max_time
     :: !NO_G5_WALL_CLOCK && has_loss && min_time > CLOCK_STEP ->
        min_time = min_time - CLOCK_STEP; stored[bucket].creation_time = min_time
     fi;
     stored[bucket].kind = TOMBSTONE; stored[bucket].revision = stored[bucket].creation_time; SWAP(bucket)
  :: else -> goto done
  fi
}

inline MarkCreatorTombstone() {
  stored[bucket].has_revocation_time = NO_N6_CREATOR_PLACEHOLDER; has_unchecked_tombstone = true
}

/* From format level 3, the entry may be unread, and no node runs release 0.2.0. */
inline CreateHint() {
  atomic {
    if
    :: REQUIRE(entry_bucket != bucket || NO_N4_ENTRY); has_hint_writer = true
    :: has_unchecked_tombstone = true
    fi
  };
  atomic { CreateTombstone() }
}

/* M1 and M2, into `bucket`. */
inline FreezeSource() {
  atomic {
    if
    :: stored[bucket].kind == MISSING -> has_hint_writer = true; has_unchecked_tombstone = true
    :: else -> REQUIRE(stored[bucket].kind == TOMBSTONE); seen_revision = stored[bucket].revision
    fi
  };
  atomic { if :: seen_revision == 0 -> CreateTombstone(); seen_revision = stored[bucket].revision :: else fi };
  if
  :: HAS_ID(purged_ids, MAKE_STORAGE_ID(bucket, seen_revision)) && !NO_M1_PURGE_MARKER ->
     atomic { REQUIRE(stored[bucket].revision == seen_revision); SWAP(bucket); goto done }
  :: else
  fi;
  recorded_id[bucket] = MAKE_STORAGE_ID(bucket, seen_revision);
  atomic {
    REQUIRE(stored[1 - bucket].etag == seen_etag);
    SWAP(1 - bucket); stored[1 - bucket].kind = FROZEN; is_frozen[1 - bucket] = true;
    stored[1 - bucket].target_revision = seen_revision
  }
}

/* M3 and M4, into `bucket`. */
inline FinishRelocation() {
  atomic {
    REQUIRE(stored[bucket].kind != MISSING);
    if
    :: stored[bucket].revision == seen_revision ->
       assert(is_frozen[1 - bucket] && live_id % 2 != bucket) /* single-writer */
       SWAP(bucket); stored[bucket].kind = LIVE; has_relocated = true;
       live_id = MAKE_STORAGE_ID(bucket, seen_revision); stored[bucket].storage_id = live_id
    :: else
    fi;
    is_committed = stored[bucket].storage_id == MAKE_STORAGE_ID(bucket, seen_revision)
  };
  atomic { READ_ENTRY };
  if
  :: seen_bucket != bucket && !is_committed ->
     REQUIRE(stored[bucket].kind != MISSING && (!IS_REPLACEMENT(bucket, seen_revision) || NO_M4_REPLACEMENT))
  :: seen_bucket != bucket && is_committed ->
     REQUIRE(stored[1 - bucket].etag == seen_etag);
     atomic { SwapEntry(bucket); seen_bucket = bucket }
  :: else
  fi;
  atomic {
    REQUIRE(stored[1 - bucket].etag == seen_etag);
    SWAP(1 - bucket); is_frozen[1 - bucket] = false; stored[1 - bucket].target_revision = 0;
    stored[1 - bucket].kind = (seen_bucket == bucket -> TOMBSTONE : LIVE)
  }
}

/* M4 without the frozen manifest. */
inline RepairEntry() {
  REQUIRE(stored[1 - bucket].kind == MISSING || IS_PLACEHOLDER(1 - bucket));
  REQUIRE(stored[bucket].kind == LIVE || NO_M4_LIVE_TARGET);
  atomic { SwapEntry(bucket) }
}

/* G5, for a record with `seen_revision`. A frozen source makes the collector perform M3 and M4
 * first, which is a separate operation here. */
inline CollectStorageId() {
  if
  :: is_replacement && !(is_creating -> NO_G5_LOWER_REVISION : NO_G5_FROZEN_SOURCE) ->
     seen_bucket = entry_bucket;
     REQUIRE(stored[seen_bucket].kind != FROZEN)
  :: else
  fi;
  if
  :: is_creating ->
     REQUIRE(!is_replacement || entry_bucket != bucket || NO_G5_LOWER_REVISION);
     atomic { REQUIRE(stored[bucket].etag == seen_etag); stored[bucket].revision = (is_replacement -> seen_revision | (CLOCK_STEP - 2) : seen_revision); SWAP(bucket) }
  :: else ->
     REQUIRE(MAY_DELETE_LAYERS(NO_G5_REPLACEMENT, NO_G5_PLACEHOLDER));
     ADD_ID(purged_ids, MAKE_STORAGE_ID(bucket, seen_revision))
  fi
}

/* D4, if the database is a fork. It purges only the first storage id, which no relocation repeats. */
inline DiscardFork() {
  REQUIRE(MAY_DELETE_LAYERS(NO_D4_REPLACEMENT, NO_D4_PLACEHOLDER));
  atomic { if :: is_creating -> REQUIRE(stored[bucket].etag == seen_etag); SWAP(bucket) :: else fi };
  assert(live_id == 0 || has_relocated) /* durability */
}

/* N5 and N6. A creator and a stream's collector decide in the same way. */
inline FindManifest() {
  atomic {
    REQUIRE(stored[bucket].kind == TOMBSTONE && (!HAS_CREATION_MARKER(bucket) || NO_N7_LOOKUP));
    is_placeholder = IS_PLACEHOLDER(bucket)
  };
  atomic {
    REQUIRE(entry_etag == seen_entry_etag);
    assert(!is_placeholder || has_loss); /* CORRUPT is reported only after a loss. */
    /* Release 0.2.0 lacks N6. */
    REQUIRE(!is_placeholder || NO_N6_PLACEHOLDER || !has_unchecked_tombstone);
    assert(live_id == 0 || has_late_creator) /* existence */
  }
}

/* R1 and N1 to N3 in one step, by a creator that then crashes. */
inline ReserveName() {
  stored[bucket].has_revocation_time = !NO_N6_REVOCATION_TIME;
  SWAP(0); SWAP(1); entry_etag++; entry_bucket = bucket
}

proctype RunOperations(byte remaining_count) {
  bit bucket, seen_bucket;
  byte seen_etag, seen_revision, seen_entry_etag;
  bool is_committed, is_creating, is_replacement, is_placeholder;
start:
  /* Each operation starts with its first read. */
  atomic {
    remaining_count > 0 -> remaining_count--; running_count++;
    if :: bucket = 0 :: bucket = 1 fi;
    if
    :: stored[bucket].kind == MISSING -> goto create_hint
    :: stored[1 - bucket].kind == LIVE && entry_bucket != bucket ->
       seen_etag = stored[1 - bucket].etag; goto freeze_source
    :: stored[1 - bucket].kind == FROZEN ->
       seen_etag = stored[1 - bucket].etag; seen_revision = stored[1 - bucket].target_revision;
       goto finish_relocation
    :: has_loss && entry_bucket != bucket -> READ_ENTRY; goto repair_entry
    :: recorded_id[bucket] != 0 && stored[bucket].kind == TOMBSTONE &&
       (!HAS_CREATION_MARKER(bucket) || NO_N7_COLLECTOR) ->
       seen_etag = stored[bucket].etag; seen_revision = recorded_id[bucket] / 2;
       is_creating = stored[bucket].revision <= seen_revision;
       is_replacement = IS_REPLACEMENT(bucket, seen_revision); is_placeholder = IS_PLACEHOLDER(bucket);
       if
       :: true -> goto collect_storage_id
       :: !has_relocated && bucket == 0 && NAMES_NO_DATABASE(0) -> goto discard_fork
       fi
    :: entry_bucket == bucket -> READ_ENTRY; goto find_manifest
    :: stored[bucket].kind == LIVE -> SWAP(bucket); stored[bucket].kind = TOMBSTONE; live_id = 0; goto done
    :: stored[0].kind == TOMBSTONE && stored[1].kind == TOMBSTONE && entry_bucket != bucket &&
       stored[entry_bucket].storage_id != 0 -> ReserveName(); goto done
    /* The create-only PUT of another creator, or a duplicate of the database's own. */
    :: stored[bucket].kind == MISSING ->
       CreateTombstone(); MarkCreatorTombstone(); goto done
    :: stored[bucket].kind == MISSING && bucket == 0 && live_id == FIRST_STORAGE_ID ->
       stored[bucket].kind = TOMBSTONE; SWAP(bucket); MarkCreatorTombstone(); goto done
    /* Duplicates of both of the database's own PUTs. */
    :: stored[bucket].kind == MISSING && bucket == 0 && live_id == FIRST_STORAGE_ID && has_creation_marker ->
       stored[bucket].kind = TOMBSTONE; SWAP(bucket); SWAP(bucket);
       stored[bucket].has_revocation_time = true; goto done
    /* Both PUTs of another creator, or its only PUT below format level 3. */
    :: stored[bucket].kind == MISSING && has_loss ->
       CreateTombstone(); stored[bucket].has_revocation_time = true; has_late_creator = true; goto done
    /* A hint of release 0.2.0 has revision 1. No rule protects an operation in progress from it. */
    :: stored[bucket].kind == MISSING && running_count == 1 && !is_frozen[1 - bucket] ->
       stored[bucket].kind = TOMBSTONE; SWAP(bucket); has_unchecked_tombstone = true;
       remaining_count++; goto done
    fi
  };
create_hint: { CreateHint(); goto done };
freeze_source: { FreezeSource(); goto done };
finish_relocation: { FinishRelocation(); goto done };
repair_entry: { RepairEntry(); goto done };
collect_storage_id: { CollectStorageId(); goto done };
discard_fork: { DiscardFork(); goto done };
find_manifest: { FindManifest() };
done:
  atomic {
    running_count--; bucket = 0; seen_bucket = 0; seen_etag = 0; seen_revision = 0; seen_entry_etag = 0;
    is_committed = false; is_creating = false; is_replacement = false; is_placeholder = false
  };
  goto start
}

inline LoseManifest(bucket) {
  !has_loss && stored[bucket].kind != MISSING;
  has_loss = true; stored[bucket].kind = MISSING; stored[bucket].etag++; stored[bucket].revision = 0;
  stored[bucket].creation_time = 0; stored[bucket].storage_id = 0; stored[bucket].has_revocation_time = false
}

#define IS_CURRENT(bucket) (stored[bucket].kind != LIVE || stored[bucket].storage_id == live_id)

init {
  atomic {
    if :: live_id = FIRST_STORAGE_ID; has_creation_marker = true :: live_id = MAKE_STORAGE_ID(0, 1) fi;
    recorded_id[0] = live_id;
    stored[0].kind = LIVE; stored[0].revision = live_id / 2 + 1; stored[0].storage_id = live_id;
    run RunOperations(OPERATION_COUNT); run RunOperations(1)
  };
  do
  :: d_step { LoseManifest(0) }
  :: d_step { LoseManifest(1) }
  :: assert(IS_CURRENT(0) && IS_CURRENT(1)) /* linearizability */
  :: assert(!HAS_ID(purged_ids, live_id)) /* durability */
  :: assert(live_id == 0 || entry_bucket == live_id % 2 || is_frozen[entry_bucket]) /* existence */
  od
}
