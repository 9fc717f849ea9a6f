#include "database/replication/update_encoder.h"

#include "base/bytes.h"
#include "base/compression.h"

namespace wakedb {
namespace {

constexpr size_t kMaxFrameCount = 8;
constexpr size_t kMaxFrameBytes = 128 * kKiB;

}  // namespace

std::string EncodeBase(const StoredSnapshot& base) {
  const bool has_base = true;
  std::string bytes;
  WriteFinalFields(bytes, has_base, base);
  return CompressBytes(bytes);
}

std::string UpdateEncoder::EncodeRecords(const std::vector<RecordRef>& records) {
  const std::pair range(records.front()->commit.lsn, records.back()->commit.lsn);
  // Another worker that needs the same frame waits no longer than compressing it would take.
  const std::lock_guard lock(mutex_);
  if (const auto entry = frames_.find(range); entry != frames_.end()) return entry->second;
  std::string changes = SerializeValue(std::optional<StoredSnapshot>());
  for (const RecordRef& record : records) WriteFields(changes, *record);
  std::string frame = CompressBytes(changes);
  if (frame.size() <= kMaxFrameBytes) frames_.emplace(range, frame);
  if (frames_.size() > kMaxFrameCount) frames_.erase(frames_.begin());
  return frame;
}

}  // namespace wakedb
