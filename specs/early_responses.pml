/* A7 and A8: two interactive transactions beside blind writers, on an owner that may be deposed
 * with its unconfirmed commits. Each transaction reads x, then y, and commits or rolls back. A state
 * is the two bits x and y. The concurrent transaction clears x if it has seen both set, and the
 * locking one clears y: write skew if both commit from one state. */

#ifndef WRITE_COUNT
#define WRITE_COUNT 3
#endif
#define X 1
#define Y 2

byte states[WRITE_COUNT + 3] = 3; /* By LSN. */
byte head, confirmed;
bool is_locked, is_deposed;

/* Whether the bits `mask` of `seen` are those of the state `lsn`. */
#define MATCHES(lsn, mask) ((states[lsn] & (mask)) == (seen & (mask)))

inline Append(state) {
  states[head + 1] = state;
  head++
}

/* A response with the token `lsn`, after which the client knows the bits `known`. */
inline Respond(lsn) {
  assert(lsn <= confirmed && MATCHES(lsn, known)); /* prefix, snapshot */
  assert(lsn >= min_lsn)                           /* linearizability, bounded-staleness */
}

active proctype ConfirmOrDepose() {
  do
  :: atomic { confirmed < head -> confirmed++ }
  :: is_deposed = true; break
  od
}

active proctype WriteBlindly() {
  byte count;
  do
  :: atomic {
       count < WRITE_COUNT && !is_locked ->
       count++;
       if :: Append(states[head] ^ X) :: Append(states[head] ^ Y) :: Append(states[head] ^ 3) fi
     }
  od
}

active proctype RunLockingTransaction() {
  byte base, seen, known, read_bit = X, shadow, min_lsn;
  bool has_shadow;
  atomic { !is_locked -> is_locked = true; base = head; seen = states[base] };
  do
  :: read_bit <= Y ->
     /* The request arrives. Any statement can have a staleness bound. */
     atomic { min_lsn = confirmed; known = known | read_bit };
     atomic {
       shadow = (has_shadow && NO_A7_NEWEST_STATE -> shadow : confirmed);
       has_shadow = true
     };
     if
     :: atomic {
          MATCHES(shadow, (NO_A7_ALL_RESULTS -> read_bit : known)) || NO_A7_COMPARISON -> Respond(shadow)
        }
     :: atomic { base <= confirmed -> Respond(base) }
     fi;
     read_bit = read_bit * 2
  :: else -> break
  od;
  atomic {
    assert(head == base); /* serializability */
    if :: seen == 3 -> Append(X); base = head; known = 0 :: else fi;
    is_locked = false
  };
  /* The acknowledgement, also of a transaction without changes. */
  atomic { base <= confirmed || NO_A7_COMMIT_WAITS -> Respond(base) }
}

active proctype RunConcurrentTransaction() {
  byte snapshot, seen, known = 3, min_lsn, lsn;
  min_lsn = confirmed;
  atomic { snapshot = (NO_A8_CONFIRMED_SNAPSHOT -> head : confirmed); seen = states[snapshot] };
  Respond(snapshot);
  seen == 3;
  atomic { !is_locked || NO_A8_WRITE_LOCK -> is_locked = true };
  if
  :: atomic {
       MATCHES((NO_A8_REPLAY_ON_HEAD -> confirmed : head), known) || NO_A8_REPLAY ->
       lsn = head
     };
     atomic {
       assert(lsn == head && MATCHES(head, known)); /* serializability */
       Append(Y);
       is_locked = false
     }
  :: atomic { !MATCHES(head, known) -> is_locked = false }
  fi
}
