#include "database/takeover/inherited_tail.h"

#include "base/compression.h"
#include "runtime/runtime.h"
#include "storage/compressed_section.h"
#include "storage/layer_key.h"
#include "storage/page.h"

namespace wakedb {
namespace {

constexpr ObjectFormat kTailFormat = {"WKIT", 1};

std::vector<RecordRef> ShareRecords(std::vector<LogRecord> records) {
  std::vector<RecordRef> shared_records;
  shared_records.reserve(records.size());
  for (LogRecord& record : records)
    shared_records.push_back(std::make_shared<const LogRecord>(std::move(record)));
  return shared_records;
}

}  // namespace

Result<LayerId> UploadInheritedTail(ObjectStore& store, const Manifest& manifest,
                                    const std::vector<RecordRef>& records,
                                    const StoreContext& context) {
  const LayerId id{manifest.GetStorageId(), manifest.epoch + 1, GenerateRandom(),
                   records.back()->commit.lsn};
  std::string bytes = SerializeRecords(records);
  RunCpuTask(bytes.size(), [&] { bytes = EncodeEnvelope(kTailFormat, CompressBytes(bytes)); });
  // Only a conditional PUT is hedged.
  RETURN_IF_ERROR(store.PutObject(MakeLayerKey(id), ShareBytes(std::move(bytes)),
                                  PutCondition::RequireAbsent(), context));
  return id;
}

Result<std::vector<RecordRef>> ReadManifestTail(ObjectStore& store, const Manifest& manifest,
                                                const StoreContext& context) {
  if (!manifest.inherited_tail) return ShareRecords(manifest.inline_tail);
  const std::string key = MakeLayerKey(*manifest.inherited_tail);
  const Result<StoredObject> object = store.GetObject(key, std::nullopt, context);
  if (object.HasError(ErrorCode::kNotFound))
    return MakeError(ErrorCode::kCorrupt, "inherited tail {} is missing", key);
  RETURN_IF_ERROR(object);
  ASSIGN_OR_RETURN(auto records, DecodeCompressedSection<std::vector<LogRecord>>(
                                     kTailFormat, object->bytes, key));
  const Lsn first_lsn = manifest.snapshot.commit.lsn + 1;
  const Lsn last_lsn = manifest.inherited_tail->lsn;
  if (records.empty() || records.front().database_id != manifest.database_id ||
      records.front().commit.lsn != first_lsn || records.back().commit.lsn != last_lsn) {
    return MakeError(ErrorCode::kCorrupt,
                     "inherited tail {} does not hold LSNs {} to {} of database {}", key, first_lsn,
                     last_lsn, manifest.database_id.ToString());
  }
  return ShareRecords(std::move(records));
}

}  // namespace wakedb
