/* N1 to N3, G5 and R1: creators with homes in either of two buckets compete for one name, while its
 * databases are deleted and a collector cancels creations (src/database/common/catalog.cc). Each store
 * request is one step, and a creator that pauses includes a write that lands late. */

#include "rules.inc"

#ifndef CREATOR_COUNT
#define CREATOR_COUNT 3
#endif
#ifndef MAX_REVISION
#define MAX_REVISION 3
#endif

/* The name's manifest in each bucket. Revision 0 is the first tombstone. */
byte revision[2];
bool is_live[2];
/* Times count the deletions. */
byte revocation_time[2];
byte deletion_count;

/* The catalog entry. ETag 0 means that it is absent. */
byte entry_etag;
bit entry_bucket;

active [CREATOR_COUNT] proctype CreateDatabase() {
  bit home, seen_bucket;
  byte recorded_revision, seen_etag, previous_revision;
  atomic {
    if
    :: !is_live[0] -> home = 0
    :: !is_live[1] -> home = 1
    fi;
    if /* It may have read the other bucket's tombstone before the last deletion there. */
    :: revocation_time[1 - home] > revocation_time[home] ->
       revocation_time[home] = revocation_time[1 - home]; revision[home]++
    :: skip
    fi;
    recorded_revision = revision[home]
  };
reserve:
  atomic { seen_etag = entry_etag; seen_bucket = entry_bucket; previous_revision = 0 };
  !is_live[home] && revision[home] == recorded_revision;
  if
  :: seen_etag != 0 && seen_bucket != home ->
     atomic {
       (!is_live[seen_bucket] || NO_N2_TOMBSTONE) &&
         (revocation_time[seen_bucket] <= revocation_time[home] || NO_R1_PREVIOUS_HOME);
       previous_revision = revision[seen_bucket]
     };
     atomic {
       if
       :: revision[seen_bucket] == previous_revision && previous_revision < MAX_REVISION ->
          revision[seen_bucket] = revision[seen_bucket] + !NO_N2_REWRITE; previous_revision = 0
       :: revision[seen_bucket] != previous_revision -> goto retry
       fi
     }
  :: else
  fi;
  atomic {
    if
    :: entry_etag == seen_etag || NO_N3_CAS ->
       entry_bucket = home;
       entry_etag = (NO_N3_NONCE -> 1 + home : entry_etag + 1);
       seen_etag = 0; seen_bucket = 0
    :: else -> goto retry
    fi
  };
  atomic {
    revision[home] == recorded_revision || (NO_N1_REVISION && !is_live[home]);
    revision[home]++;
    is_live[home] = true;
    home = 0; recorded_revision = 0
  };
  false;
retry:
  skip;
  goto reserve
}

/* A deletion and a cancellation both write a new tombstone. */
inline WriteTombstone(bucket) {
  revision[bucket] < MAX_REVISION -> revision[bucket]++;
  deletion_count = deletion_count + is_live[bucket];
  revocation_time[bucket] = (is_live[bucket] -> deletion_count : revocation_time[bucket]);
  is_live[bucket] = false
}

#define IS_REACHABLE(bucket) (!is_live[bucket] || (entry_etag != 0 && entry_bucket == bucket))
#define ENDS_OLD_TOKENS(bucket) (!is_live[bucket] || revocation_time[bucket] == deletion_count)

init {
  do
  :: d_step { WriteTombstone(0) }
  :: d_step { WriteTombstone(1) }
  :: assert(IS_REACHABLE(0) && IS_REACHABLE(1)) /* existence and single-writer */
  :: assert(ENDS_OLD_TOKENS(0) && ENDS_OLD_TOKENS(1))
  od
}
