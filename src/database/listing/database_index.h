#pragma once

// The index tells a listing which names it can skip, and in which region to read the others. It has
// no authority: the catalog has the names, and the manifests have the settings (I1 to I3).

#include "database/api/database_settings.h"
#include "database/common/node_context.h"

namespace wakedb {

inline constexpr std::string_view kIndexRoot = "index/";

// What a selector tests, besides the name.
struct IndexSummary {
  // Empty for a name without a database.
  std::string primary_region;
  // A hash of fixed length for each label.
  std::string label_hashes;

  bool operator==(const IndexSummary&) const = default;
};

IndexSummary MakeIndexSummary(const std::string& primary_region, const Labels& labels);

// Whether a database with `summary` may have the region, if any, and the labels of `required`.
bool MayMatch(const IndexSummary& summary, const IndexSummary& required);

// The values are in the paths.
enum class MarkerKind : char {
  // With one of these, the name's markers include the summary of its manifest.
  kBase = 'b',
  // A summary that the manifest is about to get.
  kChange = 'c',
};

// An empty object in the default bucket. Its path has all fields but the time, and is never reused.
struct IndexMarker {
  std::string path;
  std::string name;
  MarkerKind kind = MarkerKind::kChange;
  IndexSummary summary;
  StoreTimestamp write_time;
};

// The key of `object` is a path. Returns nothing if that is malformed.
std::optional<IndexMarker> ParseIndexMarker(const ObjectInfo& object);

// I1: call it before the manifest gets `summary`, with the deadline of that write.
Status WriteIndexMarker(const NodeContext& node, const std::string& name, MarkerKind kind,
                        const IndexSummary& summary, const StoreContext& context);

// I2 and I3: makes a base marker with `summary` the newest, and later removes the others.
// `markers` and `listing_time` must be from before the read of the manifest that has `summary`.
Status RepairIndexMarkers(const NodeContext& node, const std::string& name,
                          std::span<const IndexMarker> markers, WallTime listing_time,
                          const IndexSummary& summary, const StoreContext& context);

}  // namespace wakedb
