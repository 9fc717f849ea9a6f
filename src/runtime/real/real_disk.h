#pragma once

#include <filesystem>

#include "runtime/disk.h"

namespace wakedb {

// Unnamed files in `directory`, read and written on the blocking pool.
class RealDisk final : public Disk {
 public:
  explicit RealDisk(std::filesystem::path directory) : directory_(std::move(directory)) {}

  Result<std::unique_ptr<TemporaryFile>> CreateTemporaryFile() override;
  Result<uint64_t> ReadFreeBytes() override;

 private:
  const std::filesystem::path directory_;
};

}  // namespace wakedb
