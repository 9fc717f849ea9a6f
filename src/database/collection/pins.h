#pragma once

// A pin keeps the layers of one snapshot for one fork (G4). The creator stores the pin and then
// reads the source's manifest. The collector writes that manifest and then lists the pins. So at
// least one of them sees the other's write.

#include <set>

#include "storage/manifest.h"

namespace wakedb {

inline constexpr std::string_view kPinPrefix = "pins/";

// Returns "pins/<source id>/<version>/<fork id>".
std::string MakePinPath(StorageId source_id, uint64_t version, StorageId fork_id);
// Returns "pins/<source id>/<version>-copy/<fork id>". Every release reads that object as a pin, so
// the loss of either object releases no layer. A fork of release 0.2.0 has no copy until
// CheckRequiredPins() stores it.
std::string MakePinCopyPath(std::string path);
// Returns nothing if `path` is not a pin's.
std::optional<StorageId> ParsePinSourceId(std::string_view path);

// Stores the pin and its copy.
Status WritePin(ObjectStore& store, const std::string& path, const StoredSnapshot& snapshot,
                const StoreContext& context);

// Fails with kUnavailable if collection of that snapshot version may have begun. `source` is the
// manifest or deleted manifest that retained it.
Status CheckVersionIsRetained(ObjectStore& store, const std::string& name, const Manifest& source,
                              uint64_t version, const StoreContext& context);

// Fails with kCorrupt if a pin that the snapshot of the live `manifest` needs is damaged or
// missing, also one of an ancestor. It replaces a missing pin with a placeholder, which counts as
// damaged. A damaged copy fails the call too.
Status CheckRequiredPins(ObjectStore& store, const std::string& name, const Manifest& manifest,
                         const StoreContext& context);

using PinVisitor = std::function<Status(const std::string& pin_path, StorageId fork_id)>;

// Calls `visit_pin` concurrently with the path and the fork id of each pin on `source_id`, also if
// only its copy is stored.
Status VisitPins(ObjectStore& store, StorageId source_id, const StoreContext& context,
                 const PinVisitor& visit_pin);

// Returns the path of the pin of `fork_id`, or an empty string. It lists every pin in `store`.
Result<std::string> FindPinPath(ObjectStore& store, StorageId fork_id, const StoreContext& context);

// Returns the layers of the pin or else of its copy, or none if neither is stored.
Result<std::vector<LayerId>> ReadPinnedLayers(ObjectStore& store, const std::string& pin_path,
                                              const StoreContext& context);

// Includes the layers that the source inherited. Reads one pin per pinned snapshot, whatever the
// number of forks. It ignores the pins of retired forks. Any other damaged pin fails the call.
Result<std::set<LayerId>> ListPinnedLayers(ObjectStore& store, StorageId source_id,
                                           const StoreContext& context);

}  // namespace wakedb
