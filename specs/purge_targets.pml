/* P1 and P2: which databases a purge selects, beside relocations, both kinds of deletion, the reuse
 * of the name and the loss of an object. Each store request is one step, and every process may
 * pause or crash anywhere. Database FIRST starts in bucket 0. Its storage id is the number of moves
 * that it has made, and is in bucket `id % 2`. */

#ifndef MOVE_COUNT
#define MOVE_COUNT 2
#endif

#define UNNAMED 0
#define FIRST 1
#define SECOND 2

mtype = {TOMBSTONE, RESTORABLE, FROZEN, LIVE};
mtype kind[2] = TOMBSTONE;
byte database[2], storage_id[2];
bit entry;
byte entry_version;
bool has_record[MOVE_COUNT + 1], has_hint[MOVE_COUNT + 1], has_deletion_marker[MOVE_COUNT + 1];
bool has_relocation_record;

/* What no process can read. */
bool is_first_live, is_first_restorable, is_manifest_lost, is_entry_lost;

#define HAS_DATABASE(manifest_kind) (manifest_kind == LIVE || manifest_kind == FROZEN)
#define IS_DELETED_ID(id) \
  (has_record[id] && \
   !(HAS_DATABASE(kind[id % 2]) && database[id % 2] == FIRST && storage_id[id % 2] == id))

inline ArchiveTombstone(bucket) {
  if
  :: atomic { kind[bucket] == RESTORABLE -> has_deletion_marker[storage_id[bucket]] = true };
     atomic {
       if
       :: kind[bucket] == RESTORABLE -> kind[bucket] = TOMBSTONE
       :: else
       fi
     }
  :: else
  fi
}

/* N5. It blocks where the code would start again. */
inline ReadHomeManifest() {
  atomic { home = entry; version = entry_version };
  atomic { home_kind = kind[home]; home_database = database[home] };
  HAS_DATABASE(home_kind) || version == entry_version || NO_P1_STABLE_ENTRY
}

proctype RelocateDatabase() {
  byte id;
  do
  :: atomic {
       id < MOVE_COUNT && kind[id % 2] == LIVE && database[id % 2] == FIRST ->
       has_relocation_record = true;
       kind[id % 2] = FROZEN
     };
     atomic {
       id++;
       kind[id % 2] = LIVE; database[id % 2] = FIRST; storage_id[id % 2] = id;
       has_record[id] = true
     };
     atomic { entry = id % 2; entry_version++ };
     atomic { kind[1 - id % 2] == FROZEN -> kind[1 - id % 2] = TOMBSTONE }
  od
}

/* `DELETE ?purge=true`. Its hint may land after a move, and its tombstone may never follow. */
proctype DeletePermanently() {
  byte id;
  bit bucket;
  if :: bucket = 0 :: bucket = 1 fi;
  atomic { kind[bucket] == LIVE && database[bucket] == FIRST -> id = storage_id[bucket] };
  has_hint[id] = true;
  if :: bucket = 0 :: bucket = 1 fi;
  atomic {
    kind[bucket] == LIVE && database[bucket] == FIRST ->
    kind[bucket] = TOMBSTONE;
    is_first_live = false
  }
}

proctype DeleteRestorably() {
  bit bucket;
  if :: bucket = 0 :: bucket = 1 fi;
  atomic {
    kind[bucket] == LIVE && database[bucket] == FIRST ->
    kind[bucket] = RESTORABLE;
    is_first_live = false;
    is_first_restorable = true
  };
  ArchiveTombstone(bucket)
}

/* N1 to N3 and D1. After a loss, the operator restores the manifest instead. */
proctype ReuseName() {
  bit bucket;
  if :: bucket = 0 :: bucket = 1 fi;
  !HAS_DATABASE(kind[0]) && !HAS_DATABASE(kind[1]) && !is_manifest_lost;
  ArchiveTombstone(0);
  ArchiveTombstone(1);
  atomic { entry = bucket; entry_version++ };
  atomic { kind[bucket] = LIVE; database[bucket] = SECOND }
}

/* G5: a late duplicate of an old tombstone takes the place of the lost manifest. Or else the catalog
 * entry is lost, which looks like a name whose first creation was cancelled. */
proctype LoseObject() {
  if
  :: atomic {
       kind[entry] == LIVE && database[entry] == FIRST ->
       kind[entry] = TOMBSTONE;
       database[entry] = UNNAMED;
       is_manifest_lost = true
     }
  :: is_entry_lost = true
  fi
}

/* P1 for a name without an entry. With one, SelectRequestedTarget() applies. */
proctype SelectCancelledCreation() {
  bool is_relocated = has_relocation_record;
  IS_DELETED_ID(0);
  is_entry_lost;
  !has_relocation_record || (!is_relocated && NO_P1_RELOCATION_ORDER) || NO_P1_RELOCATION_RECORD;
  assert(!is_first_live) /* durability */
}

/* P1: a request finds the database by a tombstone, a record or a relocation record. */
proctype SelectRequestedTarget() {
  bit home;
  byte version, home_database;
  mtype home_kind;
  if
  :: (kind[0] == TOMBSTONE && database[0] == FIRST) || IS_DELETED_ID(0) || has_relocation_record
  :: NO_P1_PAST_EXISTENCE
  fi;
  ReadHomeManifest();
  !(HAS_DATABASE(home_kind) && home_database == FIRST) || NO_P1_LIVE_CHECK;
  /* After a loss the name answers 404, and its owner has asked for the purge. */
  assert(has_record[0] && (!is_first_live || is_manifest_lost)) /* durability */
}

/* P2: nobody is waiting for this purge, so it needs proof of a permanent deletion. */
proctype ResumePurge() {
  bit home;
  byte id, other_id, version, home_database;
  mtype home_kind;
  bool is_relocated;
  select(id : 0 .. MOVE_COUNT);
  has_hint[id] && IS_DELETED_ID(id);
  ReadHomeManifest();
  !(home_database == FIRST && HAS_DATABASE(home_kind)) || NO_P2_LIVE_CHECK;
  !(home_database == FIRST && home_kind == RESTORABLE) || NO_P2_RESTORABLE_TOMBSTONE;
  is_relocated = has_relocation_record;
  for (other_id : 0 .. MOVE_COUNT) {
    !has_deletion_marker[other_id] || (other_id != id && NO_P2_EVERY_STORAGE_ID) ||
    NO_P2_DELETION_MARKER
  };
  home_database != UNNAMED || NO_P2_LOST_MANIFEST ||
  (kind[id % 2] == TOMBSTONE && database[id % 2] == FIRST &&
   (!is_relocated || NO_P2_SINGLE_BUCKET));
  assert(!is_first_live);      /* durability */
  assert(!is_first_restorable) /* restorability */
}

init {
  /* Only one of the searches runs, because none writes. */
  if
  :: run SelectRequestedTarget()
  :: run SelectCancelledCreation()
  :: run ResumePurge()
  fi;
  atomic {
    kind[0] = LIVE; database[0] = FIRST; has_record[0] = true; is_first_live = true;
    run RelocateDatabase();
    run DeletePermanently();
    run DeleteRestorably();
    run ReuseName();
    run LoseObject()
  }
}
