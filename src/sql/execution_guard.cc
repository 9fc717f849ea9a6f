#include "sql/execution_guard.h"

#include <unistd.h>

#include <ctime>

#include "base/metrics.h"
#include "runtime/fiber_context.h"
#include "sql/resource_governor.h"

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/asan_interface.h>
#endif

namespace wakedb {
namespace {

constexpr size_t kStackRegionBytes = kFiberStackBytes + kFiberGuardBytes;

// ThreadSanitizer blocks every signal during a handler, in spite of SA_NODEFER.
#ifdef __SANITIZE_THREAD__
constexpr int kRestoresSignalMask = 1;
#else
constexpr int kRestoresSignalMask = 0;
#endif

struct sigaction previous_action;

void HandleSegmentationFault(int signal_number, siginfo_t* info, void*) {
  const bool was_sent_by_process = info->si_code <= 0;
  ResourceGovernor* governor = ResourceGovernor::GetCurrent();
  if (governor != nullptr && !was_sent_by_process) {
    governor->GetExecutionGuard().HandleFault(reinterpret_cast<uintptr_t>(info->si_addr));
  }
  // Any other fault repeats under the previous action.
  sigaction(signal_number, &previous_action, nullptr);
  if (was_sent_by_process) raise(signal_number);
}

void HandleCpuTimer(int, siginfo_t*, void*) {
  if (ResourceGovernor* governor = ResourceGovernor::GetCurrent()) {
    governor->GetExecutionGuard().HandleCpuTick();
  }
}

bool InstallSignalHandlers() {
  struct sigaction action = {};
  // With SA_NODEFER the signal mask needs no restoring, which saves RunGuarded() a system call.
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_NODEFER | SA_RESTART;
  action.sa_sigaction = HandleCpuTimer;
  if (sigaction(SIGVTALRM, &action, nullptr) != 0) return false;
  action.sa_sigaction = HandleSegmentationFault;
  return sigaction(SIGSEGV, &action, &previous_action) == 0;
}

// One thread's signal stack and CPU timer.
class ThreadSignals {
 public:
  ThreadSignals() {
    static const bool has_handlers = InstallSignalHandlers();
    WAKEDB_CHECK(has_handlers);
    InstallSignalStack();
    StartCpuTimer();
  }
  ~ThreadSignals() { timer_delete(timer_); }

 private:
  void InstallSignalStack() {
    stack_t stack;
    WAKEDB_CHECK(sigaltstack(nullptr, &stack) == 0);
    // A sanitizer installs its own.
    if ((stack.ss_flags & SS_DISABLE) == 0) return;
    stack = {.ss_sp = signal_stack_, .ss_size = sizeof(signal_stack_)};
    WAKEDB_CHECK(sigaltstack(&stack, nullptr) == 0);
  }

  void StartCpuTimer() {
    sigevent event = {.sigev_signo = SIGVTALRM, .sigev_notify = SIGEV_THREAD_ID};
    event._sigev_un._tid = gettid();
    WAKEDB_CHECK(timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &timer_) == 0);
    constexpr timespec kInterval = {.tv_nsec = ExecutionGuard::kCpuTickInterval.count()};
    const itimerspec schedule = {kInterval, kInterval};
    WAKEDB_CHECK(timer_settime(timer_, 0, &schedule, nullptr) == 0);
  }

  timer_t timer_;
  char signal_stack_[64 * kKiB];
};

}  // namespace

void ExecutionGuard::CriticalSection::EnterSection() {
  if (ResourceGovernor* governor = ResourceGovernor::GetCurrent()) {
    ExecutionGuard& guard = governor->GetExecutionGuard();
    guard.AbandonIfOverLimit();
    guard.critical_section_depth_ = guard.critical_section_depth_ + 1;
  }
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

void ExecutionGuard::CriticalSection::LeaveSection() {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  if (ResourceGovernor* governor = ResourceGovernor::GetCurrent()) {
    ExecutionGuard& guard = governor->GetExecutionGuard();
    guard.critical_section_depth_ = guard.critical_section_depth_ - 1;
  }
}

Status ExecutionGuard::RunGuarded(absl::FunctionRef<void()> function) {
  static thread_local ThreadSignals thread_signals;
  sigjmp_buf recovery_point;
  switch (sigsetjmp(recovery_point, kRestoresSignalMask)) {
    case kStackOverflow:
      return ReportAbandonment("stack_overflow",
                               "statement or schema is nested too deeply: it overflowed the stack");
    case kStall:
      return ReportAbandonment(
          "stall", fmt::format("one operation of the statement, such as LIKE or instr() on large "
                               "values, exceeds the CPU time limit of {} s",
                               ToSeconds(kMaxStallTicks * kCpuTickInterval)));
    default:
      break;
  }
  RecordProgress();
  recovery_point_ = &recovery_point;
  base_address_ = GetFrameAddress();
  function();
  recovery_point_ = nullptr;
  return {};
}

Status ExecutionGuard::ReportAbandonment(const char* cause_label, std::string_view message) {
  recovery_point_ = nullptr;
  RegisterCounter("wakedb_sql_abandoned_connections_total",
                  "Connections ended in the middle of a SQLite call", {{"cause", cause_label}})
      .Increment();
  return MakeError(ErrorCode::kLimitExceeded, "{}", message);
}

void ExecutionGuard::HandleFault(uintptr_t fault_address) const {
  if (base_address_ - fault_address < kStackRegionBytes) AbandonFunction(kStackOverflow);
}

void ExecutionGuard::HandleCpuTick() {
  // Passing the limit means that SQLite made no callback during the whole last tick.
  if (++stall_tick_count_ > kMaxStallTicks) AbandonFunction(kStall);
}

void ExecutionGuard::AbandonFunction(Cause cause) const {
  if (recovery_point_ == nullptr || critical_section_depth_ > 0) return;
#ifdef __SANITIZE_ADDRESS__
  // The skipped frames would leave their redzones on the fiber's stack.
  __asan_unpoison_memory_region(reinterpret_cast<void*>(base_address_ - kStackRegionBytes),
                                kStackRegionBytes);
#endif
  siglongjmp(*recovery_point_, cause);
}

}  // namespace wakedb
