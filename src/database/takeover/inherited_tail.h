#pragma once

// An inherited tail holds the commits of earlier epochs that follow the manifest's snapshot (T5).
// Unlike a layer, it is written without reading any page. It has the name of a layer, so garbage
// collection treats it as an upload of its epoch that is still in progress (G4).

#include <vector>

#include "storage/manifest.h"

namespace wakedb {

// Stores the non-empty, consecutive `records` for the epoch that follows that of `manifest`.
Result<LayerId> UploadInheritedTail(ObjectStore& store, const Manifest& manifest,
                                    const std::vector<RecordRef>& records,
                                    const StoreContext& context);

// Returns the records of the inherited or inline tail of `manifest`, if it has one.
Result<std::vector<RecordRef>> ReadManifestTail(ObjectStore& store, const Manifest& manifest,
                                                const StoreContext& context);

}  // namespace wakedb
