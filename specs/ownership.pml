/* Nodes claim, write, flush, release and take over one database (src/database/primary*.cc and
 * snapshot_writer.cc). Any CAS can time out and land later. A third party changes the manifest or
 * deletes the database, and a client reads.
 *
 * A database state is the set of its writes, one bit each. takeover.pml justifies the abstraction of
 * a stream: once it is closed, nothing lands in it and its writer has no lease. A stream closes at
 * any time, since a takeover of another database can close it and leave it in a cache. */

#include "rules.inc"

#ifndef CLAIMANT_COUNT
#define CLAIMANT_COUNT 2
#endif
#ifndef MAX_EPOCH
#define MAX_EPOCH 2
#endif
#ifndef WRITE_COUNT
#define WRITE_COUNT 1
#endif
#define UNOWNED CLAIMANT_COUNT
#define DELETION (1 << WRITE_COUNT) /* A deletion is the last write. */
#define EARLIER_WRITE (2 << WRITE_COUNT) /* In the inherited tail of the initial manifest. */

typedef Manifest {
  byte epoch;
  byte owner;
  byte snapshot;
  byte tail; /* The writes in the inherited tail. */
  bit setting /* Stands for the settings, min_retained_version and usage. */
}

mtype = {CLOSED, RECOVERING, OPENED, CLAIMING, ACTIVE, RELEASING};
mtype = {IDLE, READY, SENT, UNDECIDED};
mtype = {ARRIVED, EXECUTED};

/* The store. Every CAS writes a new nonce, so an ETag is either current or never matches again. */
Manifest manifest;
bool is_closed[CLAIMANT_COUNT];
byte logged[CLAIMANT_COUNT * (MAX_EPOCH + 1)];
#define LOGGED(node, epoch) logged[(node) * (MAX_EPOCH + 1) + (epoch)]
bool has_current_etag[CLAIMANT_COUNT];

/* Request `node` is the CAS that the node waits for, and LATE(node) is one that has timed out. */
#define LATE(node) (CLAIMANT_COUNT + (node))
Manifest request[2 * CLAIMANT_COUNT];
bool can_land[2 * CLAIMANT_COUNT];

/* What clients have been told. */
byte shown;
bool is_setting_acknowledged;

/* One linearizable read at a time. */
mtype read_phase = IDLE;
byte read_node, read_required, read_observed;
bool is_fresh_by_f2[CLAIMANT_COUNT];

hidden byte cursor;

#define SetManifest(target, new_epoch, new_owner, new_snapshot, new_tail, new_setting) \
  target.epoch = new_epoch; \
  target.owner = new_owner; \
  target.snapshot = new_snapshot; \
  target.tail = new_tail; \
  target.setting = new_setting

#define CopyManifest(destination, source) \
  SetManifest(destination, source.epoch, source.owner, source.snapshot, source.tail, source.setting)

inline ClearRequest(number) {
  can_land[number] = false;
  SetManifest(request[number], 0, 0, 0, 0, 0)
}

inline ChangeEtag() {
  for (cursor : 0 .. 2 * CLAIMANT_COUNT - 1) {
    ClearRequest(cursor);
    has_current_etag[cursor % CLAIMANT_COUNT] = false
  };
  skip
}

inline SendSwap(sent_owner) {
  if
  :: has_current_etag[node] ->
     can_land[node] = true;
     SetManifest(request[node], own_epoch, sent_owner, base, inherited, known_setting)
  :: else
  fi
}

inline AbandonSwap() {
  if
  :: can_land[node] -> CopyManifest(request[LATE(node)], request[node]); can_land[LATE(node)] = true
  :: else
  fi;
  ClearRequest(node);
  has_landed = false
}

inline ShowState(state) {
  /* single-writer and prefix: all responses belong to one history. */
  assert(IS_SUBSET(state, shown) || IS_SUBSET(shown, state));
  shown = shown | state
}

inline EndRead() {
  read_phase = IDLE; read_node = 0; read_required = 0; read_observed = 0
}

inline ClosePrimary() {
  if
  :: read_phase == EXECUTED && read_node == node -> EndRead()
  :: else
  fi;
  phase = CLOSED; update = IDLE; is_fresh_by_f2[node] = false;
  own_epoch = 0; head = 0; confirmed = 0; base = 0; inherited = 0; known_setting = 0
}

byte write_count;

