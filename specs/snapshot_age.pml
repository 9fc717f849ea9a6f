/* F7 for a transaction in the locking mode: its first request pins a snapshot, and its second has a
 * bound. The owner's clocks can stand still. Both requests carry the client's time, which is right
 * (src/database/primary/primary_transaction_host.cc). */

#ifndef MAX_TIME
#define MAX_TIME 8
#endif
#define BOUND 2

byte now, clock;
bool is_written;
byte write_time;

active proctype AdvanceTime() {
  do
  :: d_step { now < MAX_TIME -> now++; clock++ }
  :: d_step { now < MAX_TIME -> now++ }
  od
}

active proctype Commit() {
  d_step { is_written = true; write_time = now }
}

active proctype RunTransaction() {
  byte snapshot_send_time, fresh_time, send_time;
  bool snapshot_has_write, must_see_write;
  snapshot_send_time = now;
  fresh_time = clock;
  snapshot_has_write = is_written;
  d_step { send_time = now; must_see_write = is_written && write_time + BOUND < now };
  clock <= fresh_time + BOUND &&
    (send_time <= snapshot_send_time + BOUND || send_time <= fresh_time + BOUND || NO_F7_SNAPSHOT_AGE);
  assert(!must_see_write || snapshot_has_write) /* bounded-staleness */
}
