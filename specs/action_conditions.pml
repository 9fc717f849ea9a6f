/* D5 and J4: one patch, deletion or purge of a job, beside an operator who changes the protection
 * and the labels, deletes the database restorably and ends the job, and a tenant who writes. Each
 * store request is one step, and every process may pause or crash anywhere. The caller may give up
 * on its owner at any time, and no stop request reaches that. An expiry has the rules of the
 * protection. */

#ifndef CHANGE_COUNT
#define CHANGE_COUNT 3
#endif

mtype = {LIVE, RESTORABLE, ERASED};

/* The manifest. */
mtype kind = LIVE;
byte revision;
bool is_protected, is_selected = true, has_owner = true;

bool is_job_running = true;
/* In the owner. */
bool is_deletion_pending, is_quiescing;

/* What no process can read. */
bool is_changed_after_job, is_written_after_job, is_refused;

inline CheckEffect(is_deletion) {
  assert(!is_deletion || !is_protected);         /* delete protection */
  assert(is_selected);                           /* a database must match the selector */
  assert(!is_changed_after_job);                 /* an ended job undoes no later change */
  assert(!is_deletion || !is_written_after_job); /* and erases no later commit */
  assert(!is_refused)                            /* a refusal has no effect */
}

inline ReadManifest() {
  atomic {
    read_revision = revision; read_kind = kind; read_has_owner = has_owner;
    read_is_protected = is_protected; read_is_selected = is_selected
  }
}

active proctype EndJob() { is_job_running = false }

active proctype ChangeDatabase() {
  byte count;
  do
  :: atomic {
       count < CHANGE_COUNT && kind == LIVE ->
       count++;
       if
       :: is_protected = !is_protected; revision++
       :: is_selected = !is_selected; revision++
       :: !has_owner && !is_protected -> kind = RESTORABLE; revision++
       fi;
       is_changed_after_job = !is_job_running
     }
  /* A commit leaves the manifest as it is. */
  :: atomic { has_owner && !is_quiescing -> is_written_after_job = !is_job_running }
  od
}

/* C3 and C5: it ends its epoch with a tombstone or a release. */
active proctype RunOwner() {
  mtype read_kind = LIVE;
  byte read_revision;
  bool read_has_owner, read_is_protected, read_is_selected = true, may_delete, was_running;
  was_running = is_job_running;
  is_quiescing = true;
  do
  :: may_delete = is_deletion_pending && (!read_is_protected || NO_D5_OWNER_PROTECTION) &&
                  (read_is_selected || NO_D5_OWNER_SELECTOR);
     may_delete = may_delete && (is_job_running || (was_running && NO_J4_OWNER_ORDER));
     atomic {
       if
       :: revision == read_revision ->
          if
          :: may_delete -> CheckEffect(true); kind = ERASED
          :: else
          fi;
          has_owner = false;
          revision++;
          break
       :: else
       fi
     };
     ReadManifest()
  od
}

proctype RunAction(bool is_patch) {
  mtype read_kind;
  byte read_revision;
  bool read_has_owner, read_is_protected, read_is_selected, was_running;
  do
  :: was_running = is_job_running;
     ReadManifest();
     if
     :: read_kind == RESTORABLE && !is_patch ->
        /* The purge of a database that another request has deleted. */
        (read_is_selected || NO_D5_DELETED_SELECTOR) && (is_job_running || NO_J4_DELETED);
        atomic { CheckEffect(true); kind = ERASED };
        break
     :: read_kind == LIVE && read_is_protected && !is_patch ->
        if
        :: read_has_owner && is_deletion_pending && !NO_D5_FINAL_REFUSAL -> !has_owner
        :: else -> is_refused = true; break
        fi
     :: read_kind == LIVE && (!read_is_protected || is_patch) ->
        read_is_selected || NO_D5_SELECTOR;
        is_job_running || (was_running && NO_J4_ORDER);
        if
        :: read_has_owner && !is_patch -> is_deletion_pending = true
        :: else ->
           atomic {
             if
             :: revision == read_revision ->
                CheckEffect(!is_patch);
                if :: !is_patch -> kind = ERASED :: else fi;
                revision++;
                break
             :: else
             fi
           }
        fi
     fi
  od
}

init {
  if
  :: run RunAction(true)
  :: run RunAction(false)
  fi
}
