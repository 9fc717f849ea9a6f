#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "sandbox/host_request.h"
#include "sandbox/linear_memory.h"

struct w2c_guest;  // NOLINT(readability-identifier-naming)

namespace wakedb {

struct GuestContext;
struct GuestExit;
enum class InstanceId : uint64_t;
class MemoryClone;
class PrefetchList;

// What an instance can reach outside its memory. The functions run on the fiber that called the
// instance, and may suspend.
class GuestHost {
 public:
  virtual uint64_t HandleRequest(const HostRequest& request) = 0;
  // Returns whether Instance::GetHeapBytes() may grow to `size_bytes`.
  virtual bool AdmitMemory(size_t size_bytes) = 0;
  // Called every few milliseconds of CPU time, wherever the guest is.
  virtual void HandleTimerTick() = 0;
  // The instance has stopped.
  virtual void HandleTrap(Error error) = 0;

 protected:
  ~GuestHost() = default;
};

// One SQLite connection in a WebAssembly sandbox (journal/sqlite-sandbox.md). One fiber uses it at
// a time. Destroying it runs no guest code.
class Instance {
 public:
  // `host` must outlive it. Never suspends.
  Instance(GuestHost& host, LinearMemory memory);
  ~Instance();

  // Starts loading what every statement uses into the CPU's caches.
  void PrefetchHotRanges() const;
  // Adds those ranges, and what the last statement has used.
  void ListHotRanges(PrefetchList& list) const;
  // Returns 0 if the instance has stopped.
  uint32_t CallGuest(GuestCall call, uint32_t first = 0, uint32_t second = 0, uint32_t third = 0);

  // Abandons the running call, if any, and refuses all later ones.
  void StopGuest() { is_stopped_ = true; }
  bool IsStopped() const { return is_stopped_; }
  // Stops the guest because it has passed a value that a correct one never does.
  void RejectGuest(std::string_view cause);

  SharedState& GetSharedState() const { return *shared_state_; }
  uint32_t GetInputBufferAddress() const {
    return reinterpret_cast<char*>(shared_state_->input_buffer) - memory_.GetData();
  }
  // These reject the guest, and return an empty range, unless it lies in the guest's memory.
  std::span<char> ViewBytes(uint64_t address, uint64_t size_bytes);
  // Returns nothing for address 0.
  std::optional<std::string_view> ViewText(uint32_t address);

  // An upper bound of the resident memory, except for a deep stack or wild writes.
  size_t GetMemoryBytes() const { return memory_.GetUsedBytes() - kGuestStackBytes; }
  // An upper bound of what a clone copies.
  size_t GetHeapBytes() const;

  // Call it from GuestHost::HandleRequest(). During `speculate`, this object is a clone of the
  // instance, with `host` and with its memory and SharedState at another address. Nothing that
  // happens to the clone affects the original. Does nothing if the process has no address space.
  void RunOnClone(GuestHost& host, absl::FunctionRef<void()> speculate);
  // For `speculate`: passes the pending request to its host, and runs the call to its end.
  void ResumeCall();

 private:
  struct Image;

  Instance(GuestHost& host, LinearMemory memory, const Image* image);
  static Image CreateImage();
  static const Image& GetImage();

  // Points the module at `memory_`.
  void AttachMemory();
  // `result` answers the guest's last exit.
  uint32_t RunUntilReturn(GuestContext& context, uint64_t result);
  uint64_t GrowMemory(uint64_t page_count);
  void ReportFault(const GuestContext& context, uintptr_t address);
  void ReportTrap(const char* cause_label, Error error);

  GuestHost* host_;
  LinearMemory memory_;
  std::unique_ptr<w2c_guest> module_;
  SharedState* shared_state_ = nullptr;
  // The innermost call that has not returned.
  GuestContext* context_ = nullptr;
  bool is_stopped_ = false;
  // Set while `memory_` is that of a clone.
  MemoryClone* clone_ = nullptr;
  const InstanceId id_;
};

}  // namespace wakedb
