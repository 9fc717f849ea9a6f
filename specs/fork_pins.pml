/* G4 and G5: forks of a source's snapshot and of a fork, beside collectors that pause anywhere.
 * Database 0 wrote the layer, 1 is a fork of 0, and 2 is a fork of 1. Each store request is one step. */

mtype = {ABSENT, CREATING, LIVE, DELETED};
mtype phase[3] = {LIVE, ABSENT, ABSENT};
bool has_dropped_layer[3];
bool has_raised_version[3]; /* min_retained_version is above every snapshot with the layer. */
bool has_pin[4];            /* The pin of database i on database i - 1. */
bool has_layer = true;
/* Database 1 was forked without a copy of its pin, as by release 0.2.0. */
bool has_pin_copy, is_pin_released, has_checked_copy;

proctype CreateFork(byte fork) {
  phase[fork - 1] == LIVE && !has_dropped_layer[fork - 1];
  phase[fork] = CREATING;
  has_pin[fork] = true;
#if !NO_G4_RECHECK
  phase[fork - 1] == LIVE && !has_raised_version[fork - 1];
#endif
  atomic {
#if !NO_G5_FENCE
    phase[fork] == CREATING;
#endif
    phase[fork] = LIVE
  }
}

proctype UseDatabase(byte database) {
  do
  :: atomic { phase[database] == LIVE -> has_dropped_layer[database] = true }
  :: atomic { phase[database] != ABSENT -> phase[database] = DELETED }; break
  od
}

proctype CollectDatabase(byte database) {
  if
  :: phase[database] == DELETED
  :: has_dropped_layer[database];
#if !NO_G4_RAISE
     has_raised_version[database] = true
#endif
  fi;
#if NO_G4_INHERITANCE
  database > 0 ||
#endif
  !has_pin[database + 1] && (database > 0 || !has_pin_copy || NO_G4_COPY);
  if
  :: database == 0 -> has_layer = false
  :: database == 1 -> has_pin_copy = false; atomic { has_pin[1] = false; is_pin_released = true }
  :: else -> has_pin[database] = false
  fi
}

#define IS_VERSION_RETAINED (phase[1] == LIVE && !has_raised_version[1])

/* Adds the missing copy. Afterwards the store may lose the pin. */
proctype AddPinCopy() {
  has_pin[1] && IS_VERSION_RETAINED;
  has_pin_copy = true;
  if
  :: IS_VERSION_RETAINED || NO_G4_COPY_RECHECK
  :: has_pin_copy = false /* Also after a failed read of the manifest. */
  fi;
  has_checked_copy = true;
  atomic { has_pin_copy -> has_pin[1] = false }
}

#define NEEDS_LAYER(database) (phase[database] == LIVE && !has_dropped_layer[database])

init {
  byte database;
  atomic {
    run CreateFork(1);
    run CreateFork(2);
    run AddPinCopy();
    for (database : 0 .. 2) {
      run UseDatabase(database);
      run CollectDatabase(database)
    }
  };
  assert(has_layer || !(NEEDS_LAYER(0) || NEEDS_LAYER(1) || NEEDS_LAYER(2)));
  /* No copy outlasts the release, and so keeps a purged source's layer. */
  assert(!(has_pin_copy && is_pin_released && has_checked_copy))
}
