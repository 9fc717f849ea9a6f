/* B9: an unforced deletion of a backup, beside a restore, an outage and the loss of the original's
 * bucket. Each store request is one step. */

mtype = {AVAILABLE, UNREACHABLE, LOST};
mtype bucket = AVAILABLE;
byte backup_lsn = 1;
bool is_erased;

bool has_replacement;
bool was_requested;        /* An operator has restored it while it was unavailable. */
byte restored_lsn;
bool is_restored;
bool has_restore_record;
bool has_layers;
bool has_own_backup;
bool is_test_copy;         /* Its user may have changed it at will. */

active proctype RunOriginal() {
  do
  :: atomic { bucket == AVAILABLE && backup_lsn < 3 && !is_erased -> backup_lsn++ }
  :: atomic { bucket == AVAILABLE -> bucket = UNREACHABLE }
  /* A bucket that returns after such a restore violates the procedure. */
  :: atomic { bucket == UNREACHABLE && !was_requested -> bucket = AVAILABLE }
  :: bucket = LOST; break
  od
}

active proctype RestoreBackup() {
  atomic { !is_erased -> restored_lsn = backup_lsn };
  has_restore_record = true;
  atomic { is_test_copy = bucket == AVAILABLE; was_requested = !is_test_copy };
#if NO_B9_ORIGINAL_UNAVAILABLE
  has_replacement = true;
#else
  has_replacement = !is_test_copy;
#endif
  /* The node may crash before each of these steps. */
  is_restored = true;
  has_layers = true;
  has_restore_record = false
}

/* Its copy reads the layers from either bucket. */
active proctype BackUpReplacement() {
  is_restored;
  has_own_backup = true
}

active proctype DeleteBackup() {
  bucket != AVAILABLE;
#if !NO_B9_REPLACEMENT
  has_replacement;
  is_restored;
#if !NO_B9_LAYERS
  !has_restore_record;
#endif
#if !NO_B9_OWN_BACKUP
  has_own_backup;
#endif
#if !NO_B9_LAST_LSN
  restored_lsn >= backup_lsn;
#endif
#endif
  is_erased = true;
  assert(is_restored && !is_test_copy && has_layers && has_own_backup && restored_lsn == backup_lsn)
}
