/* J1, J2, P4 and P5: the job of one purged database. Each store request is one step, and a worker
 * may pause or crash anywhere. The database has a layer whose PUT may be repeated late, an unfinished
 * fork with a layer of its own, and a fork (or undeletion) that may become live.
 *
 * A late PUT is sent before the first pass over its storage id has ended, and lands within GRACE. */

#ifndef MAX_TIME
#define MAX_TIME 3
#endif
#define GRACE 1
#define UNSET 255

#define SOURCE 0
#define UNFINISHED 1

byte now;
bool has_layer[2] = true;
byte send_time[2] = UNSET; /* Of a late PUT that is on its way. */
bool is_first_pass_done[2];

bool has_purge_marker;
bool has_unfinished_pin, has_appeared, is_unfinished_retired;
bool has_fork_pin, was_fork_pinned, is_fork_live;

/* The objects "running-jobs/<id>" and "jobs/<id>". */
bool has_running = true, has_permanent;
bool has_succeeded, knows_unfinished;
byte erasure_time = UNSET;

#define IS_REPORTED_SUCCEEDED \
  ((has_running && NO_J1_PRECEDENCE -> has_succeeded : has_permanent || (has_running && has_succeeded)))
#define IS_JOB_OPEN (has_running && !has_succeeded && !has_permanent)
#define MUST_LAND(id) (send_time[id] != UNSET && now + 1 >= send_time[id] + GRACE)

active proctype AdvanceClock() {
  do
  :: atomic { now < MAX_TIME && !MUST_LAND(SOURCE) && !MUST_LAND(UNFINISHED) -> now++ }
  od
}

active [2] proctype RepeatLayerPut() {
  bit id = _pid - 1;
  atomic { !is_first_pass_done[id] && (id == SOURCE || has_appeared) -> send_time[id] = now };
  atomic { has_layer[id] = true; send_time[id] = UNSET }
}

/* D2: its pin can be stored after the first pass has listed the pins, but then it stores no layer. */
active proctype BeginUnfinishedFork() {
  atomic { !has_purge_marker -> has_unfinished_pin = true; has_appeared = true };
  /* A duplicate of the pin's PUT. */
  has_unfinished_pin = true
}

active proctype CreateFork() {
  atomic { has_fork_pin = true; was_fork_pinned = true };
  atomic {
    if
    :: !has_purge_marker -> is_fork_live = true
    :: else -> has_fork_pin = false
    fi
  }
}

/* Some stores accept a late compare-and-swap on a deleted key too. */
active proctype RepeatJobCreation() {
  atomic {
    !has_running ->
    has_running = true; has_succeeded = false; knows_unfinished = false; erasure_time = UNSET
  }
}

/* A request or a reconciler. Each atomic block that changes the job is a compare-and-swap loop. */
active [2] proctype RunJobSteps() {
  byte initial_time, start_time;
  bool covers_unfinished, is_pinned;
  do
  :: atomic {
       IS_JOB_OPEN ->
       start_time = now; initial_time = erasure_time; covers_unfinished = knows_unfinished
     };
     atomic {
       if
       :: covers_unfinished && (is_unfinished_retired || !NO_P4_UNRETIRED_LOCATIONS) &&
          !NO_P4_KNOWN_LOCATIONS ->
          has_unfinished_pin = has_unfinished_pin && is_unfinished_retired;
          has_layer[UNFINISHED] = false;
          is_unfinished_retired = true
       :: else
       fi
     };
     has_purge_marker = has_purge_marker || !NO_P4_MARKER_FIRST;
     if
     :: has_unfinished_pin && !is_unfinished_retired ->
        atomic {
          covers_unfinished = true;
          if
          :: IS_JOB_OPEN && !knows_unfinished && !NO_P5_RECORD_FIRST ->
             knows_unfinished = true; erasure_time = UNSET
          :: else
          fi
        };
        has_unfinished_pin = false;
        has_layer[UNFINISHED] = false;
        atomic { is_unfinished_retired = true; is_first_pass_done[UNFINISHED] = true }
     :: else
     fi;
     is_pinned = (has_fork_pin && !NO_P4_PINS) ||
                 (has_unfinished_pin && (!is_unfinished_retired || NO_P4_RETIRED_PIN));
     atomic {
       if
       :: is_pinned || (initial_time != UNSET && NO_P4_REPEAT)
       :: else -> has_layer[SOURCE] = false
       fi;
       has_purge_marker = true;
       is_first_pass_done[SOURCE] = true;
       is_first_pass_done[UNFINISHED] = true;
       is_pinned = false
     };
     atomic {
       if
       :: IS_JOB_OPEN && erasure_time == UNSET && (covers_unfinished || !knows_unfinished) ->
          erasure_time = now
       :: else
       fi
     };
     atomic {
       if
       :: IS_JOB_OPEN && initial_time != UNSET && erasure_time == initial_time &&
          ((NO_P5_START_TIME -> now : start_time) >= initial_time + GRACE || NO_P5_GRACE) ->
          has_succeeded = true
       :: else
       fi;
       start_time = 0; initial_time = 0; covers_unfinished = false
     }
  od
}

active proctype ArchiveJob() {
  has_running && has_succeeded;
  if
  :: NO_J1_COPY_FIRST -> has_running = false; has_permanent = true
  :: else -> has_permanent = true; has_running = false
  fi
}

active proctype CheckPromises() {
  do
  :: assert(!is_fork_live || has_layer[SOURCE]) /* durability of a fork or an undeleted database */
  :: IS_REPORTED_SUCCEEDED -> break
  od;
  atomic {
    assert(IS_REPORTED_SUCCEEDED); /* a final state is final */
    /* erasure: a pin that a pass has seen keeps the layer until garbage collection */
    assert(send_time[SOURCE] == UNSET && send_time[UNFINISHED] == UNSET);
    assert(!has_layer[SOURCE] || was_fork_pinned);
    assert(!has_layer[UNFINISHED] || !has_appeared)
  }
}
