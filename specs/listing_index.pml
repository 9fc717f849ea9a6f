/* I1 to I3: the index never makes a listing skip a database that matches it throughout.

   One name. A summary is 1 or 2, and 0 means that the name has no database. No operation outlasts
   the lifetime of a marker: time advances at most once during it, and a marker is old after two
   steps. A listing reads each marker at its own time. */

#include "rules.inc"

#ifndef MARKER_COUNT
#define MARKER_COUNT 4
#endif
#ifndef MAX_TIME
#define MAX_TIME 4
#endif
#ifndef LISTING_COUNT
#define LISTING_COUNT 3
#endif
#define CHANGE_COUNT 1
#define LISTER_COUNT 2
#define IDLE 255

byte now = 2;
byte listing_count;
bool is_initialized;
byte summary = 1;
byte revision;
byte marker_count;
bool is_stored[MARKER_COUNT];
bool is_base[MARKER_COUNT];
byte marker_summary[MARKER_COUNT];
byte write_time[MARKER_COUNT];
byte start_time[LISTER_COUNT + 1] = IDLE;

inline write_marker(base, value) {
  d_step {
    marker_count < MARKER_COUNT;
    is_stored[marker_count] = true;
    is_base[marker_count] = base;
    marker_summary[marker_count] = value;
    write_time[marker_count] = now;
    marker_count++
  }
}

#define MAY_SPAN(index) (start_time[index] == IDLE || start_time[index] == now)
#define IS_OLD(index) (write_time[index] + 2 <= start_time[id])

active proctype clock() {
  /* The database is from a release without markers, or has had the summary 2 before. */
  atomic {
    if
    :: skip
    :: now = 0; write_marker(true, 2); write_marker(true, 1); now = 2
    fi;
    if
    :: skip
    :: marker_count == 0 -> summary = 0
    fi;
    is_initialized = true
  }
  do
  :: d_step { now < MAX_TIME && MAY_SPAN(0) && MAY_SPAN(1) && MAY_SPAN(2); now++ }
  od
}

/* Creates, changes or deletes the database. It can fail before its compare-and-swap. */
active proctype writer() {
  byte count, next;
  do
  :: atomic {
       is_initialized && count < CHANGE_COUNT;
       count++;
       start_time[LISTER_COUNT] = now;
       if
       :: summary != 0 -> next = 0
       :: summary != 1 -> next = 1
       :: summary != 2 -> next = 2
       fi
     }
     if
     :: next == 0 || NO_MARKER_BEFORE_CHANGE -> skip
     :: else -> write_marker(summary == 0 || NO_CHANGE_KIND, next)
     fi;
     atomic {
       if
       :: summary = next; revision++
       :: skip
       fi;
       next = 0;
       start_time[LISTER_COUNT] = IDLE
     }
  od
}

active [LISTER_COUNT] proctype lister() {
  byte id = _pid - 2;
  byte index, initial_revision, found, kept;
  bool is_listed[MARKER_COUNT];
  bool has_base, has_match;
  do
  :: d_step {
       is_initialized && listing_count < LISTING_COUNT;
       listing_count++;
       start_time[id] = now;
       initial_revision = revision
     }
     do
     :: d_step {
          index < MARKER_COUNT;
          is_listed[index] = is_stored[index];
          has_base = has_base || (is_stored[index] && is_base[index]);
          has_match = has_match || (is_stored[index] && marker_summary[index] == summary);
          index++
        }
     :: index == MARKER_COUNT -> break
     od;
     atomic {
       assert(revision != initial_revision || summary == 0 || !has_base || has_match);
       found = summary;
       kept = MARKER_COUNT;
       index = 0;
       do
       :: index < MARKER_COUNT ->
          if
          :: is_listed[index] && is_base[index] && marker_summary[index] == found -> kept = index
          :: else
          fi;
          index++
       :: else -> break
       od;
       index = 0; has_base = false; has_match = false; initial_revision = 0
     }
     if
     :: write_marker(true, found)
     :: skip
     fi;
     do
     :: d_step {
          index < MARKER_COUNT;
          if
          :: is_listed[index] && kept < MARKER_COUNT && (NO_MARKER_LIFETIME || IS_OLD(kept)) &&
             (index < kept || (NO_DELETION_ORDER && index != kept && IS_OLD(index))) ->
             is_stored[index] = false
          :: else
          fi;
          is_listed[index] = false;
          index++
        }
     :: index == MARKER_COUNT -> break
     od;
     atomic { index = 0; found = 0; kept = 0; start_time[id] = IDLE }
  od
}
