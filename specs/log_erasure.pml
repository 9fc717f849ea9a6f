/* G6: once a purge has returned, no slot holds or will hold a record of its database, and a seal
 * stays a seal. A slot's value has one bit for each database whose chunk is readable. */

#define ALL_DATABASES 3
/* The records' own slot, a slot that repeats them (A6), and a summary slot that copies that one. */
#define OWN_SLOT 0
#define REPEATING_SLOT 1
#define SUMMARY_SLOT 2
#define SLOT_COUNT 3
#define BIT(index) (1 << (index))

byte chunks[SLOT_COUNT], etag[SLOT_COUNT];
/* One bit for each slot. */
byte sealed;
/* The writer's state, with one bit for each slot. */
byte started = BIT(OWN_SLOT), confirmed, excluded_from_copies;
byte purged;

inline CreateSegment(slot) {
  !(sealed & BIT(slot));
  chunks[slot] = ALL_DATABASES; etag[slot]++; confirmed = confirmed | BIT(slot)
}

active proctype WriteOwnSlot() { atomic { CreateSegment(OWN_SLOT) } }

active proctype WriteRepeatingSlot() {
  atomic { !(confirmed & BIT(OWN_SLOT)) -> started = started | BIT(REPEATING_SLOT) };
  atomic { CreateSegment(REPEATING_SLOT) }
}

active proctype WriteSummarySlot() {
  atomic { (confirmed & ~excluded_from_copies) -> started = started | BIT(SUMMARY_SLOT) };
  atomic { CreateSegment(SUMMARY_SLOT) }
}

/* G2, for a segment above the end of a closed stream. */
active proctype ReplaceWithSeal() {
  atomic {
    (confirmed & BIT(REPEATING_SLOT));
    chunks[REPEATING_SLOT] = 0; etag[REPEATING_SLOT]++; sealed = sealed | BIT(REPEATING_SLOT)
  }
}

inline PrepareRunningWriter() {
  for (round : 1 .. 2 - NO_G6_SECOND_ROUND) {
    atomic {
      awaited = started;
      excluded_from_copies = (NO_G6_EXCLUSION -> 0 : started)
    };
    (awaited & ~confirmed) == 0 || NO_G6_CONFIRMATION
  }
}

/* T1 and T2, for a node that is down. It may be paused, so its writer continues. */
inline CloseStream() {
  for (slot : 0 .. SLOT_COUNT - 1) {
    atomic {
      if
      :: (confirmed & BIT(slot)) || NO_G6_CLOSURE || (NO_G6_CLOSURE_WINDOW && sealed != 0)
      :: else -> sealed = sealed | BIT(slot)
      fi
    }
  }
}

proctype PurgeDatabase(byte database) {
  byte round, awaited, slot, seen_chunks, seen_etag;
  if
  :: PrepareRunningWriter()
  :: CloseStream()
  fi;
  for (slot : 0 .. SLOT_COUNT - 1 - NO_G6_SUMMARY) {
    do
    :: atomic { seen_chunks = chunks[slot]; seen_etag = etag[slot] };
       atomic {
         if
         :: !(seen_chunks & BIT(database)) -> break
         :: (seen_chunks & BIT(database)) && (etag[slot] == seen_etag || NO_G6_CAS) ->
            chunks[slot] = seen_chunks & ~BIT(database); etag[slot]++; break
         :: else
         fi
       }
    od
  };
  purged = purged | BIT(database)
}

init {
  atomic { run PurgeDatabase(0); run PurgeDatabase(1) };
  assert(((chunks[0] | chunks[1] | chunks[2]) & purged) == 0 &&
         (!(sealed & BIT(REPEATING_SLOT)) || chunks[REPEATING_SLOT] == 0))
}
