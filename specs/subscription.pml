/* F3: a replica subscribes, probes and subscribes again on one ordered connection, while the owner
 * commits, loses its lease, releases the database and wakes it again (src/database/replication). */

#include "rules.inc"

#ifndef MAX_LSN
#define MAX_LSN 2
#endif
#ifndef PROBE_COUNT
#define PROBE_COUNT 2
#endif
#define SUBSCRIPTION_COUNT 2
#define UNREACHABLE_LSN 99

mtype = {SUBSCRIBE, PROBE, UPDATE, END, REPLY};

/* A message has a subscription id (in a reply: the excluded one, or 0) and an LSN. A probe's send
 * time is represented by the LSN that had been shown by then. */
chan to_owner = [2] of {mtype, byte, byte};
chan to_replica = [2] of {mtype, byte, byte};

byte shown_lsn;      /* By any owner. */
byte primary_lsn[2]; /* By this node's primary of each epoch. */
bit epoch;
bool is_released, has_lease = true;

/* The publisher's subscription. */
byte published_id, sent_lsn;
bit published_epoch;
bool has_probe;
byte probe_lsn;

active proctype ChangeDatabase() {
  do
  :: d_step { has_lease && !is_released && shown_lsn < MAX_LSN -> shown_lsn++; primary_lsn[epoch]++ }
  :: d_step { (!has_lease || is_released) && shown_lsn < MAX_LSN -> shown_lsn++ }
  :: has_lease = false
  :: is_released = true
  :: d_step { is_released && epoch == 0 -> epoch = 1; is_released = false; primary_lsn[1] = shown_lsn }
  od
}

active proctype ReceiveAtOwner() {
  do
  :: atomic { to_owner?SUBSCRIBE, published_id, sent_lsn -> published_epoch = epoch }
  :: atomic { to_owner?PROBE, _, probe_lsn -> has_probe = true }
  od
}

#define HAS_EPOCH_ENDED (is_released || published_epoch != epoch)

active proctype SendFromOwner() {
  byte id, required_lsn, echoed_lsn;
  bool is_replying;
  do
  :: d_step {
       id = published_id;
       is_replying = has_probe; echoed_lsn = probe_lsn; has_probe = false; probe_lsn = 0;
       required_lsn = ((has_lease || NO_F3_LEASE) && (!HAS_EPOCH_ENDED || NO_F3_EPOCH)
                       -> (NO_F3_BEHIND -> 0 : primary_lsn[published_epoch]) : UNREACHABLE_LSN)
     };
     if
     :: atomic { /* The send window admits any part of the changes. */
          id != 0 && nfull(to_replica);
          do
          :: sent_lsn < primary_lsn[published_epoch] -> sent_lsn++
          :: break
          od;
          to_replica!UPDATE, id, sent_lsn
        }
     :: atomic {
          id != 0 && HAS_EPOCH_ENDED && nfull(to_replica);
          published_id = 0;
          to_replica!END, id, 0
        }
     :: skip
     fi;
     atomic {
       if
       :: is_replying ->
          to_replica!REPLY, (id != published_id || sent_lsn < required_lsn -> id : 0), echoed_lsn
       :: else
       fi;
       id = 0; required_lsn = 0; echoed_lsn = 0; is_replying = false
     }
  od
}

active proctype RunReplica() {
  byte id, last_id, applied_lsn, probe_count, message_id, lsn;
  bool has_update;
  mtype kind;
  do
  :: atomic {
       id == 0 && last_id < SUBSCRIPTION_COUNT && nfull(to_owner);
       last_id++; id = last_id;
       to_owner!SUBSCRIBE, id, applied_lsn
     }
  :: atomic { probe_count < PROBE_COUNT && nfull(to_owner) -> probe_count++; to_owner!PROBE, 0, shown_lsn }
  :: atomic {
       if
       :: to_replica?kind, message_id, lsn
       :: NO_F3_ORDER && to_replica??[REPLY, _, _] -> to_replica??REPLY, message_id, lsn; kind = REPLY
       fi;
       if
       :: kind == UPDATE && message_id == id -> applied_lsn = MAX(applied_lsn, lsn); has_update = true
       :: kind == END && message_id == id -> id = 0; has_update = false
       :: kind == REPLY && id != 0 && message_id != id && (has_update || NO_F3_FIRST_UPDATE) ->
          assert(applied_lsn >= lsn) /* bounded-staleness */
       :: else
       fi;
       kind = 0; message_id = 0; lsn = 0
     }
  od
}
