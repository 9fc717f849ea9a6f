#include "runtime/fiber_context.h"

#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <vector>

#include "base/bytes.h"
#include "base/prefetch.h"

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/asan_interface.h>
#include <sanitizer/lsan_interface.h>
#define IF_ASAN(...) __VA_ARGS__
#else
#define IF_ASAN(...)
#endif

#ifdef __SANITIZE_THREAD__
#include <sanitizer/tsan_interface.h>
#define IF_TSAN(...) __VA_ARGS__
// OpenSSL synchronizes with atomics that are not instrumented.
extern "C" const char* __tsan_default_suppressions() { return "race:libcrypto.so\n"; }
#else
#define IF_TSAN(...)
#endif

namespace wakedb {
namespace {

namespace fcontext = boost::context::detail;

// mmap and munmap block the page faults of every thread, and a failover opens 10,000 connections.
constexpr size_t kStacksPerMapping = 64;
constexpr size_t kMinPoolCapacity = 2 * kStacksPerMapping;
// For all threads together, because pooled stacks count towards vm.max_map_count.
constexpr size_t kMaxSharedCapacity = 12'288;
constexpr size_t kMaxSplitSharedCapacity = 1024;
// MADV_GUARD_INSTALL, from Linux 6.13.
constexpr int kInstallGuardAdvice = 102;

// Frees the pages of an unused stack below its top 64 KiB, if a call has written there.
[[gnu::no_sanitize("address", "thread")]] void DiscardDeepPages(char* stack) {
  constexpr size_t kDeepBytes = kFiberStackBytes - 64 * kKiB;
  // Larger than the frame of a recursive function, so it includes a return address.
  constexpr size_t kProbeBytes = 4 * kKiB;
  char written_bits = 0;
  for (size_t offset = kDeepBytes - kProbeBytes; offset < kDeepBytes; ++offset)
    written_bits |= stack[offset];
  if (written_bits != 0) madvise(stack, kDeepBytes, MADV_DONTNEED);
}

std::atomic<size_t> mapped_stack_count = 0;

class StackPool {
 public:
  ~StackPool() {
    for (char* stack : stacks_) UnmapStack(stack);
    shared_capacity_ -= capacity_ - kMinPoolCapacity;
  }

  bool HasSpareStacks() const { return stacks_.size() > kStacksPerMapping; }

  // Returns the lowest usable address.
  char* AcquireStack() {
    if (stacks_.empty()) MapStacks();
    char* stack = stacks_.back();
    stacks_.pop_back();
    if (stacks_.size() + kMinPoolCapacity < capacity_) {
      capacity_ -= kStacksPerMapping;
      shared_capacity_ -= kStacksPerMapping;
    }
    return stack;
  }

  void ReleaseStack(char* stack) {
    if (stacks_.size() == capacity_) {
      static const size_t max_capacity =
          DoStackGuardsSplitMappings() ? kMaxSplitSharedCapacity : kMaxSharedCapacity;
      if (shared_capacity_ >= max_capacity) return UnmapStack(stack);
      shared_capacity_ += kStacksPerMapping;
      capacity_ += kStacksPerMapping;
    }
    stacks_.push_back(stack);
  }

  // Unmaps a bounded number of the least recently used stacks. munmap can wait for a preempted
  // thread, so it does not run on the worker.
  void TrimStacks() {
    std::ranges::for_each(stacks_, DiscardDeepPages);
    if (stacks_.size() < kMinPoolCapacity) return;
    const auto end = stacks_.begin() + kStacksPerMapping;
    const std::vector<char*> unused_stacks(stacks_.begin(), end);
    stacks_.erase(stacks_.begin(), end);
    RunBlocking([&] { std::ranges::for_each(unused_stacks, UnmapStack); });
  }

