/* Wakes from a cached manifest (C7), claims that store commits (C8) or have an unknown outcome
 * (C4), and claims that outlast sleep (C9). See src/database/primary/primary_resolver.cc,
 * snapshot_writer.cc and retained_claims.cc.
 *
 * States and streams are as in ownership.pml. That model justifies treating a primary's flush or
 * release as one step. A claim, and the release of a retained claim, can time out and land later. */

#include "rules.inc"

#ifndef MAX_EPOCH
#define MAX_EPOCH 2
#endif
#ifndef WRITE_COUNT
#define WRITE_COUNT 2
#endif
#define NODE_COUNT 2
#define UNOWNED NODE_COUNT
#define DELETION (1 << WRITE_COUNT)

typedef Manifest {
  byte epoch;
  byte owner;
  byte snapshot;
  byte tail /* The writes in the inline or inherited tail. */
}

mtype = {CLOSED, OPENED, CLAIMING, RESOLVING, ACTIVE, RETAINED};
mtype = {IDLE, ARRIVED, EXECUTED};

Manifest manifest;
/* The manifest is lost, in a store that accepts If-Match on a missing key. */
bool is_lost;
bool refuses_missing_key;
bool is_closed[NODE_COUNT];
/* The records of the manifest's epoch. Those of other epochs are never read. */
byte logged;
bool has_current_etag[NODE_COUNT];

/* Only node 0 has a manifest cache. */
Manifest cached;
bool has_cached, is_cached_current;

#define LATE(node) (NODE_COUNT + (node))
Manifest request[2 * NODE_COUNT];
bool can_land[2 * NODE_COUNT];

/* What clients have been told, and each write that has ever been committed. */
byte shown, refused, stored;
byte write_count;
byte closed_node_count = NODE_COUNT;

mtype read_phase = IDLE;
byte read_node, read_required, read_observed;
bool is_fresh_by_f2[NODE_COUNT];

hidden byte cursor;

#define SetManifest(target, new_epoch, new_owner, new_snapshot, new_tail) \
  target.epoch = new_epoch; target.owner = new_owner; \
  target.snapshot = new_snapshot; target.tail = new_tail

#define CopyManifest(destination, source) \
  SetManifest(destination, source.epoch, source.owner, source.snapshot, source.tail)

inline ClearRequest(number) {
  can_land[number] = false; SetManifest(request[number], 0, 0, 0, 0)
}

inline ChangeEtag() {
  for (cursor : 0 .. 2 * NODE_COUNT - 1) {
    ClearRequest(cursor);
    has_current_etag[cursor % NODE_COUNT] = false
  };
  is_cached_current = false
}

inline LandRequest(number) {
  CopyManifest(manifest, request[number]);
  stored = stored | manifest.tail; logged = 0; is_lost = false;
  ChangeEtag()
}

inline SendSwap(number, sent_owner, sent_tail) {
  if
  :: has_current_etag[node] || is_lost ->
     can_land[number] = true; SetManifest(request[number], own_epoch, sent_owner, base, sent_tail)
  :: else
  fi
}

inline AbandonSwap() {
  if
  :: can_land[node] -> CopyManifest(request[LATE(node)], request[node]); can_land[LATE(node)] = true
  :: else
  fi;
  ClearRequest(node); has_landed = false
}

inline ShowState(state) {
  /* single-writer and prefix: all responses belong to one history. */
  assert(IS_SUBSET(state, shown) || IS_SUBSET(shown, state));
  shown = shown | state
}

inline EndRead() {
  read_phase = IDLE; read_node = 0; read_required = 0; read_observed = 0
}

inline EndExecution() {
  if
  :: read_phase == EXECUTED && read_node == node -> EndRead()
  :: else
  fi;
  is_fresh_by_f2[node] = false
}

inline ClosePrimary() {
  EndExecution();
  phase = CLOSED; closed_node_count++; has_current_etag[node] = false; is_verified = false;
  own_epoch = 0; head = 0; confirmed = 0; base = 0; may_inline = false
}

