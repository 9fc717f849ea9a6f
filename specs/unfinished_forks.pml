/* D4: a purge of a source removes the pin of a fork only if that fork is neither live nor
 * restorable, and never will be. The fork's record and pin are stored. */

mtype = { TOMBSTONE, FORK, OTHER_DATABASE };

/* The manifest of the fork's name. The fork may replace only revision 0 (G5). */
byte revision;
mtype database = TOMBSTONE;

bool was_live, is_archived, is_relocated, has_pin = true;

active proctype RunFork() {
  atomic { revision == 0 -> revision++; database = FORK; was_live = true };
  /* A deletion leaves the id in the tombstone. D1 or M5 precedes its replacement. */
  if
  :: is_archived = true
  :: is_relocated = true
  fi;
  atomic { revision++; database = OTHER_DATABASE }
}

active proctype CreateOtherDatabase() {
  atomic { revision == 0 -> revision++; database = OTHER_DATABASE }
}

active proctype PurgeSource() {
  byte seen_revision;
  mtype seen_database;
  atomic { seen_revision = revision; seen_database = database };
  if
  :: seen_revision == 0 -> atomic { revision == 0 || NO_D4_CANCELLATION; revision++ }
  :: else ->
     seen_database != FORK || NO_D4_MANIFEST;
     !is_archived || NO_D4_DELETED_MANIFEST;
     !is_relocated || NO_D4_RELOCATION_RECORD
  fi;
  has_pin = false
}

init { assert(has_pin || !was_live) }
