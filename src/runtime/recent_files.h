#pragma once

#include <absl/base/thread_annotations.h>

#include <deque>
#include <mutex>

#include "runtime/cache_directory.h"

namespace wakedb {

// Keeps the files that a CacheDirectory has opened last open. Thread-safe.
class RecentFiles {
 public:
  explicit RecentFiles(size_t max_count) : max_count_(max_count) {}

  void AddFile(std::string name, std::shared_ptr<CacheFile> file) {
    const std::lock_guard lock(mutex_);
    files_.emplace_back(std::move(name), std::move(file));
    if (files_.size() > max_count_) files_.pop_front();
  }

  // A removed file keeps its space and content while it is open.
  void ReleaseFile(const std::string& name) {
    const std::lock_guard lock(mutex_);
    std::erase_if(files_, [&](const auto& file) { return file.first == name; });
  }

  void ReleaseAllFiles() {
    const std::lock_guard lock(mutex_);
    files_.clear();
  }

 private:
  const size_t max_count_;
  std::mutex mutex_;
  std::deque<std::pair<std::string, std::shared_ptr<CacheFile>>> files_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
