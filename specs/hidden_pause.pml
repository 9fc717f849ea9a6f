/* F7: the clocks of the owner, of a replica or of both stand still during a pause, while another node takes
 * over and commits. One read arrives with its sender's time, which is right. The owner serves it as
 * linearizable, and the replica with a bound (src/log/stream_writer.cc, src/database/replication). */

#include "rules.inc"

#ifndef MAX_TIME
#define MAX_TIME 5
#endif
#define LEASE 2
#define BOUND 1
#define UNLIMITED 99
#define OWNER 0
#define REPLICA 1

byte now;
byte clock[2];

bool is_sealed, is_written, owner_has_write, replica_has_write;
byte seal_time, write_time;

/* A tick holds many events, so flags order a proof after an arrival. */
byte lease_expiry;
bool lease_follows_read, lease_follows_probe;

bool has_read, must_see_write;
bit read_node;
byte read_send_time, read_arrival_time;

bool is_probe_at_owner;
bool is_fresh, proof_follows_read;
byte fresh_time, proof_expiry;

#define IS_READ_AT(node) (has_read && read_node == node)
#define HAS_LEASE (clock[OWNER] < lease_expiry)

active proctype AdvanceTime() {
  do
  :: d_step { now < MAX_TIME -> now++; clock[OWNER]++; clock[REPLICA]++ }
  :: d_step { now < MAX_TIME -> now++; clock[OWNER]++ }
  :: d_step { now < MAX_TIME -> now++; clock[REPLICA]++ }
  :: d_step { now < MAX_TIME -> now++ }
  od
}

/* The owner commits, or a successor does (T2, T4), whose commit the replica never gets. */
active proctype Commit() {
  if
  :: d_step { is_written = true; write_time = now; owner_has_write = true }
  :: d_step { is_sealed = true; seal_time = now };
     d_step { now >= seal_time + LEASE -> is_written = true; write_time = now; seal_time = 0 }
  fi
}

/* F1. The answer can take any time, also longer than the lease. */
active proctype RenewLease() {
  byte start_time;
  bool follows_read, follows_probe;
  do
  :: d_step {
       !is_sealed; /* The GET is sent, and finds the slot empty. */
       start_time = clock[OWNER];
       follows_read = IS_READ_AT(OWNER); follows_probe = is_probe_at_owner
     };
     d_step {
       lease_expiry = (NO_F1_SEND_TIME -> clock[OWNER] : start_time) + LEASE;
       lease_follows_read = follows_read || (NO_F1_LATER_REQUEST && IS_READ_AT(OWNER));
       lease_follows_probe = follows_probe || (NO_F3_LATER_REQUEST && is_probe_at_owner);
       start_time = 0; follows_read = false; follows_probe = false
     }
  od
}

/* F3, for one probe. */
active proctype ProbeOwner() {
  byte send_time;
  bool follows_read;
  d_step { send_time = clock[REPLICA]; follows_read = IS_READ_AT(REPLICA) };
  is_probe_at_owner = true;
  if
  :: d_step {
       HAS_LEASE && (send_time < lease_expiry || NO_F7_PROBE_TIME) ->
       proof_expiry = lease_expiry; replica_has_write = owner_has_write
     }
  :: d_step { lease_follows_probe -> proof_expiry = UNLIMITED; replica_has_write = owner_has_write }
  fi;
  d_step {
    is_fresh = true; fresh_time = send_time; send_time = 0;
    proof_follows_read = follows_read || (NO_F7_LATER_PROBE && IS_READ_AT(REPLICA))
  }
}

#define OWNER_SERVES(send_time) \
  (lease_follows_read || (HAS_LEASE && ((send_time) < lease_expiry || NO_F7_OWNER)))
#define REPLICA_SERVES(send_time) (is_fresh && \
  ((proof_follows_read && ((send_time) < proof_expiry + BOUND || NO_F7_REPLY_EXPIRY)) || \
   (read_arrival_time <= fresh_time + BOUND && ((send_time) <= fresh_time + BOUND || NO_F7_REPLICA))))
/* Without trust_leases, for a read that carries no time. */
#define ASSUMED_SEND_TIME (NO_F7_LATEST_SEND_TIME -> 0 : UNLIMITED - 1)

active proctype Read() {
  atomic {
    if
    :: read_node = OWNER; must_see_write = is_written
    :: read_node = REPLICA; must_see_write = is_written && write_time + BOUND < now
    fi;
    has_read = true; read_send_time = now; read_arrival_time = clock[read_node]
  };
  if
  :: read_node == OWNER && (OWNER_SERVES(read_send_time) || OWNER_SERVES(ASSUMED_SEND_TIME)) ->
     assert(!must_see_write || owner_has_write) /* linearizability */
  :: read_node == REPLICA && (REPLICA_SERVES(read_send_time) || REPLICA_SERVES(ASSUMED_SEND_TIME)) ->
     assert(!must_see_write || replica_has_write) /* bounded-staleness */
  fi
}
