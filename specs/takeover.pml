/* A taker closes a stream once and recovers its databases from the cached slots, while the writer
 * appends, flushes, trims and renews its lease (src/log/stream_recovery.cc).
 *
 * Also checks these rules of stream_writer.inc: NO_A1_WINDOW, NO_A2_OWN_BYTES, NO_A3_PREDECESSORS,
 * NO_C2_CONFIRMED, NO_G1_CONFIRMED, NO_G1_COVERED, NO_G2_KEEP_SEALS. */

#include "rules.inc"
#include "stream_writer.inc"

/* The taker. */
byte seen[STORED_COUNT];
byte seen_mark;
byte seen_watermark;
byte end_slot;
byte timed_end_slot; /* From the start of T4 to the end of T3: the `e` of that time, plus 1. */
bool has_started;
bool has_passed_t4;
bool may_erase;

/* If a segment was lost: a later slot whose watermark reveals the loss. Otherwise 0. */
byte revealing_slot;

hidden byte committed_lsn;

#define HOLDS_RECORD(holder, slot) \
  (holder < SLOT_COUNT && seen[holder] == SEGMENT && (slot_records[holder] >> slot & 1))
#define IS_REPEATED(slot) \
  (slot < seen_watermark && (HOLDS_RECORD(slot + 1, slot) || HOLDS_RECORD(slot + 2, slot)))

inline FindEndSlot() {
  end_slot = MAX(seen_mark, seen_watermark);
  for (cursor : 0 .. SLOT_COUNT - 1) {
    end_slot = end_slot + (cursor == end_slot && seen[cursor] == SEGMENT)
  };
  skip
}

inline ReadSlot(slot) {
  seen[slot] = stored[slot];
  if
  :: seen[slot] == SEGMENT && !NO_T1_WATERMARK ->
     seen_watermark = MAX(seen_watermark, slot_watermark[slot])
  :: else
  fi;
  FindEndSlot()
}

inline ReadTrimMark() {
  seen_mark = trim_mark;
  for (cursor : 0 .. STORED_COUNT - 1) { seen[cursor] = (cursor < seen_mark -> EMPTY : seen[cursor]) };
  skip
}

/* T5. `lsn` is that of a manifest read at any earlier time, before or after the stream closed. */
inline ClaimDatabase(database) {
  !is_taken_over[database];
  select (lsn : 0 .. snapshot_lsn[database]);
  if
  :: lsn == snapshot_lsn[database] || NO_T5_CAS ->
     d_step {
#if NO_T5_REPEATED_RECORDS
       for (cursor : 0 .. SLOT_COUNT - 1) {
         lsn = lsn + (seen[cursor] == SEGMENT && slot_database[cursor] == database &&
                      slot_lsn[cursor] == lsn + 1)
       };
#else
       FollowRecords(seen, database, lsn);
#endif
       snapshot_lsn[database] = lsn;
       is_taken_over[database] = true
     }
  :: else
  fi;
  lsn = 0
}

