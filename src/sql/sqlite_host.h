#pragma once

#include <memory>
#include <vector>

#include "sandbox/instance.h"
#include "sql/authorizer.h"
#include "sql/resource_governor.h"
#include "sql/vfs_file.h"

namespace wakedb {

// Everything that sandboxed SQLite can reach: the main file, its own scratch files, the clock,
// randomness and the authorizer. It assumes that the guest is hostile.
class SqliteHost final : public GuestHost {
 public:
  // The references must outlive this object.
  SqliteHost(LinearMemory memory, ResourceGovernor& governor, VfsFile& main_file,
             SqlAuthorizer& authorizer)
      : instance_(*this, std::move(memory)),
        governor_(governor),
        main_file_(main_file),
        authorizer_(authorizer) {}

  Instance& GetInstance() { return instance_; }
  const Instance& GetInstance() const { return instance_; }
  // Renews the CPU time that the guest may use outside a program.
  void ResetIdleTime() { idle_tick_count_ = 0; }

  uint64_t HandleRequest(const HostRequest& request) override;
  bool AdmitMemory(size_t size_bytes) override;
  void HandleTimerTick() override;
  void HandleTrap(Error error) override { governor_.RecordFatalError(std::move(error)); }

 private:
  uint64_t DispatchRequest(const HostRequest& request);
  uint64_t AuthorizeAction(const HostRequest& request);
  uint64_t OpenScratchFile();
  uint64_t AccessFile(VfsFile& file, const HostRequest& request);
  uint64_t RejectRequest();

  Instance instance_;
  ResourceGovernor& governor_;
  VfsFile& main_file_;
  SqlAuthorizer& authorizer_;
  // File number n is at index n - 1. A closed file is null.
  std::vector<std::unique_ptr<VfsFile>> scratch_files_;
  // Timer ticks since the last request, and since the last program.
  uint32_t stalled_tick_count_ = 0;
  uint32_t idle_tick_count_ = 0;
  uint32_t request_count_ = 0;
};

}  // namespace wakedb
