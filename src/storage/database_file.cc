#include "storage/database_file.h"

#include <boost/endian/conversion.hpp>

#include "storage/compaction_policy.h"
#include "storage/database_header.h"
#include "storage/free_space_map.h"
#include "storage/layer/layer_set.h"
#include "storage/layer/layer_writer.h"

namespace wakedb {
namespace {

constexpr Duration kPermitTimeout = 60s;
constexpr size_t kExportIndexCacheBytes = 8 * kMiB;
// The buffers of this many layers fit in the memory of one transfer permit.
constexpr size_t kVerifyConcurrency = 2;
constexpr std::string_view kPayloadFractions = "\x40\x20\x20";
// Nothing limits the number of transfers without a permit, so each reserves this many times its
// size.
constexpr size_t kSmallTransferCopyCount = 5;
constexpr size_t kExemptTransferBytes = 64 * kKiB;
constexpr uint64_t kMaxPageCount = 0xfffffffe;

struct FileHeader {
  uint32_t page_size = 0;
  // 0 in a legacy header, where the file size decides.
  PageNumber page_count = 0;
};

Result<FileHeader> ParseHeader(std::string_view bytes) {
  const auto make_error = [](std::string_view cause) {
    return MakeError(ErrorCode::kInvalidArgument, "the file is {}", cause);
  };
  if (bytes.empty()) return make_error("empty, not a SQLite database");
  if (!bytes.starts_with(kSqliteMagic)) {
    return make_error("not a SQLite database: it does not start with \"SQLite format 3\"");
  }
  if (bytes.size() < kDatabaseHeaderBytes) return make_error("truncated inside the SQLite header");

  const auto* data = reinterpret_cast<const unsigned char*>(bytes.data());
  const auto load_field = [&](size_t offset) { return boost::endian::load_big_u32(data + offset); };
  uint32_t page_size = boost::endian::load_big_u16(data + kPageSizeOffset);
  if (page_size == 1) page_size = 65536;
  if (!IsValidPageSize(page_size)) {
    return make_error(fmt::format("not a SQLite database: invalid page size {}", page_size));
  }
  if (const int version = std::max(data[kWriteVersionOffset], data[kReadVersionOffset]);
      version > kWalVersion) {
    return make_error(fmt::format("in unsupported SQLite file format version {}", version));
  }
  if (page_size - data[kReservedBytesOffset] < kMinUsablePageBytes ||
      !bytes.substr(kPayloadFractionsOffset).starts_with(kPayloadFractions)) {
    return make_error("not a SQLite database: invalid reserved bytes or payload fractions");
  }
  const bool has_page_count =
      load_field(kChangeCounterOffset) == load_field(kVersionValidForOffset);
  return FileHeader{page_size, has_page_count ? load_field(kPageCountOffset) : 0};
}

// Reads a database file as batches of pages.
class FileReader {
 public:
  FileReader(const ByteSource& source, uint64_t max_size_bytes)
      : source_(source), max_size_bytes_(max_size_bytes) {}

  // Call it once, first.
  Result<FileHeader> ReadHeader() {
    RETURN_IF_ERROR(FillBuffer(kDatabaseHeaderBytes));
    ASSIGN_OR_RETURN(header_, ParseHeader({buffer_.get(), buffered_bytes_}));
    max_size_bytes_ = std::min(max_size_bytes_, kMaxPageCount * header_.page_size);
    RETURN_IF_ERROR(ValidateSize(uint64_t{header_.page_count} * header_.page_size));
    buffer_[kWriteVersionOffset] = buffer_[kReadVersionOffset] = kRollbackJournalVersion;
    return header_;
  }

