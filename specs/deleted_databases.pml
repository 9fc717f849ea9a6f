/* D1 to D3: a restorable deletion beside the reuse of the name, an undeletion, a purge and
 * collectors that pause anywhere. Each store request is one step. The database has two snapshot
 * versions, and layer i belongs to version i alone. */

mtype = {LIVE, RESTORABLE, ARCHIVED, REUSED};
mtype manifest = LIVE;
bit min_retained_version; /* The tombstone and the deleted manifest keep it. */
bool has_deleted_manifest, has_purge_marker;
bool has_layer[2] = true;
bool has_pin[2], has_fork[2];
bool may_purge; /* The retention period has ended, or an operator has asked. */

inline ArchiveTombstone() {
  has_deleted_manifest = true;
  atomic {
    if
    :: manifest == RESTORABLE -> manifest = ARCHIVED
    :: else
    fi
  }
}

inline DeleteUnpinnedLayer(version) {
  if
  :: !has_pin[version] -> has_layer[version] = false
  :: else
  fi
}

active proctype DeleteDatabase() {
  manifest = RESTORABLE;
  ArchiveTombstone();
  may_purge = true
}

active proctype ReuseName() {
  if
  :: manifest == RESTORABLE && !NO_D1_CREATOR -> ArchiveTombstone()
  :: manifest == ARCHIVED || (manifest == RESTORABLE && NO_D1_CREATOR)
  fi;
  manifest = REUSED
}

active proctype CollectLiveDatabase() {
  manifest == LIVE;
  atomic {
    if
    :: manifest == LIVE -> min_retained_version = 1
    :: manifest != LIVE && NO_D3_FINAL_VERSION
    fi
  };
  DeleteUnpinnedLayer(0)
}

active [2] proctype CollectDeletedDatabase() {
  if
  :: manifest == RESTORABLE && !NO_D1_COLLECTOR -> ArchiveTombstone()
  :: manifest != LIVE && (manifest != RESTORABLE || NO_D1_COLLECTOR)
  fi;
  !has_deleted_manifest || may_purge || has_purge_marker;
  has_purge_marker = has_purge_marker || !NO_D2_MARKER_FIRST;
  DeleteUnpinnedLayer(0);
  DeleteUnpinnedLayer(1);
  has_purge_marker = true;
  has_deleted_manifest = false
}

active proctype UndeleteDatabase() {
  bit version;
  atomic {
    has_deleted_manifest;
    if
    :: version = min_retained_version
    :: version = 1
    fi
  };
  has_pin[version] = true;
  /* The deleted manifest cannot stand in for the marker: a paused node can store it again. */
  (NO_D2_MARKER -> has_deleted_manifest : !has_purge_marker) || NO_D2_RECHECK;
  has_fork[version] = true
}

#define IS_INTACT(version) (!has_fork[version] || has_layer[version])

init {
  atomic {
    assert(IS_INTACT(0) && IS_INTACT(1)); /* durability of the undeleted database */
    assert(may_purge || (has_layer[1] && !has_purge_marker)); /* restorability */
    assert(may_purge || manifest == LIVE || manifest == RESTORABLE || has_deleted_manifest)
  }
}
