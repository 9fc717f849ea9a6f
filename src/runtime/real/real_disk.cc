#include "runtime/real/real_disk.h"

#include <absl/base/thread_annotations.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <mutex>

#include "base/bytes.h"
#include "runtime/runtime.h"

namespace wakedb {
namespace {

// Copying this much on the worker costs about as much as a switch to the blocking pool and back.
constexpr size_t kMaxInlineReadBytes = 128 * kKiB;

// Runs `system_call`, which returns -1 and sets errno on failure, on the blocking pool.
template <typename Function>
Result<size_t> RunSystemCall(std::string_view operation, Function system_call) {
  ssize_t result = 0;
  int error_number = 0;
  RunBlocking([&] {
    result = TEMP_FAILURE_RETRY(system_call());
    error_number = errno;
  });
  if (result >= 0) return result;
  return MakeError(ErrorCode::kUnavailable, "{} failed: {}", operation,
                   std::generic_category().message(error_number));
}

// Tells which parts of a file are in the kernel's page cache, through a mapping that is never
// accessed. Unlike RWF_NOWAIT, mincore() also works on tmpfs (journal/warm-sql.md). Thread-safe.
class PageCacheProbe {
 public:
  explicit PageCacheProbe(int descriptor) : descriptor_(descriptor) {}
  ~PageCacheProbe() { UnmapFile(); }

  // `size_bytes` is at most kMaxInlineReadBytes.
  bool IsRangeCached(uint64_t offset, size_t size_bytes) {
    static const size_t page_size = getpagesize();
    const uint64_t begin = offset - offset % page_size;
    const uint64_t end = offset + size_bytes;
    std::array<unsigned char, kMaxInlineReadBytes / (4 * kKiB) + 1> flags{};
    const std::lock_guard lock(mutex_);
    if (end > mapping_.size() && !MapFile(std::bit_ceil(end))) return false;
    return mincore(mapping_.data() + begin, end - begin, flags.data()) == 0 &&
           std::ranges::all_of(std::span(flags).first((end - begin + page_size - 1) / page_size),
                               [](unsigned char flag) { return (flag & 1) != 0; });
  }

 private:
  bool MapFile(size_t size_bytes) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    void* const address = mmap(nullptr, size_bytes, PROT_NONE, MAP_SHARED, descriptor_, 0);
    if (address == MAP_FAILED) return false;
    UnmapFile();
    mapping_ = {static_cast<char*>(address), size_bytes};
    return true;
  }

  void UnmapFile() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (!mapping_.empty()) munmap(mapping_.data(), mapping_.size());
  }

  const int descriptor_;
  std::mutex mutex_;
  std::span<char> mapping_ ABSL_GUARDED_BY(mutex_);
};

class RealFile final : public TemporaryFile {
 public:
  explicit RealFile(int descriptor)
      : descriptor_(descriptor), cache_probe_(std::make_unique<PageCacheProbe>(descriptor)) {}

  // Closing frees the file's blocks and cached pages, which would stall a worker for a large file.
  ~RealFile() override {
    // The mapping must not hold the last reference to the file.
    cache_probe_.reset();
    const auto close_file = [descriptor = descriptor_] { close(descriptor); };
    if (current_runtime == nullptr) {
      close_file();
    } else {
      SpawnFiber([close_file] { RunBlocking(close_file); });
    }
  }

  Status ReadAt(uint64_t offset, std::span<char> buffer) override {
    const auto read_some = [&] { return pread(descriptor_, buffer.data(), buffer.size(), offset); };
    // The loop below repeats a read that is short or fails.
    if (buffer.size() <= kMaxInlineReadBytes &&
        cache_probe_->IsRangeCached(offset, buffer.size()) && read_some() == std::ssize(buffer)) {
      return {};
    }
    while (!buffer.empty()) {
      ASSIGN_OR_RETURN(const size_t size, RunSystemCall("reading a temporary file", read_some));
      if (size == 0) break;
      buffer = buffer.subspan(size);
      offset += size;
    }
    std::ranges::fill(buffer, 0);
    return {};
  }

  Status WriteBatch(std::span<const FileWrite> writes) override {
    // A buffered write can block on writeback, and ext4 does not support RWF_NOWAIT for it.
    const auto write_all = [&]() -> ssize_t {
      for (auto [offset, bytes] : writes) {
        while (!bytes.empty()) {
          const ssize_t size = pwrite(descriptor_, bytes.data(), bytes.size(), offset);
          if (size < 0) return size;
          bytes.remove_prefix(size);
          offset += size;
        }
      }
      return 0;
    };
    RETURN_IF_ERROR(RunSystemCall("writing a temporary file", write_all));
    return {};
  }

 private:
  const int descriptor_;
  std::unique_ptr<PageCacheProbe> cache_probe_;
};

}  // namespace

Result<std::unique_ptr<TemporaryFile>> RealDisk::CreateTemporaryFile() {
  ASSIGN_OR_RETURN(const size_t descriptor,
                   RunSystemCall("creating a temporary file in " + directory_.string(), [&] {
                     return open(directory_.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600);
                   }));
  return std::make_unique<RealFile>(descriptor);
}

Result<uint64_t> RealDisk::ReadFreeBytes() {
  struct statvfs statistics{};
  RETURN_IF_ERROR(RunSystemCall("reading the free space of " + directory_.string(),
                                [&] { return statvfs(directory_.c_str(), &statistics); }));
  return statistics.f_bavail * statistics.f_frsize;
}

}  // namespace wakedb
