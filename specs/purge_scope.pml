/* Which buckets a purge by name must visit. The name is created, deleted and created again in any
 * bucket, and a substitute of a dead region writes a log in its own bucket
 * (src/database/purge, src/database/primary/primary_resolver.cc). Buckets can be unreachable. */

#include "rules.inc"

#define BUCKET_COUNT 2
#define DATABASE_COUNT 3
#define NONE 99

/* By database, in the order of creation. */
bit home[DATABASE_COUNT];
bool is_deleted[DATABASE_COUNT];
bool has_marker[DATABASE_COUNT]; /* It names the other bucket. */
bool has_foreign_records[DATABASE_COUNT];

/* The name's manifest or tombstone in each bucket. */
byte stored_database[BUCKET_COUNT] = NONE;
bool has_revocation_time[BUCKET_COUNT]; /* From before that database's own deletion. */
bit catalog_entry;
byte created_count;

#define LAST (created_count - 1)

inline CreateIn(bucket) {
  created_count < DATABASE_COUNT && (created_count == 0 || is_deleted[LAST]);
  /* R1: the revocation time follows the catalog entry into another bucket. */
  has_revocation_time[bucket] = (NO_R1_OTHER_BUCKET -> stored_database[bucket] != NONE : created_count > 0);
  stored_database[bucket] = created_count;
  home[created_count] = bucket; catalog_entry = bucket;
  created_count++
}

active proctype Administer() {
  do
  :: d_step { CreateIn(0) }
  :: d_step { CreateIn(1) }
  :: d_step { created_count > 0 && !is_deleted[LAST] -> is_deleted[LAST] = true }
  od
}

/* It writes only after its claim, a CAS of the manifest. C6 ends its epoch before a deletion. */
active proctype Substitute() {
  byte database;
  d_step { created_count > 0 && !is_deleted[LAST] -> database = LAST };
  has_marker[database] = !NO_G6_MARKER && !NO_G6_MARKER_FIRST;
  d_step { !is_deleted[database] -> has_foreign_records[database] = true };
  has_marker[database] = !NO_G6_MARKER
}

active proctype Purge() {
  byte last, database;
  bool is_first;
  bool is_searched[BUCKET_COUNT];
  d_step {
    created_count > 0 && is_deleted[LAST];
    last = stored_database[catalog_entry];
    is_first = !has_revocation_time[catalog_entry];
    is_searched[catalog_entry] = true
  };
  /* P3. The purge fails, and promises nothing, if it may not skip an unreachable bucket. */
  if
  :: is_searched[0] = true; is_searched[1] = true
  :: is_first || NO_P3_FIRST_DATABASE
  fi;
  for (database : 0 .. last) {
    if
    :: is_searched[home[database]] && has_marker[database] -> has_foreign_records[database] = false
    :: else
    fi;
    /* lifecycle */
    assert(is_searched[home[database]] && !has_foreign_records[database])
  }
}
