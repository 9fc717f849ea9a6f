/* B5 to B8: one backup with one layer, beside a change of its settings, a purge, a collector and a
 * restore. Each store request is one step. */

mtype = {ENABLED, DISABLED, DELETED};
mtype manifest = ENABLED;
bool is_bucket_lost;

byte record_version;       /* The ETag. */
bool is_active;
bool is_purged;
bool has_snapshot;
bool has_layer;
bool has_pin;

bool is_restored;
bool has_home_layer;
byte finished_count;

inline EraseLayer() {
  if
#if !NO_B5_LIST_PINS
  :: has_pin
  :: else -> has_layer = false
#else
  :: has_layer = false
#endif
  fi
}

inline UpdateSettings() {
  do
  :: atomic { read_version = record_version; was_active = is_active; was_purged = is_purged };
     read_manifest = manifest;
#if NO_B6_ABSENCE
     if :: is_bucket_lost -> read_manifest = DISABLED :: else fi;
#else
     if :: is_bucket_lost -> break :: else fi;
#endif
     if
     :: read_manifest == ENABLED && !was_active && !was_purged ->
        atomic { if :: read_version == record_version -> record_version++; is_active = true :: else fi }
#if NO_B6_RECHECK_START
        ; break
#endif
     :: read_manifest == DISABLED && was_active ->
        atomic {
          if
          :: read_version == record_version -> record_version++; is_active = false; has_snapshot = false
          :: else
          fi
        }
#if NO_B6_RECHECK_ERASURE
        ; break
#endif
     :: else -> break
     fi
  od
}

active proctype CreateBackup() {
  mtype read_manifest;
  byte read_version;
  bool was_active, was_purged;
  UpdateSettings();
  if
  :: is_active && !is_bucket_lost ->
     has_layer = true;
     atomic { if :: is_active && read_version == record_version -> has_snapshot = true :: else fi }
  :: else
  fi;
  finished_count++
}

active [2] proctype ChangeDatabase() {
  mtype read_manifest;
  byte read_version;
  bool was_active, was_purged;
  if
  :: atomic { manifest != DELETED && !is_bucket_lost -> manifest = (manifest == ENABLED -> DISABLED : ENABLED) };
     UpdateSettings()
  :: atomic { !is_bucket_lost -> manifest = DELETED };
     atomic {
       if
#if NO_B7_TOMBSTONE
       :: record_version == 0
       :: else ->
#else
       ::
#endif
          record_version++; is_active = false; has_snapshot = false; is_purged = true
       fi
     }
  :: atomic { manifest == ENABLED && has_snapshot && finished_count == 2 -> is_bucket_lost = true };
     UpdateSettings();
     assert(has_snapshot)
  :: skip
  fi;
  finished_count++
}

active proctype CollectBackup() {
  /* Another backup would have other names, so the model has no layer after an erasure. */
  record_version > 1 && !is_active;
  EraseLayer()
}

active proctype RestoreBackup() {
  byte read_version;
  atomic { has_snapshot && record_version == 1 -> read_version = record_version };
  has_pin = true;
#if !NO_B5_RECHECK
  read_version == record_version;
#endif
  is_restored = true;
#if NO_B8_COPY_FIRST
  has_pin = false;
#endif
  atomic { has_layer -> has_home_layer = true };
  has_pin = false
}

active proctype CheckInvariants() {
  if
  :: assert(!is_restored || has_layer || has_home_layer)
  :: atomic { finished_count == 3 && !is_bucket_lost -> assert(is_active == (manifest == ENABLED)) }
  fi
}
