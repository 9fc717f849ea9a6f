#include "runtime/real/real_disk.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>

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

class RealFile final : public TemporaryFile {
 public:
  explicit RealFile(int descriptor) : descriptor_(descriptor) {}

  // Closing frees the file's blocks and cached pages, which would stall a worker for a large file.
  ~RealFile() override {
    const auto close_file = [descriptor = descriptor_] { close(descriptor); };
    if (current_runtime == nullptr) {
      close_file();
    } else {
      SpawnFiber([close_file] { RunBlocking(close_file); });
    }
  }

  Status ReadAt(uint64_t offset, std::span<char> buffer) override {
    if (buffer.size() <= kMaxInlineReadBytes) {
      // Reads the prefix that is in the kernel's page cache. The loop below reports any error.
      const iovec vector{buffer.data(), buffer.size()};
      if (const ssize_t size = preadv2(descriptor_, &vector, 1, offset, RWF_NOWAIT); size > 0) {
        buffer = buffer.subspan(size);
        offset += size;
      }
    }
    const auto read_some = [&] { return pread(descriptor_, buffer.data(), buffer.size(), offset); };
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
};

}  // namespace

Result<std::unique_ptr<TemporaryFile>> RealDisk::CreateTemporaryFile() {
  ASSIGN_OR_RETURN(const size_t descriptor,
                   RunSystemCall("creating a temporary file in " + directory_.string(), [&] {
                     return open(directory_.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600);
                   }));
  return std::make_unique<RealFile>(descriptor);
}

}  // namespace wakedb
