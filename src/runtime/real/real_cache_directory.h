#pragma once

#include <filesystem>

#include "runtime/cache_directory.h"

namespace wakedb {

enum class CacheReadMethod : uint8_t {
  // Uses kThreadPool where the kernel or a container refuses io_uring.
  kIoUring,
  kThreadPool,
};

// Creates the directory if necessary, and locks it against other processes until the runtime
// ends. Call it on worker 0 of the real runtime.
Result<std::shared_ptr<CacheDirectory>> OpenRealCacheDirectory(
    const std::filesystem::path& path, CacheReadMethod read_method = CacheReadMethod::kIoUring);

}  // namespace wakedb
