/* V1 to V3: two nodes of one region and an observer in another, in steps of one heartbeat interval.
 * Either the region's bucket refuses all writes, or node 1 loses its store path and its peer link.
 * After an outage, a node's next heartbeat lands up to TIMEOUT steps late. */

#ifndef TIMEOUT
#define TIMEOUT 4
#endif
#define MAX_AGE (3 * TIMEOUT + 1)
#define PEER (1 - node)
#define INCREMENT(counter) counter = (counter < MAX_AGE -> counter + 1 : MAX_AGE)
#define RANK(index) (2 * (NO_V3_RANK || !stored_follows_outage[index]) + (index == higher_id))

bool is_shared, has_outage, is_link_down, higher_id;
byte recovery_age = MAX_AGE;
bool has_written[2], has_failed[2], is_deposed[2];
byte write_age[2];
/* What each node has observed of its peer, and what its stored heartbeat says. */
byte unchanged_count[2], silence[2], silence_in_outage[2];
bool stored_report[2], stored_follows_outage[2];

inline WriteHeartbeat() {
  if
  :: has_outage && (is_shared || node == 1) -> has_written[node] = false
  :: !has_outage && (is_shared || node == 1) && recovery_age < TIMEOUT && write_age[node] > 0 ->
     has_written[node] = false
  :: !has_outage || !(is_shared || node == 1) ->
     has_written[node] = true;
     write_age[node] = 0;
     has_failed[node] = false;
     stored_report[node] = silence[node] >= silence_in_outage[node] + TIMEOUT;
     stored_follows_outage[node] = stored_report[node] && silence_in_outage[node] > 0
  fi;
  if :: !has_written[node] -> INCREMENT(write_age[node]) :: else fi
}

inline ObservePeer() {
  if
  :: !is_link_down || has_failed[PEER] -> silence[node] = 0; silence_in_outage[node] = 0
  :: else ->
     if :: silence[node] < silence_in_outage[node] + TIMEOUT -> silence[node]++ :: else fi;
     if
     :: write_age[node] >= TIMEOUT - 1 && !stored_report[node] ->
        silence_in_outage[node] = 1;
        silence[node] = 1
     :: else
     fi
  fi;
  if
  :: has_written[PEER] || (write_age[node] > TIMEOUT && !NO_V2_OWN_WRITES) ||
     (!is_link_down && write_age[PEER] <= TIMEOUT) /* It is not read yet. */ ->
     unchanged_count[node] = 0
  :: else -> INCREMENT(unchanged_count[node])
  fi;
  /* The other region's heartbeats continue, so it announces every stop. */
  has_failed[PEER] = has_failed[PEER] || unchanged_count[node] >= 2 * TIMEOUT ||
                     (write_age[PEER] >= 2 * TIMEOUT && NO_V1_OWN_REGION);
  is_deposed[PEER] = is_deposed[PEER] || has_written[node] &&
                     (has_failed[PEER] || stored_report[node] && RANK(node) > RANK(PEER))
}

init {
  byte node, outage_age;
  if :: is_shared = true :: is_link_down = true fi;
  if :: higher_id = 1 :: skip fi;
  has_outage = true;
  do
  :: atomic {
       if
       /* A node that is cut off for less time is one end of a partition, and either end may stay. */
       :: has_outage && (is_shared || outage_age >= TIMEOUT) -> has_outage = false; recovery_age = 0
       :: is_link_down = false
       :: skip
       fi;
       for (node : 0 .. 1) { WriteHeartbeat() }
       for (node : 0 .. 1) { ObservePeer() }
       if :: has_outage -> INCREMENT(outage_age) :: else -> INCREMENT(recovery_age) fi;
       assert(!is_deposed[0] && !(is_shared && is_deposed[1])); /* no node that works is deposed */
       assert(is_shared || write_age[1] < 3 * TIMEOUT || is_deposed[1]) /* a failed one is */
     }
  od
}
