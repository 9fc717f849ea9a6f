#include "database/replication/record_fragments.h"

#include "base/compression.h"
#include "log/segment.h"

namespace wakedb {

FragmentMessage EncodeFragment(SubscriptionId id, const LogRecord& record, size_t offset) {
  const LogRecord part{record.database_id, record.epoch, record.commit, record.kind,
                       record.payload.substr(offset, kFragmentBytes)};
  return {id, offset, record.payload.size(), CompressBytes(SerializeValue(part))};
}

Result<RecordRef> RecordAssembler::AddFragment(const FragmentMessage& fragment) {
  ASSIGN_OR_RETURN(const std::string bytes, DecompressBytes(fragment.part, 2 * kFragmentBytes));
  ASSIGN_OR_RETURN(const auto part, DeserializeValue<LogRecord>(bytes, "record fragment"));
  if (fragment.offset == 0 && fragment.payload_bytes <= kMaxRecordPayloadBytes) {
    record_ = std::make_shared<LogRecord>(part.database_id, part.epoch, part.commit, part.kind);
    payload_bytes_ = fragment.payload_bytes;
    record_->payload.reserve(payload_bytes_);
  }
  if (!record_ || part.commit != record_->commit || fragment.payload_bytes != payload_bytes_ ||
      fragment.offset != record_->payload.size() ||
      part.payload.size() > payload_bytes_ - fragment.offset) {
    return MakeError(ErrorCode::kCorrupt,
                     "unexpected fragment at offset {} of the {} bytes of the record at LSN {}",
                     fragment.offset, fragment.payload_bytes, part.commit.lsn);
  }
  record_->payload += part.payload;
  return record_->payload.size() == payload_bytes_ ? std::move(record_) : nullptr;
}

bool RecordAssembler::DropRecordUpTo(Lsn lsn) {
  if (!record_ || record_->commit.lsn > lsn) return false;
  record_.reset();
  return true;
}

}  // namespace wakedb
