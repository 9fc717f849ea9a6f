/* G4 within one database: flushes, bulk commits, compactions, releases and takeovers beside a
 * collector that pauses anywhere (src/database/primary/snapshot_writer.cc, collection/layer_collection.cc).
 * A deposed owner keeps uploading. Sets of layers are bit masks. The grace period is zero. */

#include "rules.inc"

#ifndef LAYER_COUNT
#define LAYER_COUNT 4
#endif
#ifndef MAX_EPOCH
#define MAX_EPOCH 2
#endif
#define POSITION(epoch, lsn) ((NO_G4_EPOCH -> 0 : epoch) * 16 + (lsn))

typedef Snapshot {
  byte lsn;
  byte layers;
  byte floor
}

/* The store. */
Snapshot manifest;
byte manifest_epoch;
bool has_owner;
Snapshot bulk_record; /* The last committed one of the manifest's epoch. */
byte stored_layers;
byte position[LAYER_COUNT];
byte layer_count;

/* The owner of each epoch. */
Snapshot base[MAX_EPOCH + 1];
Snapshot unconfirmed[MAX_EPOCH + 1]; /* A bulk record, if its LSN is not 0. */
bool is_locked[MAX_EPOCH + 1];
bool is_compacting[MAX_EPOCH + 1];

#define IS_OWNER (has_owner && manifest_epoch == epoch)

hidden byte cursor;

#define SetSnapshot(target, new_lsn, new_layers, new_floor) \
  target.lsn = new_lsn; target.layers = new_layers; target.floor = new_floor

#define CopySnapshot(destination, source) \
  SetSnapshot(destination, source.lsn, source.layers, source.floor)

inline UploadLayer(named_lsn) {
  layer = 1 << layer_count;
  position[layer_count] = POSITION(epoch, named_lsn);
  stored_layers = stored_layers | layer;
  layer_count++
}

/* Sets `extended` to the base with one more commit in `layer`. */
inline ExtendBase(extended) {
  SetSnapshot(extended, base[epoch].lsn + 1, base[epoch].layers | layer,
              MAX(base[epoch].floor, POSITION(epoch, (NO_G4_FLUSH_FLOOR -> base[epoch].lsn + 1 : 0))))
}

proctype WriteLayers(byte epoch) {
  byte layer;
  do
  :: d_step {
       !is_locked[epoch] && unconfirmed[epoch].lsn == 0 && layer_count < LAYER_COUNT;
       is_locked[epoch] = true;
       UploadLayer(base[epoch].lsn + 1)
     };
     atomic {
       if
       :: IS_OWNER -> ExtendBase(manifest); CopySnapshot(base[epoch], manifest) /* Flush. */
       :: ExtendBase(unconfirmed[epoch]);                                       /* Bulk commit. */
          if
          :: !is_compacting[epoch] || NO_G4_BULK_COMPACTION ->
             unconfirmed[epoch].floor = POSITION(epoch, base[epoch].lsn + NO_G4_BULK_FLOOR)
          :: else
          fi
       :: skip                                                                  /* Orphan. */
       fi;
       is_locked[epoch] = false; layer = 0
     }
  :: d_step { /* The flush after a bulk commit uploads nothing. */
       IS_OWNER && !is_locked[epoch] && base[epoch].lsn > manifest.lsn -> CopySnapshot(manifest, base[epoch])
     }
  :: d_step { /* Release. */
       IS_OWNER && !is_locked[epoch] && unconfirmed[epoch].lsn == 0;
       SetSnapshot(manifest, base[epoch].lsn, base[epoch].layers, POSITION(epoch + 1, 0));
       has_owner = false;
       /* Every orphan of this and earlier epochs can now be collected. */
       for (cursor : 0 .. LAYER_COUNT - 1) { assert(cursor >= layer_count || position[cursor] < manifest.floor) };
       skip
     }
  :: d_step { unconfirmed[epoch].lsn != 0 && IS_OWNER -> CopySnapshot(bulk_record, unconfirmed[epoch]) };
     d_step { CopySnapshot(base[epoch], unconfirmed[epoch]); SetSnapshot(unconfirmed[epoch], 0, 0, 0) }
  od
}

proctype CompactLayers(byte epoch) {
  byte layer, inputs;
  do
  :: atomic {
       base[epoch].layers != 0 && layer_count < LAYER_COUNT;
       if /* All layers, or all but the oldest. */
       :: inputs = base[epoch].layers
       :: inputs = base[epoch].layers & (base[epoch].layers - 1)
       fi;
       is_compacting[epoch] = true;
       UploadLayer((NO_G4_OUTPUT_LSN -> 1 : base[epoch].lsn))
     };
     atomic {
       !is_locked[epoch] && (unconfirmed[epoch].lsn == 0 || NO_G4_BULK_WAIT);
       if
       :: IS_OWNER ->
          SetSnapshot(manifest, base[epoch].lsn, (base[epoch].layers & ~inputs) | layer,
                      POSITION(epoch, base[epoch].lsn));
          CopySnapshot(base[epoch], manifest)
       :: skip
       fi;
       layer = 0; inputs = 0; is_compacting[epoch] = false
     }
  od
}

/* The oldest retained snapshot is one that the manifest held at any earlier time. */
proctype CollectLayers() {
  Snapshot oldest;
  do
  :: d_step { SetSnapshot(oldest, 0, manifest.layers, manifest.floor) }
  :: d_step {
       for (cursor : 0 .. LAYER_COUNT - 1) {
         if
         :: (position[cursor] < oldest.floor || NO_G4_FLOOR) &&
            (!(oldest.layers & (1 << cursor)) || NO_G4_LISTED) ->
            stored_layers = stored_layers & ~(1 << cursor)
         :: else
         fi
       };
       skip
     }
  od
}

#define HAS_BULK_TAIL (has_owner && bulk_record.lsn > manifest.lsn)

init {
  run CollectLayers();
  do
  :: atomic { /* Claim or take over. */
       manifest_epoch < MAX_EPOCH;
       if
       :: HAS_BULK_TAIL -> CopySnapshot(manifest, bulk_record)
       :: else
       fi;
       SetSnapshot(bulk_record, 0, 0, 0);
       manifest_epoch++; has_owner = true;
       CopySnapshot(base[manifest_epoch], manifest);
       run WriteLayers(manifest_epoch);
       run CompactLayers(manifest_epoch)
     }
  :: d_step { /* durability */
       assert(IS_SUBSET(manifest.layers, stored_layers));
       assert(!HAS_BULK_TAIL || IS_SUBSET(bulk_record.layers, stored_layers))
     }
  od
}