proctype RunNode(byte node) {
  mtype phase = CLOSED;
  mtype update = IDLE; /* The progress of a flush or release. */
  byte own_epoch, previous_owner, head, confirmed, base, inherited;
  bit known_setting;
  bool has_landed;
  do
  /* Read the manifest. A node that finds its own stream reads no log (C4). */
  :: d_step {
       phase == CLOSED && manifest.epoch < MAX_EPOCH && !(manifest.snapshot & DELETION);
       has_current_etag[node] = true;
       own_epoch = manifest.epoch + 1;
       base = manifest.snapshot;
       head = base | ((manifest.owner == node -> NO_C4_INHERITED : NO_T5_INHERITED) -> 0 : manifest.tail);
       confirmed = head; known_setting = manifest.setting;
       is_fresh_by_f2[node] = (manifest.owner == UNOWNED || NO_F2_UNOWNED) &&
                              (read_phase == ARRIVED || NO_F2_ARRIVAL);
       if
       :: manifest.owner == UNOWNED || manifest.owner == node -> phase = OPENED
       :: else -> phase = RECOVERING; previous_owner = manifest.owner
       fi
     }
  :: d_step {
       phase == RECOVERING && (is_closed[previous_owner] || NO_T5_CLOSED);
       /* Records that the current snapshot covers have been trimmed. */
       head = head | (LOGGED(previous_owner, own_epoch - 1) & ~manifest.snapshot);
       confirmed = head;
       phase = OPENED; previous_owner = 0
     }

  /* Claim. */
  :: d_step { phase == OPENED -> base = confirmed } /* Format level 1 writes a layer. */
  :: d_step { phase == OPENED -> inherited = confirmed & ~base; SendSwap(node); phase = CLAIMING }
  :: d_step {
       phase == CLAIMING && (has_landed || (NO_C4_NONCE && manifest.epoch == own_epoch));
       has_landed = false; phase = ACTIVE
     }
  :: d_step { phase == CLAIMING -> AbandonSwap(); ClosePrimary() }

  /* The store applies a CAS. */
  :: d_step {
       can_land[node];
       CopyManifest(manifest, request[node]); ChangeEtag();
       has_current_etag[node] = true; has_landed = true
     }
  :: d_step { can_land[LATE(node)] -> CopyManifest(manifest, request[LATE(node)]); ChangeEtag() }

  /* Append, land, and acknowledge without a lease check. */
  :: d_step {
       (phase == ACTIVE || (NO_C1_APPEND && phase == CLAIMING)) && write_count < WRITE_COUNT;
       head = head | (1 << write_count); write_count++
     }
  :: d_step { head != confirmed && !is_closed[node] -> LOGGED(node, own_epoch) = head }
  :: d_step {
       head != confirmed && !IS_SUBSET(LOGGED(node, own_epoch), confirmed);
       confirmed = LOGGED(node, own_epoch); ShowState(confirmed)
     }

  /* Flush, compact or release. */
  :: d_step { phase == ACTIVE && update == IDLE -> base = confirmed; inherited = 0; update = READY }
  :: d_step { phase == ACTIVE && update == IDLE -> inherited = (NO_C2_KEEP_TAIL -> 0 : inherited); update = READY }
  :: d_step {
       phase == ACTIVE && update == IDLE && (head == confirmed || NO_C3_CONFIRMED);
       base = confirmed; inherited = 0; phase = RELEASING; update = READY
     }
  :: d_step { update == READY -> SendSwap((phase == RELEASING -> UNOWNED : node)); update = SENT }
  :: d_step {
       update == SENT && has_landed;
       has_landed = false; update = IDLE;
       if
       :: phase == RELEASING -> ClosePrimary()
       :: else
       fi
     }
  :: d_step { update == SENT -> AbandonSwap(); update = UNDECIDED }
  :: d_step {
       update == UNDECIDED;
       has_current_etag[node] = true;
       known_setting = (NO_C5_ADOPT -> known_setting : manifest.setting);
       if
       :: ((manifest.epoch != own_epoch || manifest.owner != node) && !NO_C2_OWN_EPOCH) ||
          NO_C4_RETRY -> ClosePrimary()
       :: else -> update = READY; phase = (NO_C3_FINAL -> ACTIVE : phase)
       fi
     }

  /* A read executes as soon as the pages are open, and is validated afterwards. */
  :: atomic {
       read_phase == ARRIVED && phase != CLOSED && phase != RECOVERING;
       read_phase = EXECUTED; read_node = node;
       if
       :: read_observed = confirmed
       :: read_observed = head
       fi
     }
  :: d_step {
       read_phase == EXECUTED && read_node == node &&
       (IS_SUBSET(read_observed, confirmed) || NO_A4_HOLD) &&
       (is_fresh_by_f2[node] ||
        ((!is_closed[node] || NO_F1_LEASE) &&
         (phase == ACTIVE || (NO_C1_LEASE && phase == CLAIMING) ||
          (NO_C3_LEASE && phase == RELEASING))));
       assert(IS_SUBSET(read_required, read_observed)); /* linearizability */
       ShowState(read_observed);
       EndRead()
     }

  :: is_closed[node] = true
  od
}

#define COMMITTED \
  (manifest.snapshot | manifest.tail | (manifest.owner == UNOWNED -> 0 : LOGGED(manifest.owner, manifest.epoch)))

/* A read followed by a successful CAS is one step. */
proctype RunThirdParty() {
  Manifest stale;
  do
  :: d_step { !manifest.setting -> manifest.setting = 1; ChangeEtag(); is_setting_acknowledged = true }
  :: d_step { NO_C5_CAS -> CopyManifest(stale, manifest) };
     d_step { stale.setting = 1; CopyManifest(manifest, stale); ChangeEtag() }
  :: d_step {
       manifest.owner == UNOWNED || is_closed[manifest.owner] || NO_C6_CLOSED;
       manifest.snapshot = COMMITTED | DELETION; manifest.tail = 0; manifest.owner = UNOWNED; ChangeEtag();
       ShowState(manifest.snapshot)
     }
  od
}

init {
  byte started_node;
  atomic {
    if
    :: manifest.owner = UNOWNED
    :: manifest.tail = EARLIER_WRITE; shown = EARLIER_WRITE /* Node 0 has abandoned its claim. */
    fi;
    for (started_node : 0 .. CLAIMANT_COUNT - 1) { run RunNode(started_node) };
    run RunThirdParty()
  };
  do
  :: d_step {
       read_phase == IDLE;
       read_phase = ARRIVED; read_required = shown;
       for (cursor : 0 .. CLAIMANT_COUNT - 1) {
         is_fresh_by_f2[cursor] = is_fresh_by_f2[cursor] && NO_F2_ARRIVAL
       };
       skip
     }
  :: d_step {
       assert(IS_SUBSET(shown, COMMITTED)); /* durability */
       assert(manifest.setting || !is_setting_acknowledged)
     }
  od
}
