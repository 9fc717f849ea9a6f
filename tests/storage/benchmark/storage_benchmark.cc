// Measures the storage engine on real threads, against a memory store with `standard` latencies.
// Usage: storage_benchmark DATABASE_FILE, where generate_orders.py wrote the file.

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <fstream>
#include <map>
#include <random>

#include "base/compression.h"
#include "runtime/real/real_runtime.h"
#include "storage/database_file.h"
#include "storage/page_delta.h"
#include "store/memory_store.h"
#include "store/scheduled_store.h"

namespace wakedb {
namespace {

constexpr size_t kWorkerCount = 8;

struct PageWrite {
  PageNumber page_number = 0;
  std::string image;
  // Empty for a new page.
  std::string previous_image;
};
using Transaction = std::vector<PageWrite>;

double MeasureSeconds(const std::function<void()>& function) {
  const TimePoint start_time = GetTime();
  function();
  return ToSeconds(GetTime() - start_time);
}

std::vector<Transaction> ReadWal(const std::string& path, const Snapshot& base) {
  const uint32_t page_size = base.GetPageSize();
  std::ifstream database(path);
  std::ifstream wal(path + "-wal");
  wal.seekg(32);
  std::map<PageNumber, std::string> images;
  std::vector<Transaction> transactions;
  Transaction writes;
  for (unsigned char header[24]; wal.read(reinterpret_cast<char*>(header), sizeof(header));) {
    PageWrite write{boost::endian::load_big_u32(header), std::string(page_size, '\0')};
    wal.read(write.image.data(), page_size);
    std::string& latest_image = images[write.page_number];
    if (latest_image.empty() && write.page_number <= base.GetCommit().page_count) {
      latest_image.resize(page_size);
      database.seekg(int64_t{write.page_number - 1} * page_size)
          .read(latest_image.data(), page_size);
    }
    write.previous_image = std::exchange(latest_image, write.image);
    writes.push_back(std::move(write));
    const bool is_commit_frame = boost::endian::load_big_u32(header + 4) != 0;
    if (is_commit_frame) transactions.push_back(std::exchange(writes, {}));
  }
  return transactions;
}

std::string EncodeXor(const Transaction& writes) {
  std::string bytes;
  for (const PageWrite& write : writes) {
    std::string image = write.image;
    std::ranges::transform(write.previous_image, write.image, image.begin(), std::bit_xor<char>());
    bytes += image;
  }
  return bytes;
}

template <PageEncoding kEncoding>
std::string EncodePayload(const Transaction& writes) {
  PageDeltaEncoder encoder(kEncoding);
  for (const PageWrite& write : writes) {
    encoder.AddPage(write.page_number, write.previous_image, write.image, 0);
  }
  return encoder.TakePayload();
}

void MeasureEncoding(std::string_view name, std::string (*encode)(const Transaction&),
                     const std::vector<Transaction>& transactions) {
  constexpr size_t kCommitsPerSegment = 100;
  const size_t count = transactions.size();
  std::vector<std::string> segments(count / kCommitsPerSegment + 1);
  const double encode_seconds = MeasureSeconds([&] {
    for (size_t i = 0; i < count; ++i) segments[i / kCommitsPerSegment] += encode(transactions[i]);
  });
  size_t encoded_bytes = 0;
  size_t compressed_bytes = 0;
  const double compress_seconds = MeasureSeconds([&] {
    for (const std::string& segment : segments) {
      encoded_bytes += segment.size();
      compressed_bytes += CompressBytes(segment).size();
    }
  });
  fmt::print("{} per commit: {} bytes in {:.1f} us, compressed to {} bytes in {:.1f} us\n", name,
             encoded_bytes / count, encode_seconds * 1e6 / count, compressed_bytes / count,
             compress_seconds * 1e6 / count);
}

class Benchmark {
 public:
  void MeasureAll(const std::string& path) {
    store_ = CreateScheduledStore(CreateMemoryStore("standard"));
    std::ifstream file(path);
    const ByteSource source = [&](std::span<char> buffer) -> Result<size_t> {
      return file.read(buffer.data(), buffer.size()).gcount();
    };
    MeasureTransfer("import", [&] {
      base_ = ImportDatabaseFile(*store_, GenerateUniqueId(), source, 64 * kGiB, {}).value();
    });
    PrintLayerSizes();
    MeasureTransfer("export", [&] {
      ExportDatabaseFile(*store_, base_, [](std::string_view) { return Status(); }).value();
    });

    const auto transactions = ReadWal(path, *OpenPageStore()->GetVisibleSnapshot());
    MeasureEncoding("images", EncodePayload<PageEncoding::kImage>, transactions);
    MeasureEncoding("XOR", EncodeXor, transactions);
    MeasureEncoding("XOR runs", EncodePayload<PageEncoding::kXor>, transactions);
    MeasureEncoding("dictionary", EncodePayload<PageEncoding::kDictionary>, transactions);
    MeasureCommits(transactions);
    MeasureWarmReads();
    MeasureScan("scan", {}, base_.commit.page_count);
    MeasureScan("scan without merging", {.merge_adjacent_blocks = false}, base_.commit.page_count);
    MeasureScan("scan without read-ahead", {.read_ahead = false},
                std::min(base_.commit.page_count, 1500U));
    MeasureBulkCommit(path);
  }

 private:
  std::shared_ptr<PageStore> OpenPageStore(const StorageOptions& options = {}) {
    return engines_.emplace_back(CreateStorageEngine(options))
        ->OpenPageStore(*store_, GenerateUniqueId(), base_);
  }

  void MeasureTransfer(std::string_view name, const std::function<void()>& transfer) {
    const double seconds = MeasureSeconds(transfer);
    fmt::print("{}: {:.0f} MB/s\n", name, base_.GetSizeBytes() / seconds / 1e6);
  }

