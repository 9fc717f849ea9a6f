#include "localstore/index_log.h"

#include <fcntl.h>

#include <algorithm>

#include "base/envelope.h"

namespace wakedb {
namespace {

constexpr size_t kRewriteBatchSize = 4096;

struct IndexBatch {
  static constexpr ObjectFormat kFormat = {"WKLS", 1};

  std::vector<IndexRecord> records;

  WAKEDB_FIELDS(records)
};

void AppendBatch(std::string& output, std::span<const IndexRecord> records) {
  const std::string envelope = EncodeObject(IndexBatch{{records.begin(), records.end()}});
  AppendFixed<uint32_t>(output, envelope.size());
  output += envelope;
}

Result<IndexBatch> ReadBatch(ByteReader& reader, std::string_view path) {
  return DecodeObject<IndexBatch>(reader.ReadBytes(reader.ReadFixed<uint32_t>()), path);
}

bool ContainsValidBatch(std::string_view bytes) {
  for (size_t offset = sizeof(uint32_t);
       (offset = bytes.find(IndexBatch::kFormat.magic, offset)) != bytes.npos; ++offset) {
    ByteReader reader(bytes.substr(offset - sizeof(uint32_t)));
    if (ReadBatch(reader, "")) return true;
  }
  return false;
}

}  // namespace

Result<std::vector<IndexRecord>> IndexLog::ReadRecords() const {
  ASSIGN_OR_RETURN(const File file, File::Open(path_, O_RDONLY | O_CREAT));
  ASSIGN_OR_RETURN(const std::string content, file.ReadAll());
  std::vector<IndexRecord> records;
  for (ByteReader reader(content); !reader.IsAtEnd();) {
    const std::string_view remaining = reader.GetRemaining();
    Result<IndexBatch> batch = ReadBatch(reader, path_.native());
    if (!batch) {
      // RewriteRecords() writes the first batch atomically, so that one cannot be torn.
      if (remaining.size() < content.size() && !ContainsValidBatch(remaining)) break;
      return std::unexpected(batch.error());
    }
    std::ranges::move(batch->records, std::back_inserter(records));
  }
  return records;
}

Status IndexLog::RewriteRecords(std::span<const IndexRecord> records) {
  std::string content;
  for (size_t index = 0; index < records.size(); index += kRewriteBatchSize) {
    AppendBatch(content,
                records.subspan(index, std::min(kRewriteBatchSize, records.size() - index)));
  }
  AppendBatch(content, {});  // Distinguishes damage to the batches above from a torn append.
  size_ = content.size();
  return ReplaceFile(path_, content);
}

Status IndexLog::AppendRecords(std::span<const IndexRecord> records) {
  std::string batch;
  AppendBatch(batch, records);
  ASSIGN_OR_RETURN(const File file, File::Open(path_, O_WRONLY));
  // After a partial write, the next batch overwrites the fragment.
  RETURN_IF_ERROR(file.WriteAt(size_, batch));
  file.SyncData();
  size_ += batch.size();
  return {};
}

}  // namespace wakedb
