/* One log stream with two databases: its writer, its trim mark and the deletion of its slots.
 * Each segment holds one new record, and may repeat those of the slots before it. The writer never
 * stops, which includes every run in which it crashes or notices a seal. */

#ifndef SLOT_COUNT
#define SLOT_COUNT 3
#endif
#ifndef WINDOW
#define WINDOW 2
#endif
#define STORED_COUNT (SLOT_COUNT + WINDOW)

#define EMPTY 0
#define SEGMENT 1
#define SEAL 2
#define COPY 3 /* Only in a reader: a summary slot's copy of a segment, without its repeated records. */

/* The store. */
byte stored[STORED_COUNT];
byte trim_mark;
byte snapshot_lsn[2];
bool is_taken_over[2];

/* The bytes of each attempted slot. */
bit slot_database[SLOT_COUNT];
byte slot_lsn[SLOT_COUNT];
byte slot_watermark[SLOT_COUNT];
byte slot_records[SLOT_COUNT]; /* Bit n: it holds the record that was assigned to slot n. */

/* The writer. */
byte next_slot;
byte watermark;
byte confirmed[SLOT_COUNT]; /* SEGMENT or EMPTY. */
byte appended_lsn[2];
byte shown_lsn[2];

/* Only for assertions: SEGMENT if the slot's segment has ever been in the store. */
byte landed[SLOT_COUNT];

/* Time is reduced to the order of events. T4 outlasts exactly the leases that began before its wait. */
bool has_started_t4;
bool has_late_lease;

hidden byte cursor;
hidden byte held_records;

#define ListRecords(slots) \
  held_records = 0; \
  for (cursor : 0 .. SLOT_COUNT - 1) { \
    held_records = held_records | (slots[cursor] == SEGMENT -> slot_records[cursor] : 0) | \
                   (slots[cursor] == COPY) << cursor \
  }

/* Raises `lsn` over the consecutive records of `database` in `slots`. */
#define FollowRecords(slots, database, lsn) \
  ListRecords(slots); \
  for (cursor : 0 .. SLOT_COUNT - 1) { \
    lsn = lsn + ((held_records >> cursor & 1) && slot_database[cursor] == database && \
                 slot_lsn[cursor] == lsn + 1) \
  }; \
  skip

inline ConfirmSlot(slot) {
  confirmed[slot] = SEGMENT;
  for (cursor : 0 .. SLOT_COUNT - 1) {
    watermark = watermark + (cursor == watermark && confirmed[cursor] == SEGMENT)
  };
  FollowRecords(confirmed, 0, shown_lsn[0]);
  FollowRecords(confirmed, 1, shown_lsn[1]);
#if NO_A3_PREDECESSORS
  shown_lsn[slot_database[slot]] = slot_lsn[slot]
#endif
}

proctype WriteSlot(byte slot) {
  bool is_late;
  atomic {
#if NO_A1_WINDOW
    next_slot == slot;
#else
    next_slot == slot && slot < watermark + WINDOW;
#endif
    if
    :: slot_database[slot] = 0
    :: slot_database[slot] = 1
    fi;
    appended_lsn[slot_database[slot]]++;
    slot_lsn[slot] = appended_lsn[slot_database[slot]];
    slot_watermark[slot] = watermark;
    slot_records[slot] = 1 << slot;
    do /* A6: extends the range downward, over unconfirmed slots whose records the last slot holds. */
    :: slot > 0 && (((slot_records[slot] >> 1) & ~slot_records[slot] & slot_records[slot - 1]) >> watermark) != 0 ->
       slot_records[slot] = slot_records[slot] | slot_records[slot] >> 1
    :: break
    od;
    is_late = has_started_t4;
    next_slot++
  };
  if
  :: d_step { stored[slot] == EMPTY -> stored[slot] = SEGMENT; landed[slot] = SEGMENT }
#if NO_A2_OWN_BYTES
  :: stored[slot] == SEAL
#endif
  fi;
  d_step { ConfirmSlot(slot); has_late_lease = has_late_lease || is_late };
  do /* Retries and hedges land late, and re-create a deleted slot. */
  :: d_step { stored[slot] == EMPTY -> stored[slot] = SEGMENT }
  od
}

inline FlushDatabase(database) {
#if NO_C2_CONFIRMED
  !is_taken_over[database] && snapshot_lsn[database] < appended_lsn[database];
#else
  !is_taken_over[database] && snapshot_lsn[database] < shown_lsn[database];
#endif
  snapshot_lsn[database]++
}

#if NO_G1_CONFIRMED
#define IS_CONFIRMED(slot) (slot < next_slot)
#else
#define IS_CONFIRMED(slot) (slot < watermark)
#endif

#if NO_G1_COVERED
#define IS_COVERED(slot) true
#else
#define IS_COVERED(slot) \
  (snapshot_lsn[slot_database[slot]] >= slot_lsn[slot] || is_taken_over[slot_database[slot]])
#endif

/* A flush or a trim can choose any older value, which includes a CAS that lands late. */
proctype FlushAndTrim() {
  do
  :: d_step { FlushDatabase(0) }
  :: d_step { FlushDatabase(1) }
  :: d_step { IS_CONFIRMED(trim_mark) && IS_COVERED(trim_mark) -> trim_mark++ }
  od
}

/* Any empty slot can get a seal at any time. This includes far seals, and the seals of any number
 * of other takers. */
proctype SealOrDeleteSlot(byte slot) {
  do
  :: d_step { stored[slot] == EMPTY -> stored[slot] = SEAL }
  :: d_step { stored[slot] != EMPTY && slot < trim_mark -> stored[slot] = EMPTY }
#if NO_G2_KEEP_SEALS
  :: d_step { stored[slot] == SEAL && is_taken_over[0] && is_taken_over[1] -> stored[slot] = EMPTY }
#endif
  od
}

inline StartStream() {
  byte first_slot;
  for (first_slot : 0 .. SLOT_COUNT - 1) {
    run WriteSlot(first_slot);
    run SealOrDeleteSlot(first_slot)
  };
  run FlushAndTrim()
}
