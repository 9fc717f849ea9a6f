#pragma once

#include <map>

#include "runtime/recent_files.h"

namespace wakedb {

// A directory in memory, with faults. It outlives the simulated processes that use it.
class SimulatedCacheDirectory final : public CacheDirectory {
 public:
  // A file's written sectors, by offset.
  using Sectors = std::map<uint64_t, std::string>;
  using Image = std::map<std::string, Sectors>;

  Result<std::vector<FileInfo>> ListFiles() override;
  Result<std::shared_ptr<CacheFile>> OpenFile(const std::string& name, OpenMode mode,
                                              TimePoint deadline) override;
  Status RemoveFile(const std::string& name) override;
  Result<uint64_t> ReadFreeBytes() override;
  bool IsStalled() override { return is_overdue_; }

  // Operations wait until it is false again.
  void SetStalled(bool is_stalled);
  uint64_t GetAllocatedBytes() const;
  Image CopyImage() const;
  // Replaces the content, also that of open files.
  void RestoreImage(const Image& image);
  // Changes one bit in about one of `interval` sectors.
  void DamageSectors(uint64_t interval);

  Duration latency = 100us;
  uint64_t capacity_bytes = uint64_t{1} << 40;
  // Fails every operation.
  bool is_broken = false;
  uint64_t read_count = 0;
  uint64_t written_bytes = 0;

 private:
  class File;

  Status BeginOperation(TimePoint deadline = kNoDeadline);

  std::map<std::string, std::shared_ptr<Sectors>> files_;
  RecentFiles recent_files_{2};
  bool is_stalled_ = false;
  bool is_overdue_ = false;
};

}  // namespace wakedb
