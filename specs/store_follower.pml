/* F4: a replica of database 0 follows the stream through the store (src/log/stream_follower.cc and
 * ReplicaManager::SweepStream), while the writer appends, flushes, trims and is deposed. */

#include "rules.inc"
#include "stream_writer.inc"

#define SUCCESSOR_LSN 99

byte seen[STORED_COUNT];
byte applied_lsn;

hidden byte committed_lsn;

proctype FollowStream() {
  byte empty_slot, slot, required_lsn;
  do
  :: /* The sweep starts. A successor is assumed to acknowledge a write at once. */
     required_lsn = (is_taken_over[0] -> SUCCESSOR_LSN : shown_lsn[0]);
     do
     :: d_step {
          seen[empty_slot] != EMPTY || stored[empty_slot] != EMPTY;
          seen[empty_slot] = (seen[empty_slot] == EMPTY -> stored[empty_slot] : seen[empty_slot]);
          empty_slot++
        }
     :: atomic { seen[empty_slot] == EMPTY && stored[empty_slot] == EMPTY -> slot = empty_slot + 1 };
        break
     od;
     do
     :: d_step {
          slot < empty_slot + WINDOW && !NO_F4_WINDOW;
          seen[slot] = (seen[slot] == EMPTY -> stored[slot] : seen[slot]);
          slot++
        }
     :: else -> slot = 0; break
     od;
     if
     :: atomic { trim_mark > empty_slot && !NO_F4_TRIM_MARK -> empty_slot = trim_mark }
     :: else ->
        d_step { FollowRecords(seen, 0, applied_lsn) };
        d_step { /* The manifest GET. */
          if
          :: (!is_taken_over[0] || NO_F4_EPOCH) && (snapshot_lsn[0] <= applied_lsn || NO_F4_SNAPSHOT) ->
             /* bounded-staleness */
             assert(MAX(applied_lsn, snapshot_lsn[0]) >= required_lsn)
          :: else
          fi;
          applied_lsn = MAX(applied_lsn, snapshot_lsn[0]);
          required_lsn = 0
        }
     fi
  od
}

init {
  is_taken_over[1] = true; /* The other database never holds back the trim mark. */
  atomic { StartStream(); run FollowStream() };
  do
  :: is_taken_over[0] = true
  :: d_step { /* prefix */
       committed_lsn = 0;
       FollowRecords(landed, 0, committed_lsn);
       assert(applied_lsn <= committed_lsn)
     }
  od
}
