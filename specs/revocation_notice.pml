/* R5 and R6: once a revocation is acknowledged, a node that it reached sends a revoked token no
 * further results, and any other node stops within a bounded time. token_revocation.pml shows that a
 * copy that accepts the token is fresh only as of a time before the acknowledgement. */

#ifndef MAX_TIME
#define MAX_TIME 4
#endif
/* kMaxRevocationDelay. */
#define DELAY 1
#define NODE_COUNT 2

byte now;
bool is_revoked, is_acknowledged;
byte acknowledgement_time;

bool is_reachable[NODE_COUNT], has_pending_notice[NODE_COUNT], knows_revocation[NODE_COUNT];

active proctype AdvanceTime() {
  do
  :: atomic { now < MAX_TIME -> now++ }
  od
}

active proctype RevokeTokens() {
  byte node;
  atomic {
    for (node : 0 .. NODE_COUNT - 1) {
      if
      :: is_reachable[node] = true
      :: skip
      fi
    };
    is_revoked = true
  };
  for (node : 0 .. NODE_COUNT - 1) {
    if
    :: is_reachable[node] -> has_pending_notice[node] = true
    :: !is_reachable[node] && NO_R6_EVERY_NODE -> break
    :: else
    fi
  };
  (!has_pending_notice[0] && !has_pending_notice[1]) || NO_R6_WAIT;
  atomic { is_acknowledged = true; acknowledgement_time = now }
}

proctype ReceiveNotice(byte node) {
  atomic { has_pending_notice[node] -> knows_revocation[node] = true; has_pending_notice[node] = false }
}

/* One read with the revoked token, from a copy that has missed the revocation. */
proctype StreamRead(byte node) {
  byte fresh_time, refresh_time, read_time;
  bool saw_revocation;
  atomic { !is_acknowledged -> fresh_time = now };
  atomic {
    (now - fresh_time <= DELAY || NO_R5_STALENESS) && (!knows_revocation[node] || NO_R6_START);
    assert(!is_acknowledged || (!is_reachable[node] && now <= acknowledgement_time + DELAY));
    refresh_time = now + DELAY
  };
  do
  :: atomic { now >= refresh_time && !NO_R5_REFRESH -> read_time = now; saw_revocation = is_revoked };
     atomic {
       knows_revocation[node] = saw_revocation || (knows_revocation[node] && !NO_R6_LATEST);
       refresh_time = read_time + DELAY
     }
  :: atomic { /* It sends a chunk. */
       (now < refresh_time || NO_R5_REFRESH) && (!knows_revocation[node] || NO_R6_CHUNK);
       assert(!is_acknowledged || (!is_reachable[node] && now <= acknowledgement_time + 2 * DELAY))
     }
  od
}

/* A `hello` or a refused query reads the manifest too. */
proctype RefreshEntry(byte node) {
  bool saw_revocation;
  saw_revocation = is_revoked;
  knows_revocation[node] = saw_revocation || (knows_revocation[node] && !NO_R6_LATEST)
}

init {
  atomic { run ReceiveNotice(0); run ReceiveNotice(1); run StreamRead(1); run RefreshEntry(1) }
}
