#include "runtime/real/real_cache_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "runtime/real/descriptor_limits.h"
#include "runtime/real/read_ring.h"
#include "runtime/real/real_disk.h"
#include "runtime/recent_files.h"
#include "runtime/sync.h"

namespace wakedb {
namespace {

// The pools are not those of RunBlocking(), which a stalled disk would exhaust.
constexpr size_t kReadThreadCount = 16;
constexpr size_t kWriteThreadCount = 4;
// Bounds the search at a removal.
constexpr size_t kMaxRecentFileCount = 4096;

// `result` is a negative error number.
std::unexpected<Error> MakeFileError(std::string_view operation, int64_t result) {
  return MakeError(result == -ENOENT ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
                   "{} in cache_dir failed: {}", operation,
                   std::generic_category().message(-result));
}

int64_t ToResult(int64_t return_value) { return return_value < 0 ? -errno : return_value; }

// Uninitialized memory that O_DIRECT accepts.
class SectorBuffer {
 public:
  explicit SectorBuffer(size_t size_bytes)
      : memory_(std::make_unique_for_overwrite<char[]>(size_bytes + kSectorBytes)) {
    const auto address = reinterpret_cast<uintptr_t>(memory_.get());
    bytes_ = {memory_.get() + (RoundUpToSector(address) - address), size_bytes};
  }

  std::span<char> GetBytes() const { return bytes_; }

 private:
  std::unique_ptr<char[]> memory_;
  std::span<char> bytes_;
};

class RealCacheDirectory final : public CacheDirectory {
 public:
  RealCacheDirectory(std::filesystem::path path, int descriptor, CacheReadMethod read_method)
      : path_(std::move(path)), descriptor_(descriptor) {
    for (size_t index = 0; index < GetRuntime().GetWorkerCount(); ++index) {
      rings_.push_back(read_method == CacheReadMethod::kIoUring
                           ? RunOnWorker(index, {}, ReadRing::CreateRing)
                           : nullptr);
    }
  }

  // Their tasks use the stacks of fibers, so this must precede the end of the runtime.
  void ReleaseDirectory() {
    recent_files_.ReleaseAllFiles();
    read_pool_.join();
    write_pool_.join();
    close(descriptor_);
  }

  Result<std::vector<FileInfo>> ListFiles() override {
    std::vector<FileInfo> files;
    RETURN_IF_ERROR(RunWrite("listing the files", [&]() -> int64_t {
      std::error_code error;
      for (std::filesystem::directory_iterator entry(path_, error); entry != end(entry);
           entry.increment(error)) {
        struct stat status{};
        if (lstat(entry->path().c_str(), &status) != 0 || !S_ISREG(status.st_mode)) continue;
        files.emplace_back(entry->path().filename(), status.st_size, status.st_blocks * S_BLKSIZE);
      }
      return -error.value();
    }));
    return files;
  }

  Result<std::shared_ptr<CacheFile>> OpenFile(const std::string& name, OpenMode mode,
                                              TimePoint deadline) override {
    if (open_count_ >= max_open_count_)
      return MakeError(ErrorCode::kOverloaded, "{} files of cache_dir are open", max_open_count_);
    auto file = std::make_shared<File>(*this);
    const auto completion = std::make_shared<Completion>();
    const bool exists = mode == OpenMode::kExisting;
    boost::asio::post(exists ? read_pool_ : write_pool_, [=, this] {
      FinishOperation(*completion, file->OpenDescriptor(name, exists ? 0 : O_CREAT | O_TRUNC));
    });
    RETURN_IF_ERROR(WaitForOperation(*completion, "opening a file", deadline));
    recent_files_.AddFile(name, file);
    return file;
  }

  Status RemoveFile(const std::string& name) override {
    const Status removed = RunWrite(
        "removing a file", [&] { return ToResult(unlinkat(descriptor_, name.c_str(), 0)); });
    recent_files_.ReleaseFile(name);
    return removed.HasError(ErrorCode::kNotFound) ? Status() : removed;
  }

  Result<uint64_t> ReadFreeBytes() override {
    struct statvfs statistics{};
    RETURN_IF_ERROR(RunWrite("reading the free space",
                             [&] { return ToResult(fstatvfs(descriptor_, &statistics)); }));
    return statistics.f_bavail * statistics.f_frsize;
  }

  bool IsStalled() override { return overdue_count_ > 0; }

 private:
  // The result of a system call, or nothing if its caller has timed out first.
  using Completion = Future<std::optional<int64_t>>;

  class File final : public CacheFile, public std::enable_shared_from_this<File> {
   public:
    explicit File(RealCacheDirectory& directory) : directory_(directory) {
      ++directory_.open_count_;
    }

    // Closing a removed file frees its blocks, which would stall a worker.
    ~File() override {
      boost::asio::post(directory_.read_pool_, [&directory = directory_, descriptor = descriptor_] {
        if (descriptor >= 0) close(descriptor);
        --directory.open_count_;
      });
    }

    int64_t OpenDescriptor(const std::string& name, int flags) {
      descriptor_ = openat(directory_.descriptor_, name.c_str(),
                           flags | O_RDWR | O_CLOEXEC | O_NOFOLLOW, 0600);
      if (descriptor_ < 0) return -errno;
      // A memory file system has no direct I/O, and needs none.
      fcntl(descriptor_, F_SETFL, O_DIRECT | O_NOATIME);
      return 0;
    }