  // Returns no pages at the end of the file. The images are valid until the next call.
  Result<PageBatch> ReadBatch(uint32_t pages_per_range) {
    const uint32_t page_size = header_.page_size;
    size_t max_count = std::min<size_t>(kPageBatchBytes / page_size,
                                        pages_per_range - page_count_ % pages_per_range);
    if (header_.page_count != 0) {
      max_count = std::min<size_t>(max_count, header_.page_count - page_count_);
    }
    RETURN_IF_ERROR(FillBuffer(max_count * page_size));
    const size_t size = std::exchange(buffered_bytes_, 0);
    if (size % page_size != 0 || (header_.page_count != 0 && size < max_count * page_size)) {
      const uint64_t expected_count =
          std::max<uint64_t>(header_.page_count, total_bytes_ / page_size + 1);
      return MakeError(ErrorCode::kInvalidArgument,
                       "the file is truncated: it has {} bytes, expected {} pages of {} bytes",
                       total_bytes_, expected_count, page_size);
    }
    PageBatch batch;
    for (size_t offset = 0; offset < size; offset += page_size) {
      batch.page_numbers.push_back(++page_count_);
      batch.images.emplace_back(PageRef(), buffer_.get() + offset);
    }
    batch.is_last = page_count_ % pages_per_range == 0;
    return batch;
  }

  // Consumes preallocated space after the last page.
  Status DiscardRemainder() {
    for (; !is_at_end_; buffered_bytes_ = 0) RETURN_IF_ERROR(FillBuffer(kPageBatchBytes));
    return {};
  }

 private:
  Status ValidateSize(uint64_t size_bytes) const {
    if (size_bytes <= max_size_bytes_) return {};
    return MakeError(ErrorCode::kLimitExceeded,
                     "the file exceeds the database size limit of {} bytes", max_size_bytes_);
  }

  Status FillBuffer(size_t size) {
    while (buffered_bytes_ < size && !is_at_end_) {
      ASSIGN_OR_RETURN(const size_t count,
                       source_({buffer_.get() + buffered_bytes_, size - buffered_bytes_}));
      is_at_end_ = count == 0;
      buffered_bytes_ += count;
      total_bytes_ += count;
    }
    return ValidateSize(total_bytes_);
  }

