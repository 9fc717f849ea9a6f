/* A9: two copies of one request commit at most once, across flushes and takeovers, unless the key is
 * evicted. If the orphaned copy commits first, that also holds across evictions.
 * The baton's own node sends copy 0 and does not know of the other, which is orphaned.
 * The retention time does not end, and orphaned requests take at most half of the capacity. */

/* Where the key of the committed copy is. */
bool is_in_tail, is_in_snapshot, is_in_memory;
bool is_loaded, is_key_orphaned;
/* Only for the assertion. */
bool was_evicted;
byte epoch, commit_count;

inline LoadKeys() {
  if
  :: !is_loaded ->
     is_loaded = true;
     is_in_memory = is_in_snapshot || (is_in_tail && !NO_A9_TAIL)
  :: else
  fi
}

#define MAY_EVICT (!is_key_orphaned || NO_A9_ORPHAN_PRIORITY)

active [2] proctype RunCopy() {
  bool is_orphaned = _pid == 1;
  byte own_epoch;
  atomic { own_epoch = epoch; LoadKeys(); !is_in_memory || !NO_A9_WRITE_LOCK };
  /* Under the write lock. A takeover fences the append. */
  atomic {
    own_epoch == epoch && (!is_in_memory || NO_A9_WRITE_LOCK) ->
    commit_count++;
    assert(commit_count == 1 || (was_evicted && !is_key_orphaned));
    is_in_tail = true; is_in_memory = true; is_key_orphaned = is_orphaned
  }
}

active proctype MaintainDatabase() {
  do
  :: atomic { is_in_tail -> is_in_tail = false; is_in_snapshot = !NO_A9_SNAPSHOT }
  :: atomic { is_in_memory && MAY_EVICT -> is_in_memory = false; was_evicted = true }
  :: atomic { is_in_snapshot && MAY_EVICT -> is_in_snapshot = false; was_evicted = true }
  /* A wake or a takeover. */
  :: atomic { epoch < 3 -> epoch++; is_loaded = false; is_in_memory = false }
  od
}
