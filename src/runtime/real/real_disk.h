#pragma once

#include <filesystem>
#include <functional>

#include "runtime/disk.h"

namespace wakedb {

// Unnamed files in `directory`, read and written on the blocking pool.
class RealDisk final : public Disk {
 public:
  explicit RealDisk(std::filesystem::path directory) : directory_(std::move(directory)) {}

  Result<std::unique_ptr<TemporaryFile>> CreateTemporaryFile() override;
  Result<uint64_t> ReadFreeBytes() override;

  ~RealDisk() override {
    for (const auto& task : shutdown_tasks_) task();
  }
  // `task` runs once the workers have stopped, while their fibers still exist.
  void AddShutdownTask(std::function<void()> task) { shutdown_tasks_.push_back(std::move(task)); }

 private:
  std::vector<std::function<void()>> shutdown_tasks_;
  const std::filesystem::path directory_;
};

}  // namespace wakedb
