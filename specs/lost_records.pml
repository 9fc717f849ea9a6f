/* M5 with lost objects: the collector of a closed stream decides whether a database still needs
 * a commit in it (G1). The database is never deleted, but moves to another bucket and back. Each
 * store request is one step. relocation.pml has the races of M1 to M4, which are serial here. */

#ifndef MOVE_COUNT
#define MOVE_COUNT 3
#endif

/* A marker of a release before 0.5.0 has no name, and then only one object is lost. */
bool has_name_in_marker;

mtype = {MISSING, TOMBSTONE, LIVE, FROZEN};
mtype kind[2] = {LIVE, TOMBSTONE};
/* The objects that the database's id names. That is also its first storage id. */
bool has_database_record[2] = {1, 0};
bool has_retirement_marker[2], has_relocation_record[2];
bool has_entry = true;
bit entry_bucket;
byte entry_etag;
bool has_unflushed_commit, has_left;

active proctype MoveDatabase() {
  bit source;
  byte move_index;
  for (move_index : 1 .. MOVE_COUNT) {
    has_relocation_record[source] = true;
    has_relocation_record[1 - source] = has_relocation_record[1 - source] || !NO_M5_BOTH_RECORDS;
    /* The freeze follows a takeover, which flushes the commit. */
    atomic { kind[source] == LIVE -> has_unflushed_commit = false; kind[source] = FROZEN };
    atomic { kind[1 - source] == TOMBSTONE -> kind[1 - source] = LIVE };
    atomic { has_entry -> entry_bucket = 1 - source; entry_etag++ };
    atomic { kind[source] == FROZEN -> kind[source] = TOMBSTONE; has_left = true; source = 1 - source }
  }
}

active proctype RetireFirstStorageId() {
  if :: has_name_in_marker = true :: true fi;
  has_left;
  has_retirement_marker[0] = true;
  has_database_record[0] = false
}

active proctype LoseObject() {
  bit bucket;
  do
  :: atomic {
       if :: bucket = 0 :: bucket = 1 fi;
       if
       :: kind[bucket] = MISSING
       :: has_database_record[bucket] = false
       :: has_retirement_marker[bucket] = false
       :: has_relocation_record[bucket] = false
       :: has_entry = false
       fi
     };
     has_name_in_marker
  od
}

active proctype CollectStream() {
  bit bucket;
  bool has_name, is_retired;
  byte bucket_index, seen_etag;
  /* An owner commits and crashes. */
  atomic { kind[0] == LIVE || kind[1] == LIVE -> has_unflushed_commit = true };
  if :: bucket = 0 :: bucket = 1 fi;
  for (bucket_index : 0 .. 1) {
    if
    :: has_database_record[bucket] ->
       kind[bucket] == TOMBSTONE || kind[bucket] == FROZEN;
       has_name = true
    :: else ->
       atomic {
         is_retired = is_retired || has_retirement_marker[bucket];
         has_name = has_retirement_marker[bucket] && has_name_in_marker && !NO_M5_NAME_IN_MARKER
       }
    fi;
    if
    :: has_relocation_record[bucket] || (has_name && !NO_M5_DATABASE_RECORD) -> goto find_by_name
    :: !has_relocation_record[bucket] &&
       ((has_name && NO_M5_DATABASE_RECORD) || (is_retired && NO_M5_ALL_BUCKETS)) -> goto trim
    :: else -> bucket = 1 - bucket
    fi
  };
  is_retired || NO_M5_RETIREMENT_MARKER;
  goto trim;
find_by_name:
  atomic {
    if
    :: has_entry -> bucket = entry_bucket; seen_etag = entry_etag
    :: !has_entry && NO_M5_MISSING_ENTRY -> goto trim
    fi
  };
  kind[bucket] == TOMBSTONE || (kind[bucket] == MISSING && NO_G3_MISSING_MANIFEST);
  has_entry && entry_etag == seen_etag;
trim:
  assert(!has_unflushed_commit) /* durability */
}
