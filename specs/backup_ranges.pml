/* B2 to B4: the reserved slots and the receipts of one database in one backup log, with a takeover,
 * a collector, the loss of one object and a restore. backup_content.pml has the other rules.
 * Each store request is one step. A segment holds one record, and a reservation has one segment. */

#ifndef MAX_LSN
#define MAX_LSN 2
#endif
#ifndef SLOT_COUNT
#define SLOT_COUNT 3
#endif
#define UNBOUNDED 255

byte confirmed_lsn;
byte manifest_lsn;
bool has_ended;                 /* The epoch of the log's owner. */

byte segments[SLOT_COUNT];      /* The LSN in each, or 0. */
byte receipts[SLOT_COUNT];
byte record_lsn;
byte max_lsns[SLOT_COUNT];      /* Of the record's range for each slot, or 0 without one. */
byte shown_lsn;                 /* The highest LSN that the owner has reported as backed up. */
byte index;                     /* Zero between steps. */

active proctype RunPrimary() {
  do
  :: atomic { !has_ended && confirmed_lsn < MAX_LSN -> confirmed_lsn++ }
  :: atomic { manifest_lsn < confirmed_lsn -> manifest_lsn = confirmed_lsn }
  :: has_ended = true
  od
}

active proctype WriteLog() {
  byte slot;
  byte lsn;
  do
  :: slot < SLOT_COUNT -> slot++ /* A segment of other databases. */
  :: atomic { slot < SLOT_COUNT && lsn < confirmed_lsn -> lsn++ };
     d_step {
       if
       :: NO_B3_RESERVATION && lsn > 1
       :: else ->
          for (index : 0 .. SLOT_COUNT - 1) {
            if
            :: max_lsns[index] == UNBOUNDED -> max_lsns[index] = lsn
            :: else
            fi
          }
          index = 0;
          max_lsns[slot] = UNBOUNDED
       fi
     };
     atomic {
       segments[slot] = lsn;
#if NO_B2_RECEIPT_FIRST
       shown_lsn = lsn
#endif
     };
     atomic { receipts[slot] = lsn; shown_lsn = lsn; slot++ }
  od
}

active proctype CopySnapshots() {
  byte lsn;
  byte last_lsn = UNBOUNDED;
  do
  :: atomic {
       lsn = manifest_lsn;
       if
       :: has_ended || NO_B3_ENDED_EPOCH -> last_lsn = (NO_B3_INHERITED_TAIL -> lsn : confirmed_lsn)
       :: else
       fi
     };
     d_step {
       record_lsn = lsn;
       for (index : 0 .. SLOT_COUNT - 1) {
         if :: max_lsns[index] == UNBOUNDED -> max_lsns[index] = last_lsn :: else fi;
         if :: max_lsns[index] <= record_lsn -> max_lsns[index] = 0 :: else fi
       }
       index = 0;
       lsn = 0;
       last_lsn = UNBOUNDED
     }
  od
}

active proctype CollectLog() {
  byte slot;
  do
  :: atomic {
       select(slot : 0 .. SLOT_COUNT - 1);
       if
       :: segments[slot] <= record_lsn -> segments[slot] = 0
       :: NO_B4_RECEIPT || receipts[slot] <= record_lsn -> receipts[slot] = 0
       :: else
       fi;
       slot = 0
     }
  od
}

active proctype LoseObject() {
  byte slot;
  atomic {
    select(slot : 0 .. SLOT_COUNT - 1);
    if
    :: segments[slot] = 0
    :: receipts[slot] = 0
    fi;
    slot = 0
  }
}

active proctype RestoreBackup() {
  byte required_lsn;
  byte lsn;
  byte slot;
  byte lost_lsn;
  bool is_in_range[SLOT_COUNT];
  d_step {
    required_lsn = shown_lsn;
    lsn = record_lsn;
    for (index : 0 .. SLOT_COUNT - 1) { is_in_range[index] = max_lsns[index] != 0 }
    index = 0
  };
  for (slot : 0 .. SLOT_COUNT - 1) {
    if
    :: atomic { is_in_range[slot] && segments[slot] == lsn + 1 -> lsn++ }
    :: is_in_range[slot] && segments[slot] == 0 ->
       atomic { if :: receipts[slot] == lsn + 1 -> lost_lsn = lsn + 1 :: else fi }
    :: else
    fi
  }
  /* It starts over, fails with an error, or has every reported commit. */
  assert(record_lsn > lsn || lost_lsn == lsn + 1 || lsn >= required_lsn)
}
