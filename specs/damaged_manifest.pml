/* C6: once a purge has replaced an unreadable manifest, no node commits to its database or holds a
 * lease for it. The purge cannot tell which node is the owner. Each node is one process. */

#ifndef NODE_COUNT
#define NODE_COUNT 2
#endif

/* The manifest. */
byte etag;
bool is_owned, is_damaged, is_tombstone;

/* A primary exists before its claim is sent, and is active once that claim is confirmed (C1). */
bool has_primary[NODE_COUNT], is_active[NODE_COUNT];
/* The state of the stream that each node's primary uses. */
bool is_stopped[NODE_COUNT], is_closed[NODE_COUNT], has_lease[NODE_COUNT];

/* Whether the node has a trim mark, which is never deleted (G2). The store can lose it together with
 * the stream's marker. */
bool has_trim_mark[NODE_COUNT], has_lost_mark[NODE_COUNT];
/* The mark was stored or found since the last gap in the node's heartbeats. */
bool has_recent_check[NODE_COUNT];
/* The running request started before a pause that has outlasted its lease. */
bool is_request_expired[NODE_COUNT];

active [NODE_COUNT] proctype RunNode() {
  byte seen_etag;
  atomic { !is_damaged && !is_tombstone && !is_owned -> seen_etag = etag };
  /* After a closure, the node has opened a new stream (A5). */
  atomic {
    has_trim_mark[_pid] = true; has_recent_check[_pid] = true;
    has_primary[_pid] = true; is_closed[_pid] = false
  };
  atomic { etag == seen_etag -> etag++; seen_etag = etag; is_owned = true; is_damaged = false };
  is_active[_pid] = true;
  do
  :: atomic {
       is_request_expired[_pid] = false;
       if
       :: has_lease[_pid] || has_recent_check[_pid] || NO_C6_LISTING_CHECK
       :: else ->
          has_recent_check[_pid] = has_trim_mark[_pid];
          is_stopped[_pid] = is_stopped[_pid] || !has_trim_mark[_pid]
       fi
     };
     /* A confirmed slot acknowledges a commit, and starts a lease (F1). The commit of an expired
      * request is ordered before the purge. */
     atomic {
       if
       :: !is_stopped[_pid] && !is_closed[_pid] ->
          assert(!is_tombstone || is_request_expired[_pid]);
          has_lease[_pid] = !is_request_expired[_pid]
       :: true
       fi
     }
  :: has_recent_check[_pid] = has_recent_check[_pid] && NO_C6_CHECK_EXPIRY
  :: atomic { has_trim_mark[_pid] -> has_trim_mark[_pid] = false; has_lost_mark[_pid] = true }
  /* A linearizable read. */
  :: atomic { !is_stopped[_pid] && has_lease[_pid] -> assert(!is_tombstone) }
  /* C3. */
  :: atomic { etag == seen_etag -> etag++; is_owned = false; is_damaged = false }; break
  od;
  atomic { has_primary[_pid] = false; is_active[_pid] = false }
}

/* Damage inside the store keeps the ETag, so a CAS can still repair the manifest. */
active proctype DamageManifest() {
  atomic {
    is_damaged = true;
    if
    :: etag++
    :: skip
    fi
  }
}

inline CloseStream(node) {
  is_closed[node] = !NO_C6_CLOSURE;
  has_lease[node] = has_lease[node] && NO_C6_LEASE_WAIT
}

active proctype PurgeDatabase() {
  byte seen_etag, node;
  bool is_unlisted[NODE_COUNT], has_listed_mark[NODE_COUNT];
  atomic { is_damaged -> seen_etag = etag };
  for (node : 0 .. NODE_COUNT - 1) { has_listed_mark[node] = has_trim_mark[node] };
  for (node : 0 .. NODE_COUNT - 1) {
    if
    /* The node answers. */
    :: is_stopped[node] =
           (NO_C6_CLAIMING_PRIMARY -> is_active[node] : has_primary[node]) && !NO_C6_STOP
    /* The node seems to be down, or another process has taken its id. It may only be paused. */
    :: atomic {
         is_unlisted[node] = true;
         /* Assumed for a lost mark: a pause has ended the lease, and the node's clocks show the gap. */
         if
         :: has_lost_mark[node] ->
            has_lease[node] = false; is_request_expired[node] = true;
            has_recent_check[node] = has_recent_check[node] && NO_C6_CHECK_EXPIRY
         :: else
         fi
       }
    fi
  };
  for (node : 0 .. NODE_COUNT - 1) {
    if
    :: is_unlisted[node] && has_listed_mark[node] && !NO_C6_UNLISTED_STREAMS ->
       has_trim_mark[node]; /* Otherwise the purge fails. */
       CloseStream(node)
    :: else
    fi
  };
  atomic { etag == seen_etag || NO_C6_CAS -> etag++; is_tombstone = true }
}