inline OpenPrimary(source) {
  own_epoch = source.epoch + 1; base = source.snapshot; confirmed = confirmed | base;
  head = confirmed; may_inline = source.owner == UNOWNED;
  phase = OPENED; closed_node_count--
}

inline ConfirmClaim() {
  has_landed = false; phase = ACTIVE; is_verified = true; may_inline = false;
  if
  :: head != confirmed -> confirmed = head; ShowState(head)
  :: else
  fi
}

/* The clients of the unconfirmed commits get a retryable error. */
inline RefuseCommits() {
  refused = refused | (head & ~confirmed); ClosePrimary()
}

#define IS_OWNER (!is_lost && manifest.owner == node && manifest.epoch == own_epoch)
#define IS_DELETED (manifest.snapshot & DELETION)

proctype RunNode(byte node) {
  mtype phase = CLOSED;
  byte own_epoch, head, confirmed, base;
  bool is_verified, may_inline, has_landed;
  do
  /* Read the manifest, and take over if it has another owner. */
  :: d_step {
       phase == CLOSED && !is_lost && manifest.epoch < MAX_EPOCH && !IS_DELETED &&
       (manifest.owner == UNOWNED || manifest.owner == node || is_closed[manifest.owner]);
       if
       :: manifest.owner == node -> confirmed = (NO_C4_INLINE -> 0 : manifest.tail)
       :: else -> confirmed = (NO_T5_INLINE -> 0 : manifest.tail) | logged
       fi;
       OpenPrimary(manifest);
       has_current_etag[node] = true; is_verified = true;
       is_fresh_by_f2[node] = manifest.owner == UNOWNED && read_phase == ARRIVED
     }

  /* C7. */
  :: d_step {
       phase == CLOSED && node == 0 && has_cached && cached.epoch < MAX_EPOCH;
       OpenPrimary(cached);
       has_current_etag[node] = is_cached_current;
       is_fresh_by_f2[node] = NO_C7_VERIFY && read_phase == ARRIVED;
       has_cached = false; is_cached_current = false; SetManifest(cached, 0, 0, 0, 0)
     }
  :: d_step {
       (phase == OPENED || phase == CLAIMING || phase == RESOLVING) && may_inline && !is_lost &&
       (has_current_etag[node] || (NO_C7_NONCE && manifest.owner == UNOWNED));
       is_verified = true; is_fresh_by_f2[node] = read_phase != IDLE
     }
  :: d_step { phase == OPENED -> RefuseCommits() }

  /* C8: commits join the claim until it is sent. */
  :: d_step {
       (phase == ACTIVE || (phase == OPENED && may_inline) || (NO_C8_UNSENT && phase == CLAIMING)) &&
       write_count < WRITE_COUNT;
       head = head | (1 << write_count); write_count++
     }
  :: d_step {
       phase == OPENED && (is_verified || refuses_missing_key || NO_C7_MISSING_KEY);
       SendSwap(node, node, head & ~base); phase = CLAIMING
     }
  :: d_step { can_land[node] -> LandRequest(node); has_current_etag[node] = true; has_landed = true }
  :: d_step { can_land[LATE(node)] -> LandRequest(LATE(node)) }
  :: d_step { phase == CLAIMING && has_landed -> ConfirmClaim() }
  :: d_step { phase == CLAIMING && !has_landed && !can_land[node] -> RefuseCommits() }

  /* C4: the outcome is unknown. */
  :: d_step {
       phase == CLAIMING;
       has_current_etag[node] = has_current_etag[node] && !has_landed;
       AbandonSwap(); phase = RESOLVING
     }
  :: d_step {
       phase == RESOLVING;
       refused = refused | (NO_C4_UNKNOWN -> head & ~confirmed : 0); ClosePrimary()
     }
  :: d_step {
       phase == RESOLVING && head != confirmed && !is_lost && !has_current_etag[node] &&
       (manifest.epoch <= own_epoch || NO_C4_LATER_EPOCH) && (!IS_DELETED || NO_C4_TOMBSTONE);
       if
       :: IS_OWNER && (manifest.tail == (head & ~base) || NO_C4_SAME_TAIL) ->
          has_current_etag[node] = true; ConfirmClaim()
       :: else -> RefuseCommits()
       fi
     }

  /* The log. */
  :: d_step {
       phase == ACTIVE && head != confirmed && !is_closed[node];
       logged = (IS_OWNER -> logged | (head & ~confirmed) : logged);
       stored = stored | head; confirmed = head; ShowState(head)
     }

  /* Flush or release. */
  :: d_step {
       phase == ACTIVE && IS_OWNER && base != confirmed;
       base = confirmed; manifest.snapshot = base; manifest.tail = 0; logged = 0;
       ChangeEtag(); has_current_etag[node] = true
     }
  :: d_step {
       phase == ACTIVE && IS_OWNER && head == confirmed;
       SetManifest(manifest, own_epoch, UNOWNED, head, 0); logged = 0; ChangeEtag();
       if
       :: node == 0 -> CopyManifest(cached, manifest); has_cached = true; is_cached_current = true
       :: else
       fi;
       ClosePrimary()
     }

  /* C9. */
  :: d_step {
       phase == ACTIVE && node == 0 && head == confirmed && (base == head || NO_C9_FLUSHED);
       EndExecution(); head = base; confirmed = base; phase = RETAINED
     }
  :: d_step {
       phase == RETAINED;
       phase = ACTIVE; is_fresh_by_f2[node] = NO_C9_LEASE && read_phase == ARRIVED
     }
  :: d_step { phase == RETAINED -> ClosePrimary() }
  /* The claim answers a request to flush, and a fork or export then copies the snapshot. */
  :: d_step {
       phase == RETAINED && !is_lost && (manifest.owner == UNOWNED || NO_C9_ANSWER);
       assert(IS_SUBSET(shown, manifest.snapshot)); /* copy-freshness */
       ClosePrimary()
     }
  :: d_step {
       phase == RETAINED && IS_OWNER;
       has_current_etag[node] = true; SendSwap(LATE(node), UNOWNED, 0);
       if
       :: NO_C9_RELEASE
       :: else -> ClosePrimary()
       fi
     }

  /* A linearizable read. */
  :: atomic {
       read_phase == ARRIVED && phase != CLOSED && phase != RETAINED;
       read_phase = EXECUTED; read_node = node; read_observed = confirmed
     }
  :: d_step {
       read_phase == EXECUTED && read_node == node &&
       (is_fresh_by_f2[node] || (phase == ACTIVE && !is_closed[node]));
       assert(IS_SUBSET(read_required, read_observed)); /* linearizability */
       ShowState(read_observed); EndRead()
     }

  :: is_closed[node] = true
  od
}