 private:
  void MapStacks() {
    void* mapping = mmap(nullptr, kStacksPerMapping * (kFiberGuardBytes + kFiberStackBytes),
                         PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
    WAKEDB_CHECK(mapping != MAP_FAILED && "cannot map a fiber stack: check vm.max_map_count");
    mapped_stack_count += kStacksPerMapping;
    for (size_t index = 0; index < kStacksPerMapping; ++index) {
      char* const guard =
          static_cast<char*>(mapping) + index * (kFiberGuardBytes + kFiberStackBytes);
      // mprotect splits the mapping, which limits a process to vm.max_map_count / 2 fibers.
      const bool has_guard = madvise(guard, kFiberGuardBytes, kInstallGuardAdvice) == 0 ||
                             mprotect(guard, kFiberGuardBytes, PROT_NONE) == 0;
      WAKEDB_CHECK(has_guard && "cannot protect a fiber stack: check vm.max_map_count");
      stacks_.push_back(guard + kFiberGuardBytes);
    }
  }

  static void UnmapStack(char* stack) {
    --mapped_stack_count;
    munmap(stack - kFiberGuardBytes, kFiberGuardBytes + kFiberStackBytes);
  }

  // The sum of what all pools have above kMinPoolCapacity.
  static inline std::atomic<size_t> shared_capacity_ = 0;
  std::vector<char*> stacks_;
  size_t capacity_ = kMinPoolCapacity;
};

thread_local StackPool stack_pool;

}  // namespace

char* AcquireFiberStack() { return stack_pool.AcquireStack(); }
void ReleaseFiberStack(char* stack) { stack_pool.ReleaseStack(stack); }
void TrimStackPool() { stack_pool.TrimStacks(); }
// With a length of 0, madvise only validates the advice.
bool DoStackGuardsSplitMappings() { return madvise(nullptr, 0, kInstallGuardAdvice) != 0; }

size_t ReadMaxMapCount() {
  size_t max_map_count = 65'530;
  std::ifstream("/proc/sys/vm/max_map_count") >> max_map_count;
  return max_map_count;
}

size_t GetMaxStackCount() {
  // The sandbox gets a quarter of the mappings, and a stack with its guard takes two.
  static const size_t max_count =
      DoStackGuardsSplitMappings() ? ReadMaxMapCount() / 4 * 3 / 2 : SIZE_MAX;
  return max_count;
}

bool HasStackCapacity() {
  return mapped_stack_count < GetMaxStackCount() / 6 * 5 || stack_pool.HasSpareStacks();
}

AbandonableTask::~AbandonableTask() {
  if (!function) return;
  [[maybe_unused]] const Task* abandoned_task = new (std::nothrow) Task(std::move(function));
  IF_ASAN(__lsan_ignore_object(abandoned_task));
}

FiberContext::~FiberContext() {
  if (stack_ == nullptr) return;
  // A copy of the live frames keeps what they own reachable for LeakSanitizer.
  IF_ASAN(__asan_unpoison_memory_region(stack_, kFiberStackBytes));
  IF_ASAN(__lsan_ignore_object(
      new std::vector<char>(static_cast<char*>(suspended_context_), stack_ + kFiberStackBytes)));
  ReleaseStack();
}

bool FiberContext::SwitchIn() {
  if (stack_ == nullptr) {
    stack_ = stack_pool.AcquireStack();
    DiscardDeepPages(stack_);  // The fiber may keep its stack for hours.
    suspended_context_ =
        fcontext::make_fcontext(stack_ + kFiberStackBytes, kFiberStackBytes, &RunTask);
    finished_ = false;
    IF_TSAN(sanitizer_.fiber = __tsan_create_fiber(0));
  }
  IF_ASAN(void* fake_stack = nullptr);
  IF_ASAN(__sanitizer_start_switch_fiber(&fake_stack, stack_, kFiberStackBytes));
  IF_TSAN(sanitizer_.scheduler = __tsan_get_current_fiber());
  const fcontext::fcontext_t target = suspended_context_;
  IF_TSAN(__tsan_switch_to_fiber(sanitizer_.fiber, 0));
  suspended_context_ = fcontext::jump_fcontext(target, this).fctx;
  IF_ASAN(__sanitizer_finish_switch_fiber(fake_stack, nullptr, nullptr));
  if (finished_) ReleaseStack();
  return finished_;
}

void FiberContext::SwitchOut() {
  const fcontext::fcontext_t target = suspended_context_;
  IF_ASAN(__sanitizer_start_switch_fiber(finished_ ? nullptr : &sanitizer_.fake_stack,
                                         sanitizer_.scheduler_stack,
                                         sanitizer_.scheduler_stack_size));
  IF_TSAN(__tsan_switch_to_fiber(sanitizer_.scheduler, 0));
  suspended_context_ = fcontext::jump_fcontext(target, nullptr).fctx;
  IF_ASAN(__sanitizer_finish_switch_fiber(sanitizer_.fake_stack, &sanitizer_.scheduler_stack,
                                          &sanitizer_.scheduler_stack_size));
}

void FiberContext::PrefetchStack() const {
  constexpr size_t kMaxPrefetchedBytes = 3 * kKiB;
  if (stack_ == nullptr) return;
  const size_t used_bytes =
      stack_ + kFiberStackBytes - static_cast<const char*>(suspended_context_);
  PrefetchMemory(suspended_context_, std::min(used_bytes, kMaxPrefetchedBytes));
}

void FiberContext::RunTask(fcontext::transfer_t transfer) noexcept {
  FiberContext& self = *static_cast<FiberContext*>(transfer.data);
  IF_ASAN(__sanitizer_finish_switch_fiber(nullptr, &self.sanitizer_.scheduler_stack,
                                          &self.sanitizer_.scheduler_stack_size));
  self.suspended_context_ = transfer.fctx;
  std::exchange(self.task_.function, nullptr)();
  self.finished_ = true;
  self.SwitchOut();
}

void FiberContext::ReleaseStack() {
  // The frames of RunTask() and SwitchOut() never return, so their red zones are still poisoned.
  IF_ASAN(__asan_unpoison_memory_region(stack_ + kFiberStackBytes - 4 * kKiB, 4 * kKiB));
  IF_TSAN(__tsan_destroy_fiber(sanitizer_.fiber));
  stack_pool.ReleaseStack(std::exchange(stack_, nullptr));
}

}  // namespace wakedb
