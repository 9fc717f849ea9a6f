#include "storage/layer_key.h"

#include <charconv>

#include "base/checksum.h"
#include "base/metrics.h"
#include "storage/cached_copy_scope.h"
#include "store/partitioned_keys.h"

namespace wakedb {

std::string MakeLayerPath(const LayerId& id) {
  return fmt::format("layers/{}/{}-{}-{:016x}", id.database_id.ToString(), id.epoch, id.lsn,
                     id.nonce);
}

std::string MakeLayerKey(const LayerId& id) { return MakePartitionedKey(MakeLayerPath(id)); }

std::optional<LayerId> ParseLayerPath(std::string_view path) {
  const auto storage_id = StorageId::ParseHex(path.substr(path.find('/') + 1, 32));
  if (!storage_id) return std::nullopt;
  uint64_t epoch = 0;
  uint64_t lsn = 0;
  uint64_t nonce = 0;
  // The comparison below detects every parse error.
  std::from_chars(path.begin() + (path.rfind('/') + 1), path.end(), epoch);
  std::from_chars(path.begin() + (path.find('-') + 1), path.end(), lsn);
  std::from_chars(path.begin() + (path.rfind('-') + 1), path.end(), nonce, 16);
  const LayerId id{*storage_id, epoch, nonce, lsn};
  if (MakeLayerPath(id) != path) return std::nullopt;
  return id;
}

uint64_t ComputeLayerFingerprint(const LayerId& id) {
  if (id.original_fingerprint != 0) return id.original_fingerprint;
  const uint64_t words[] = {id.database_id.high, id.database_id.low, id.epoch, id.nonce};
  return ComputeChecksum({reinterpret_cast<const char*>(words), sizeof(words)});
}

std::unexpected<Error> MakeLayerError(const LayerId& id, std::string_view cause) {
  static auto& error_count =
      RegisterCounter("wakedb_layer_errors_total", "Reads that found a layer damaged or missing.");
  if (!CachedCopyScope::IsActive()) error_count.Increment();
  return MakeError(ErrorCode::kCorrupt, "layer {}: {}", MakeLayerKey(id), cause);
}

}  // namespace wakedb