  const ByteSource& source_;
  uint64_t max_size_bytes_;
  const std::unique_ptr<char[]> buffer_ = std::make_unique_for_overwrite<char[]>(kPageBatchBytes);
  size_t buffered_bytes_ = 0;
  uint64_t total_bytes_ = 0;
  bool is_at_end_ = false;
  FileHeader header_;
  PageNumber page_count_ = 0;
};

Result<TransferPermit> AdmitTransfer(MemoryPool& pool, uint64_t size_bytes,
                                     MemoryReservation& reservation) {
  ASSIGN_OR_RETURN(TransferPermit permit,
                   AcquireTransferPermit(pool, size_bytes, GetTime() + kPermitTimeout));
  if (!permit) RETURN_IF_ERROR(reservation.GrowTo(kSmallTransferCopyCount * size_bytes));
  return permit;
}

// Shares no cache with the node.
std::shared_ptr<FetchQueue> CreatePrivateQueue(ObjectStore& store, DatabaseId reader_id) {
  return std::make_shared<FetchQueue>(
      store, reader_id, std::make_shared<MemoryCache>(kExportIndexCacheBytes), StorageOptions());
}

// Returns an id of no database, for which CheckLayerIsCurrent() reports each missing layer as
// corruption: a fork or the history can need a layer that its writer's manifest no longer lists.
// The low half makes the writer of the newest layer the tenant of the requests.
DatabaseId MakeSnapshotReaderId(const StoredSnapshot& snapshot) {
  return {0, snapshot.layers.empty() ? 0 : snapshot.layers.back().id.database_id.low};
}

// A page's parent can be anywhere in the file, so the trees of an early layer may be known only at
// the end. The store holds such layers meanwhile, and their frames are copied without compression.
Status RewriteProvisionalLayers(ObjectStore& store, DatabaseId database_id,
                                LayerWriter& first_writer, LayerWriter& second_writer,
                                StoredSnapshot& snapshot) {
  const LayerSet layers(CreatePrivateQueue(store, database_id), snapshot);
  std::vector<PageSet> page_sets;
  for (const LayerInfo& layer : first_writer.GetProvisionalLayers()) {
    page_sets.push_back(MakePageRange(layer.first_page, layer.last_page));
    std::erase(snapshot.layers, layer);
  }
  ReadContext context{kNoDeadline, StorePriority::kBackground};
  RETURN_IF_ERROR(layers.StreamPages(page_sets, context, [&](PageBatch& batch) {
    for (size_t i = 0; i < batch.page_numbers.size(); ++i) {
      batch.tree_ids[i] = first_writer.GetLabeler().FindTree(batch.page_numbers[i]);
    }
    return second_writer.AppendBatch(batch);
  }));
  ASSIGN_OR_RETURN(const std::vector<LayerInfo> new_layers, second_writer.FinishLayers());
  std::ranges::copy(new_layers, std::back_inserter(snapshot.layers));
  std::ranges::sort(snapshot.layers, {}, &LayerInfo::first_page);
  first_writer.DeleteProvisionalLayers();
  return {};
}

Result<StoredSnapshot> ImportPages(FileReader& reader, LayerWriter& writer, uint32_t page_size,
                                   const StorageOptions& options, TransferLimits& limits,
                                   TransferPermit& permit) {
  StoredSnapshot snapshot{.page_size = page_size};
  while (true) {
    ASSIGN_OR_RETURN(const PageBatch batch, reader.ReadBatch(GetPagesPerRange(options, page_size)));
    if (batch.images.empty()) break;
    snapshot.commit.page_count = batch.page_numbers.back();
    snapshot.commit.database_checksum ^=
        CombinePageChecksums(batch.page_numbers, batch.images, page_size);
    if (!permit) {
      ASSIGN_OR_RETURN(permit, AcquireTransferPermit(limits.imports, snapshot.GetSizeBytes(),
                                                     GetTime() + kPermitTimeout));
    }
    RETURN_IF_ERROR(writer.AppendBatch(batch));
  }
  RETURN_IF_ERROR(reader.DiscardRemainder());
  ASSIGN_OR_RETURN(snapshot.layers, writer.FinishLayers());
  return snapshot;
}

Status VerifyLayer(ObjectStore& store, LayerInfo layer, uint32_t page_size) {
  layer.inline_index.clear();
  const StoredSnapshot snapshot{.page_size = page_size, .layers = {std::move(layer)}};
  const LayerSet layers(CreatePrivateQueue(store, MakeSnapshotReaderId(snapshot)), snapshot);
  ReadContext context{kNoDeadline, StorePriority::kBackground};
  ASSIGN_OR_RETURN(const std::vector<PageSet> page_sets, layers.ReadPageSets(context));
  return layers.StreamPages(page_sets, context, [](const PageBatch&) { return Status(); });
}

}  // namespace

Result<StoredSnapshot> ImportDatabaseFile(ObjectStore& store, DatabaseId database_id,
                                          const ByteSource& source, uint64_t max_size_bytes,
                                          const StorageOptions& options,
                                          TransferLimits* node_limits) {
  TransferLimits own_limits;
  TransferLimits& limits = node_limits ? *node_limits : own_limits;
  FileReader reader(source, max_size_bytes);
  ASSIGN_OR_RETURN(const FileHeader header, reader.ReadHeader());
  const LayerWriter::Parameters parameters{.database_id = GetInitialStorageId(database_id),
                                           .page_size = header.page_size,
                                           .database_page_count = header.page_count,
                                           .is_whole_database = true};
  // ImportPages() takes the permit if the header understates the size.
  const uint64_t size_bytes = uint64_t{header.page_count} * header.page_size;
  MemoryReservation reservation(kExemptTransferBytes);
  ASSIGN_OR_RETURN(TransferPermit permit, AdmitTransfer(limits.imports, size_bytes, reservation));
  LayerWriter first_writer(store, limits, options, parameters);
  LayerWriter::Parameters second_parameters = parameters;
  second_parameters.is_whole_database = false;
  LayerWriter second_writer(store, limits, options, second_parameters);
  const auto write_layers = [&]() -> Result<StoredSnapshot> {
    ASSIGN_OR_RETURN(StoredSnapshot snapshot,
                     ImportPages(reader, first_writer, header.page_size, options, limits, permit));
    RETURN_IF_ERROR(
        RewriteProvisionalLayers(store, database_id, first_writer, second_writer, snapshot));
    LimitInlineIndexes(snapshot.layers);
    snapshot.commit.commit_time = GetWallTime();
    return snapshot;
  };
  Result<StoredSnapshot> snapshot = write_layers();
  if (!snapshot) {
    first_writer.DeleteLayers();
    second_writer.DeleteLayers();
  }
  return snapshot;
}

Status ExportDatabaseFile(ObjectStore& store, const StoredSnapshot& snapshot, const ByteSink& sink,
                          TransferLimits* node_limits, bool erases_free_space) {
  TransferPermit permit;
  MemoryReservation reservation(kExemptTransferBytes);
  if (node_limits) {
    ASSIGN_OR_RETURN(permit,
                     AdmitTransfer(node_limits->exports, snapshot.GetSizeBytes(), reservation));
  }
  const LayerSet layers(CreatePrivateQueue(store, MakeSnapshotReaderId(snapshot)), snapshot);
  // Each request has its own timeout.
  ReadContext context{kNoDeadline, StorePriority::kBackground};
  FreeSpaceMap free_space;
  if (erases_free_space) RETURN_IF_ERROR(free_space.SurveyPages(layers, context));

  uint64_t checksum = 0;
  std::string bytes;
  const auto write_batch = [&](const PageBatch& batch) -> Status {
    RunCpuTask(batch.images.size() * snapshot.page_size, [&] {
      checksum ^= CombinePageChecksums(batch.page_numbers, batch.images, snapshot.page_size);
      bytes.clear();
      for (size_t i = 0; i < batch.images.size(); ++i) {
        bytes.append(batch.images[i].get(), snapshot.page_size);
        if (!erases_free_space) continue;
        free_space.EraseFreeSpace(batch.page_numbers[i], std::span(bytes).last(snapshot.page_size));
      }
    });
    if (batch.is_last && checksum != snapshot.commit.database_checksum) {
      return MakeError(ErrorCode::kCorrupt,
                       "the database checksum at LSN {} is {:016x}, expected {:016x}",
                       snapshot.commit.lsn, checksum, snapshot.commit.database_checksum);
    }
    return sink(bytes);
  };
  const PageSet pages = MakePageRange(1, snapshot.commit.page_count);
  return layers.StreamPages({&pages, 1}, context, write_batch);
}

Status VerifyLayers(ObjectStore& store, const StoredSnapshot& snapshot) {
  return RunConcurrently(snapshot.layers.size(), kVerifyConcurrency, [&](size_t index) {
    return VerifyLayer(store, snapshot.layers[index], snapshot.page_size);
  });
}

Status VerifyDatabaseFile(ObjectStore& store, const StoredSnapshot& snapshot,
                          TransferLimits& node_limits) {
  MemoryReservation reservation(kExemptTransferBytes);
  ASSIGN_OR_RETURN(const TransferPermit permit,
                   AdmitTransfer(node_limits.exports, snapshot.GetSizeBytes(), reservation));
  RETURN_IF_ERROR(VerifyLayers(store, snapshot));
  return ExportDatabaseFile(store, snapshot, [](std::string_view) { return Status(); });
}

std::string MakeEmptyDatabaseFile(uint32_t page_size) {
  constexpr uint8_t kTableLeafType = 0x0d;
  constexpr size_t kCellContentOffset = kDatabaseHeaderBytes + 5;
  std::string file(kSqliteMagic);
  file.resize(page_size);
  file.replace(kPayloadFractionsOffset, kPayloadFractions.size(), kPayloadFractions);
  auto* data = reinterpret_cast<unsigned char*>(file.data());
  boost::endian::store_big_u16(data + kPageSizeOffset, page_size == 65536 ? 1 : page_size);
  data[kWriteVersionOffset] = data[kReadVersionOffset] = kRollbackJournalVersion;
  boost::endian::store_big_u32(data + kPageCountOffset, 1);
  data[kDatabaseHeaderBytes] = kTableLeafType;
  boost::endian::store_big_u16(data + kCellContentOffset, page_size % 65536);
  return file;
}

}  // namespace wakedb