#define COMMITTED (manifest.snapshot | manifest.tail | logged)

init {
  atomic {
    manifest.owner = UNOWNED;
    CopyManifest(cached, manifest); has_cached = true; is_cached_current = true;
    if
    :: refuses_missing_key = true
    :: skip
    fi;
    run RunNode(0); run RunNode(1)
  };
  do
  :: d_step {
       read_phase == IDLE;
       read_phase = ARRIVED; read_required = shown;
       is_fresh_by_f2[0] = false; is_fresh_by_f2[1] = false
     }
  /* Another node changes a setting (C5). */
  :: d_step { !is_lost -> ChangeEtag() }
  /* C6. */
  :: d_step {
       !is_lost && (manifest.owner == UNOWNED || is_closed[manifest.owner]);
       SetManifest(manifest, manifest.epoch, UNOWNED, COMMITTED | DELETION, 0); logged = 0;
       ChangeEtag(); ShowState(manifest.snapshot)
     }
  :: d_step {
       !refuses_missing_key && closed_node_count == NODE_COUNT && manifest.owner == UNOWNED;
       is_lost = true; ChangeEtag()
     }
  :: d_step {
       assert(IS_SUBSET(shown | stored, COMMITTED)); /* durability, also of what F4 can show */
       assert((refused & stored) == 0) /* A write with a retryable error has no effect. */
     }
  od
}
