/* B1 to B4: the snapshot and log of one database's backup, with two owners, a collector and a
 * restore. Each store request is one step, and any process may stop between two steps.
 * Snapshot n is at LSN n, and has the single layer n. A segment holds one record. */

#ifndef MAX_LSN
#define MAX_LSN 2
#endif
#define BIT(n) (1 << (n))

byte confirmed_lsn;
bool has_unconfirmed_commit; /* It has the LSN after confirmed_lsn. */
byte manifest_lsn;
byte epoch;                  /* Also the index of the owner and of its log. */

byte layers = BIT(0);
byte segments[2];            /* By log, a bit for each LSN. */
byte unconfirmed_segments;
byte record_lsn;
byte record_logs;
byte record_epoch;
byte shown_lsn;              /* The highest LSN that an owner has reported as backed up. */

active proctype RunPrimary() {
  do
  :: atomic { confirmed_lsn < MAX_LSN && !has_unconfirmed_commit -> has_unconfirmed_commit = true }
  :: atomic { has_unconfirmed_commit -> confirmed_lsn++; has_unconfirmed_commit = false }
  :: atomic { manifest_lsn < confirmed_lsn -> manifest_lsn = confirmed_lsn }
  :: atomic { epoch == 0 -> epoch = 1; has_unconfirmed_commit = false }
  od
}

active [2] proctype WriteLog() {
  byte owner = _pid - 1;
  byte lsn;
  byte backup_lsn;
  bool is_unconfirmed;
  atomic { epoch == owner -> lsn = manifest_lsn };
  atomic {
#if !NO_B3_ENTRY
    record_logs = record_logs | BIT(owner);
#endif
    backup_lsn = record_lsn
  };
  do
  :: atomic {
       epoch == owner && lsn < confirmed_lsn + NO_B2_CONFIRMED * has_unconfirmed_commit;
       lsn++;
       is_unconfirmed = lsn > confirmed_lsn
     };
     if
     :: atomic {
          segments[owner] = segments[owner] | BIT(lsn);
          if :: is_unconfirmed -> unconfirmed_segments = BIT(lsn) :: else fi;
          /* A deposed owner reports nothing. */
          if
          :: lsn == backup_lsn + 1 && epoch == owner ->
             backup_lsn = lsn;
             shown_lsn = (lsn > shown_lsn -> lsn : shown_lsn)
          :: else
          fi
        }
     :: skip /* A bulk commit, or a record without memory. */
     fi
  od
}

active proctype CopySnapshots() {
  byte lsn;
  byte read_epoch;
  do
  :: atomic { manifest_lsn > record_lsn || epoch > record_epoch -> lsn = manifest_lsn; read_epoch = epoch };
#if !NO_B1_COPY
     layers = layers | BIT(lsn);
#endif
     atomic { record_lsn = lsn; record_epoch = read_epoch; lsn = 0; read_epoch = 0 }
  od
}

active proctype CollectLogs() {
  byte covered_lsn;
  byte log;
  do
  :: atomic {
       select(log : 0 .. 1);
#if NO_B4_COVERED
       covered_lsn = manifest_lsn
#else
       covered_lsn = record_lsn
#endif
     };
     atomic { segments[log] = segments[log] & ~(BIT(covered_lsn + 1) - 1); covered_lsn = 0; log = 0 }
  :: atomic {
       select(log : 0 .. 1);
       if
       :: (NO_B3_ENDED_EPOCH || log < record_epoch) && (NO_B3_EMPTY_LOG || segments[log] == 0) ->
          log = BIT(log)
       :: else -> log = 0
       fi
     };
     atomic { record_logs = record_logs & ~log; log = 0 }
  od
}

active proctype RestoreBackup() {
  byte required_lsn;
  byte lsn;
  byte logs;
  byte found;
  atomic {
    required_lsn = shown_lsn;
    lsn = record_lsn;
    logs = record_logs;
    assert(layers & BIT(lsn))
  };
  found = (logs & BIT(0) -> segments[0] : 0);
  atomic {
    found = found | (logs & BIT(1) -> segments[1] : 0);
    do
    :: found & BIT(lsn + 1) -> lsn++; assert(!(unconfirmed_segments & BIT(lsn)))
#if NO_B2_CONSECUTIVE
    :: found & BIT(lsn + 2) -> lsn = lsn + 2; assert(found & BIT(lsn - 1))
#endif
    :: !(found & BIT(lsn + 1)) -> break
    od
  };
  atomic {
#if !NO_B4_RECHECK
    record_lsn <= lsn;
#endif
    assert(lsn >= required_lsn)
  }
}
