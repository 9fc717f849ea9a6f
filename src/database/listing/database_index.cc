#include "database/listing/database_index.h"

#include <absl/strings/str_split.h>

#include "base/checksum.h"
#include "database/common/name_paths.h"
#include "storage/database_record.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr ObjectFormat kMarkerFormat = {"WKIX", 1};
// In hexadecimal digits. Some stores limit each component of a path to 255 bytes.
constexpr size_t kLabelHashSize = 6;
// Far above the deadlines of a scan, and of the write that follows a marker.
constexpr WallTime::duration kMinMarkerLifetime = 1h;

bool IsOlder(const IndexMarker& first, const IndexMarker& second) {
  return first.write_time.GetLatestTime() < second.write_time.GetEarliestTime();
}

bool ContainsHash(std::string_view hashes, std::string_view hash) {
  for (size_t offset = 0; offset < hashes.size(); offset += kLabelHashSize) {
    if (hashes.substr(offset, kLabelHashSize) == hash) return true;
  }
  return false;
}

}  // namespace

IndexSummary MakeIndexSummary(const std::string& primary_region, const Labels& labels) {
  IndexSummary summary{primary_region};
  for (const auto& [key, value] : labels) {
    summary.label_hashes += fmt::format("{:016x}", ComputeChecksum(value, ComputeChecksum(key)))
                                .substr(0, kLabelHashSize);
  }
  return summary;
}

bool MayMatch(const IndexSummary& summary, const IndexSummary& required) {
  if (summary.primary_region.empty()) return false;
  const std::string_view hashes = required.label_hashes;
  for (size_t offset = 0; offset < hashes.size(); offset += kLabelHashSize) {
    if (!ContainsHash(summary.label_hashes, hashes.substr(offset, kLabelHashSize))) return false;
  }
  return required.primary_region.empty() || required.primary_region == summary.primary_region;
}

std::optional<IndexMarker> ParseIndexMarker(const ObjectInfo& object) {
  const auto [name, suffix] = SplitNamePath(kIndexRoot, object.key);
  std::vector<std::string> fields = absl::StrSplit(std::string(suffix), '.');
  if (fields.size() != 4 || fields[0].size() != 1) return std::nullopt;
  const MarkerKind kind{fields[0].front()};
  if (kind != MarkerKind::kBase && kind != MarkerKind::kChange) return std::nullopt;
  return IndexMarker{object.key,
                     std::string(name),
                     kind,
                     {std::move(fields[1]), std::move(fields[2])},
                     object.modified_time};
}

Status WriteIndexMarker(const NodeContext& node, const std::string& name, MarkerKind kind,
                        const IndexSummary& summary, const StoreContext& context) {
  // While this node runs, no name gets a base marker.
  if (node.GetLocalNode().GetFormatLevel() < FormatLevel::kV4) return {};
  const std::string suffix =
      fmt::format("{}.{}.{}.{:016x}", std::to_underlying(kind), summary.primary_region,
                  summary.label_hashes, GenerateRandom());
  return PutImmutableObject(*node.stores.default_store, MakeNamePath(kIndexRoot, name, suffix),
                            EncodeEnvelope(kMarkerFormat, ""), context);
}

Status RepairIndexMarkers(const NodeContext& node, const std::string& name,
                          std::span<const IndexMarker> markers, WallTime listing_time,
                          const IndexSummary& summary, const StoreContext& context) {
  const IndexMarker* kept = nullptr;
  for (const IndexMarker& marker : markers) {
    if (marker.kind == MarkerKind::kBase && marker.summary == summary &&
        (kept == nullptr || IsOlder(*kept, marker))) {
      kept = &marker;
    }
  }
  const auto is_replaced = [&](const IndexMarker& marker) {
    return &marker == kept || IsOlder(marker, *kept);
  };
  if (kept == nullptr || !std::ranges::all_of(markers, is_replaced))
    return WriteIndexMarker(node, name, MarkerKind::kBase, summary, context);
  if (kept->write_time.GetLatestTime() >= listing_time - kMinMarkerLifetime) return {};
  for (const IndexMarker& marker : markers) {
    if (&marker == kept) continue;
    RETURN_IF_ERROR(
        node.stores.default_store->DeleteObject(MakePartitionedKey(marker.path), context));
  }
  return {};
}

}  // namespace wakedb