proctype TakeOver() {
  byte slot, lsn;
start:
  atomic { has_started = true; d_step { ReadTrimMark(); FindEndSlot() } };

scan: /* T1 and T2: GETs and seals take effect in any order. */
  atomic {
    select (slot : seen_mark .. STORED_COUNT - 1);
    if
    :: d_step { seen[slot] == EMPTY -> ReadSlot(slot); slot = 0 };
       goto scan_again
    :: d_step {
         seen[slot] == EMPTY && slot >= end_slot && slot < end_slot + WINDOW;
         stored[slot] = (stored[slot] == EMPTY -> SEAL : stored[slot]);
         ReadSlot(slot);
         slot = 0
       };
       goto scan_again
    :: d_step { /* T3. The last slot is the summary slot. */
         seen[slot] == EMPTY && slot < SLOT_COUNT - 1 && seen[SLOT_COUNT - 1] == SEGMENT &&
             (slot < slot_watermark[SLOT_COUNT - 1] || NO_T3_CONFIRMED_COPY);
         seen[slot] = (slot_records[slot] == 1 << slot -> SEGMENT : COPY);
         slot = 0
       };
       goto scan_again
    :: slot == end_slot ->
       do
       :: slot < STORED_COUNT && seen[slot] != EMPTY -> slot++
       :: else -> break
       od;
       if
       :: !has_started_t4 && (slot >= end_slot + (NO_T2_FILL -> 1 : WINDOW) || NO_T4_AFTER_T2) ->
          /* Only the wait of the attempt that succeeds matters, so the others are left out. */
          has_started_t4 = true; timed_end_slot = end_slot + 1
       :: true
       fi;
       /* The scan finds every segment that is stored throughout it. */
       if
       :: slot >= end_slot + (NO_T2_FILL -> 1 : WINDOW) &&
          (revealing_slot == 0 || seen[revealing_slot] != EMPTY || revealing_slot < trim_mark) ->
          slot = 0
       :: else -> slot = 0; goto scan_again
       fi
    :: else -> slot = 0; goto scan_again
    fi
  };

  do
  :: d_step {
       slot < end_slot;
       if
       :: slot >= seen_mark && seen[slot] == EMPTY && !IS_REPEATED(slot) && !NO_T3_REREAD ->
          seen[slot] = stored[slot]
       :: else
       fi;
       slot++
     }
  :: d_step { slot == end_slot -> slot = 0; ReadTrimMark() };
     break
  od;
  atomic {
    if
    :: seen_mark > end_slot && !NO_T3_TRIM_MARK -> d_step { FindEndSlot() }; goto scan_again
    :: else
    fi;
    has_started_t4 && (timed_end_slot == 0 || timed_end_slot == end_slot + 1 || NO_T4_SAME_END);
    timed_end_slot = 0;
    for (slot : seen_mark .. end_slot - 1) {
      if
      :: seen[slot] != SEGMENT && seen[slot] != COPY && !IS_REPEATED(slot) ->
         assert(revealing_slot != 0); goto report_damage
      :: else
      fi
    };
    for (slot : end_slot .. STORED_COUNT - 1) {
      seen[slot] = (NO_T5_PAST_SEALS -> EMPTY : seen[slot])
    };
    slot = 0
  };
  has_passed_t4 = !NO_T4_WAIT;

  do
  :: atomic { ClaimDatabase(0) }
  :: atomic { ClaimDatabase(1) }
  :: d_step { /* G1 for a closed stream. */
       ListRecords(seen);
       for (cursor : 0 .. SLOT_COUNT - 1) {
         slot = slot + ((held_records >> cursor & 1) && !is_taken_over[slot_database[cursor]])
       };
       if
       :: slot == 0 || NO_G1_EPOCHS_ENDED ->
          trim_mark = MAX(trim_mark, end_slot + (NO_G1_END_SLOT && end_slot < SLOT_COUNT))
       :: else
       fi;
       may_erase = may_erase || slot == 0 || NO_G2_ERASE_ENDED;
       slot = 0
     }
  :: d_step { /* The next taker starts without a cache. */
       for (cursor : 0 .. STORED_COUNT - 1) { seen[cursor] = EMPTY };
       seen_mark = 0; seen_watermark = 0; end_slot = 0
     };
     goto start
  od;

scan_again:
  skip;
  goto scan;
report_damage:
  false
}

/* F1. A probe sent before the wait starts grants a lease that T4 outlasts, so only later ones are modelled. */
proctype ProbeLease() {
  byte slot;
  atomic {
    has_started_t4 && (next_slot < watermark + WINDOW || NO_F1_WINDOW);
    slot = (NO_F1_UNATTEMPTED -> 0 : next_slot)
  };
  d_step { stored[slot] == EMPTY -> has_late_lease = true }
}

/* Damage: something deletes slot 0, after a later segment has recorded it as confirmed. */
proctype LoseSegment() {
  d_step {
    !has_started && trim_mark == 0 && stored[SLOT_COUNT - 1] == SEGMENT &&
        slot_watermark[SLOT_COUNT - 1] > 0;
    stored[0] = EMPTY;
    revealing_slot = SLOT_COUNT - 1
  }
}

/* G2: the segments above `e`, which is the first seal from the mark, become seals at any later time. */
proctype EraseSegment(byte slot) {
  d_step {
    may_erase && slot > trim_mark && stored[trim_mark] == SEAL && stored[slot] == SEGMENT;
    stored[slot] = SEAL
  }
}

inline CheckDatabase(database) {
  committed_lsn = 0;
  FollowRecords(landed, database, committed_lsn);
  /* durability and prefix */
  assert(shown_lsn[database] <= committed_lsn && snapshot_lsn[database] <= committed_lsn);
  /* single-writer: the successor has every commit, and the deposed writer adds none. */
  assert(!is_taken_over[database] || snapshot_lsn[database] == committed_lsn);
  /* linearizability: the deposed writer has no lease. */
  assert(!is_taken_over[database] || (has_passed_t4 && !has_late_lease))
}

init {
  byte erased_slot;
  atomic {
    run TakeOver(); StartStream(); run ProbeLease(); run LoseSegment();
    for (erased_slot : 1 .. SLOT_COUNT - 1) { run EraseSegment(erased_slot) }
  };
  do
  :: d_step { CheckDatabase(0); CheckDatabase(1) }
  od
}
