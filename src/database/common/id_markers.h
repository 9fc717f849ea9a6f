#pragma once

#include "base/identifiers.h"
#include "storage/database_record.h"
#include "store/partitioned_keys.h"

namespace wakedb {

// A set of ids that only grows. Each is an empty object named `prefix` and the id.
struct IdMarkers {
  ObjectFormat format;
  std::string_view prefix;

  Status WriteMarker(ObjectStore& store, UniqueId id, const StoreContext& context) const {
    return PutImmutableObject(store, std::string(prefix) + id.ToString(),
                              EncodeEnvelope(format, ""), context);
  }

  Status VisitIds(ObjectStore& store, const std::function<void(UniqueId)>& visit_id,
                  const StoreContext& context) const {
    const auto visit_marker = [&](const ObjectInfo& object) {
      if (const auto id = UniqueId::ParseHex(object.key.substr(prefix.size()))) visit_id(*id);
      return Status();
    };
    return VisitPartitionedPaths(store, std::string(prefix), kPartitionCount, context,
                                 visit_marker);
  }
};

}  // namespace wakedb