  void PrintLayerSizes() const {
    uint64_t layer_bytes = 0;
    uint64_t index_bytes = 0;
    for (const LayerInfo& layer : base_.layers) {
      layer_bytes += layer.size_bytes;
      index_bytes += layer.index_size_bytes;
    }
    fmt::print("bytes: database {}, layers {}, indexes {}, snapshot in manifest {}\n",
               base_.GetSizeBytes(), layer_bytes, index_bytes, SerializeValue(base_).size());
  }

  void MeasureCommits(const std::vector<Transaction>& transactions) {
    const auto primary = OpenPageStore({.memory_cache_bytes = 4 * kGiB});
    const auto replica = OpenPageStore({.memory_cache_bytes = 4 * kGiB});
    const auto warm_pages = [&](size_t i) -> Status {
      for (const PageWrite& write : transactions[i]) {
        if (write.page_number > base_.commit.page_count) continue;
        RETURN_IF_ERROR(primary->GetVisibleSnapshot()->ReadPage(write.page_number, context_));
        RETURN_IF_ERROR(replica->GetVisibleSnapshot()->ReadPage(write.page_number, context_));
      }
      return {};
    };
    RunConcurrently(transactions.size(), 500, warm_pages).value();

    std::vector<RecordRef> records;
    const double primary_seconds = MeasureSeconds([&] {
      for (const Transaction& writes : transactions) {
        const auto write_set = primary->CreateWriteSet();
        for (const PageWrite& write : writes) {
          write_set->WritePage(write.page_number, write.image).value();
        }
        PageCommit commit = primary->EncodeCommit(*write_set, 1, context_).value();
        records.push_back(commit.record);
        primary->AppendCommit(std::move(commit)).value();
        primary->PublishCommits(records.back()->commit.lsn);
      }
    });
    const double replica_seconds = MeasureSeconds([&] {
      for (const RecordRef& record : records) {
        replica->AppendCommit({record}).value();
        replica->PublishCommits(record->commit.lsn);
      }
    });
    fmt::print("commit: primary {:.1f} us, replica {:.1f} us\n",
               primary_seconds * 1e6 / records.size(), replica_seconds * 1e6 / records.size());
    fmt::print("flush of a {}-byte tail: {:.2f} s\n", primary->GetTailBytes(),
               MeasureSeconds([&] { primary->UploadTail(1, context_).value(); }));
  }

  void MeasureWarmReads() {
    constexpr size_t kReadCount = 3'000'000;
    const PageNumber page_count = std::min(base_.commit.page_count, 20'000U);
    const SnapshotRef snapshot = OpenPageStore()->GetVisibleSnapshot();
    ScanPages(*snapshot, page_count);
    for (size_t worker_count = 1; worker_count <= kWorkerCount; worker_count *= 2) {
      Semaphore finished_workers(0);
      const auto read_random_pages = [&] {
        std::minstd_rand random(GenerateRandom());
        ReadContext context{kNoDeadline};
        for (size_t i = 0; i < kReadCount; ++i) {
          snapshot->ReadPage(1 + random() % page_count, context).value();
        }
        finished_workers.ReleasePermit();
      };
      const double seconds = MeasureSeconds([&] {
        for (size_t i = 0; i < worker_count; ++i) GetRuntime().SpawnFiber(i, read_random_pages);
        for (size_t i = 0; i < worker_count; ++i) finished_workers.AcquirePermit();
      });
      fmt::print("warm reads on {} cores: {:.1f} M/s\n", worker_count,
                 worker_count * kReadCount / seconds / 1e6);
    }
  }

  void ScanPages(const Snapshot& snapshot, PageNumber page_count) {
    for (PageNumber i = 1; i <= page_count; ++i) {
      context_.serial_miss_count = context_.round_count;
      snapshot.ReadPage(i, context_).value();
      if (i % 64 == 0) YieldFiber();  // As SQLite's progress handler does.
    }
  }

  void MeasureScan(std::string_view name, const StorageOptions& options, PageNumber page_count) {
    const SnapshotRef snapshot = OpenPageStore(options)->GetVisibleSnapshot();
    context_ = {kNoDeadline};
    const double seconds = MeasureSeconds([&] { ScanPages(*snapshot, page_count); });
    fmt::print("{}: {:.1f} MB/s, {} GETs for {} pages\n", name,
               page_count / seconds * base_.page_size / 1e6, context_.request_count, page_count);
  }

  void MeasureBulkCommit(const std::string& path) {
    const auto pages = OpenPageStore();
    const auto write_set = pages->CreateWriteSet();
    MeasureTransfer("spill", [&] {
      std::ifstream file(path);
      std::string image(base_.page_size, '\0');
      for (PageNumber i = 1; file.read(image.data(), image.size()); ++i) {
        write_set->WritePage(i, image).value();
      }
    });
    MeasureTransfer("bulk commit",
                    [&] { pages->UploadBulkCommit(*write_set, 1, context_).value(); });
  }

  std::shared_ptr<ObjectStore> store_;
  std::vector<std::unique_ptr<StorageEngine>> engines_;
  StoredSnapshot base_;
  ReadContext context_{kNoDeadline};
};

}  // namespace
}  // namespace wakedb

int main(int argc, char** argv) {
  if (argc != 2) {
    fmt::print(stderr, "usage: storage_benchmark DATABASE_FILE\n");
    return 2;
  }
  wakedb::Benchmark benchmark;
  wakedb::RunOnRealRuntime({.worker_count = wakedb::kWorkerCount},
                           [&] { benchmark.MeasureAll(argv[1]); });
}