    Result<std::string> ReadRange(FileRange range, TimePoint deadline) override {
      struct Read {
        std::shared_ptr<File> file;
        SectorBuffer buffer;
        Completion completion;
      };
      const uint64_t skipped_bytes = range.offset % kSectorBytes;
      const uint64_t offset = range.offset - skipped_bytes;
      const auto read = std::make_shared<Read>(
          shared_from_this(), SectorBuffer(RoundUpToSector(skipped_bytes + range.size)));
      const std::span<char> buffer = read->buffer.GetBytes();
      const auto finish_read = [this, read](int64_t result) {
        directory_.FinishOperation(read->completion, result);
      };
      if (ReadRing* const ring = directory_.GetRing()) {
        ring->StartRead(descriptor_, offset, buffer, finish_read);
      } else {
        boost::asio::post(directory_.read_pool_, [=, this] {
          finish_read(ToResult(pread(descriptor_, buffer.data(), buffer.size(), offset)));
        });
      }
      ASSIGN_OR_RETURN(const size_t size,
                       directory_.WaitForOperation(read->completion, "reading a file", deadline));
      std::ranges::fill(buffer.subspan(size), 0);
      return std::string(buffer.data() + skipped_bytes, range.size);
    }

    Status WriteParts(uint64_t offset, std::span<const std::string_view> parts) override {
      return directory_.RunWrite("writing a file", [&]() -> int64_t {
        size_t size_bytes = 0;
        for (const std::string_view part : parts) size_bytes += RoundUpToSector(part.size());
        const SectorBuffer buffer(size_bytes);
        char* position = buffer.GetBytes().data();
        for (const std::string_view part : parts) {
          // g++ 12 compiles std::ranges::copy() from a constant range to a loop over its bytes.
          position += part.copy(position, part.size());
          position = std::fill_n(position, RoundUpToSector(part.size()) - part.size(), 0);
        }
        const int64_t result =
            ToResult(pwrite(descriptor_, buffer.GetBytes().data(), size_bytes, offset));
        return result >= 0 && std::cmp_less(result, size_bytes) ? -ENOSPC : result;
      });
    }

    Status DiscardRanges(std::span<const FileRange> ranges) override {
      return directory_.RunWrite("discarding a range", [&]() -> int64_t {
        for (const auto [offset, size] : ranges) {
          if (fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size) != 0)
            return -errno;
        }
        return 0;
      });
    }

   private:
    RealCacheDirectory& directory_;
    int descriptor_ = -1;
  };

  ReadRing* GetRing() const { return rings_[GetRuntime().GetWorkerIndex()].get(); }

  void FinishOperation(Completion& completion, int64_t result) {
    if (!completion.SetValue(result)) --overdue_count_;
  }

  Result<size_t> WaitForOperation(Completion& completion, std::string_view operation,
                                  TimePoint deadline) {
    if (completion.WaitForValue(deadline) == nullptr) {
      // A busy worker can reach the deadline before it polls.
      if (ReadRing* const ring = GetRing()) ring->HandleCompletions();
      if (completion.SetValue(std::nullopt)) ++overdue_count_;
    }
    const std::optional<int64_t> result = *completion.WaitForValue();
    if (!result) return MakeError(ErrorCode::kTimeout, "{} in cache_dir timed out", operation);
    if (*result < 0) return MakeFileError(operation, *result);
    return *result;
  }

  Status RunWrite(std::string_view operation, absl::FunctionRef<int64_t()> function) {
    Completion completion;
    boost::asio::post(write_pool_, [&] { completion.SetValue(function()); });
    RETURN_IF_ERROR(WaitForOperation(completion, operation, kNoDeadline));
    return {};
  }

  const std::filesystem::path path_;
  const int descriptor_;
  const size_t max_open_count_ = ReadDescriptorLimits().cache_file_count;
  // One for each worker. Null selects `read_pool_`.
  std::vector<std::shared_ptr<ReadRing>> rings_;
  std::atomic<size_t> open_count_ = 0;
  std::atomic<int> overdue_count_ = 0;
  boost::asio::thread_pool read_pool_{kReadThreadCount};
  boost::asio::thread_pool write_pool_{kWriteThreadCount};
  RecentFiles recent_files_{std::min(max_open_count_ / 2, kMaxRecentFileCount)};
};

}  // namespace

Result<std::shared_ptr<CacheDirectory>> OpenRealCacheDirectory(const std::filesystem::path& path,
                                                               CacheReadMethod read_method) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  const int descriptor = error ? -1 : open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0 || access(path.c_str(), W_OK) != 0) {
    const std::string cause = error ? error.message() : std::generic_category().message(errno);
    if (descriptor >= 0) close(descriptor);
    return MakeError(ErrorCode::kInvalidArgument, "cannot use cache_dir {}: {}", path.string(),
                     cause);
  }
  if (flock(descriptor, LOCK_EX | LOCK_NB) != 0) {
    close(descriptor);
    return MakeError(ErrorCode::kInvalidArgument, "another process uses cache_dir {}",
                     path.string());
  }
  auto directory = std::make_shared<RealCacheDirectory>(path, descriptor, read_method);
  static_cast<RealDisk&>(GetRuntime().GetDisk()).AddShutdownTask([directory] {
    directory->ReleaseDirectory();
  });
  return directory;
}

}  // namespace wakedb
