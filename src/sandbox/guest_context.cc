#include "sandbox/guest_context.h"

#include <unistd.h>

#include <csignal>
#include <ctime>

#include "runtime/fiber_context.h"

// NOLINTBEGIN(bugprone-reserved-identifier)
// ThreadSanitizer's sigaction() defers handlers and expects them to return.
extern "C" int __sigaction(int, const struct sigaction*, struct sigaction*);
// NOLINTEND(bugprone-reserved-identifier)

namespace wakedb {
namespace {

namespace fcontext = boost::context::detail;
using enum GuestExit::Reason;

// The kernel rounds it up to its own tick.
constexpr timespec kTimerInterval = {.tv_nsec = 1'000'000};
// For a context switch, and the frames of the signals that arrive during it.
constexpr size_t kStackReserveBytes = 64 * kKiB;

// Not null exactly while this thread runs on a guest's stack and may be suspended there.
thread_local constinit GuestContext* volatile running_context = nullptr;

uint64_t LeaveGuest(GuestExit exit) {
  GuestContext* const context = running_context;
  // An overflow during the switch would end the process, so this causes it while it is a trap.
  const char* const frame = static_cast<char*>(__builtin_frame_address(0));
  if (static_cast<size_t>(frame - context->stack) < kStackReserveBytes) [[unlikely]]
    *static_cast<volatile char*>(context->stack - 1) = 0;
  running_context = nullptr;
  __atomic_signal_fence(__ATOMIC_SEQ_CST);
  context->host = fcontext::jump_fcontext(context->host, &exit).fctx;
  // A timer tick overwrites the field as soon as the guest can be suspended.
  const uint64_t result = context->exit_result;
  __atomic_signal_fence(__ATOMIC_SEQ_CST);
  running_context = context;
  return result;
}

void EnterGuest(fcontext::transfer_t transfer) {
  auto* const context = static_cast<GuestContext*>(transfer.data);
  const auto [call, first, second, third] = context->arguments;
  context->host = transfer.fctx;
  __atomic_signal_fence(__ATOMIC_SEQ_CST);
  running_context = context;
  LeaveGuest({kReturn, w2c_guest_DispatchCall(context->module, call, first, second, third)});
}

struct sigaction previous_fault_action;

void HandleMemoryFault(int signal_number, siginfo_t* info, void*) {
  const bool was_sent_by_process = info->si_code <= 0;
  if (running_context != nullptr && !was_sent_by_process)
    LeaveGuest({kMemoryFault, reinterpret_cast<uintptr_t>(info->si_addr)});
  // Any other fault repeats under the previous action.
  __sigaction(signal_number, &previous_fault_action, nullptr);
  if (was_sent_by_process) raise(signal_number);
}

// Runs on the interrupted stack, so the guest's registers stay there until the handler returns.
void HandleTimerTick(int, siginfo_t*, void* registers) {
  const GuestContext* const context = running_context;
  if (context == nullptr) return;
  // All guests share the signal stack, so an interrupted HandleMemoryFault() must not be suspended.
  if (static_cast<size_t>(static_cast<char*>(registers) - context->stack) < kFiberStackBytes)
    LeaveGuest({kTimerTick});
}

bool InstallSignalHandlers() {
  struct sigaction action = {};
  // With SA_NODEFER, leaving a handler by a context switch leaves no signal blocked.
  action.sa_flags = SA_SIGINFO | SA_NODEFER | SA_RESTART;
  action.sa_sigaction = HandleTimerTick;
  if (__sigaction(SIGVTALRM, &action, nullptr) != 0) return false;
  action.sa_flags |= SA_ONSTACK;
  action.sa_sigaction = HandleMemoryFault;
  return __sigaction(SIGSEGV, &action, &previous_fault_action) == 0;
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
    const itimerspec schedule = {kTimerInterval, kTimerInterval};
    WAKEDB_CHECK(timer_settime(timer_, 0, &schedule, nullptr) == 0);
  }

  timer_t timer_;
  char signal_stack_[64 * kKiB];
};

}  // namespace

void GuestContext::StartCall() {
  static thread_local ThreadSignals thread_signals;
  guest = fcontext::make_fcontext(stack + kFiberStackBytes, kFiberStackBytes, EnterGuest);
}

GuestExit GuestContext::ResumeGuest(uint64_t result) {
  exit_result = result;
#ifdef __x86_64__
  // The module addresses linear memory through GS, which another instance may have changed.
  asm volatile("wrgsbase %0" : : "r"(module->w2c_memory.data));
#endif
  const fcontext::transfer_t transfer = fcontext::jump_fcontext(guest, this);
  guest = transfer.fctx;
  return *static_cast<const GuestExit*>(transfer.data);
}

}  // namespace wakedb

extern "C" {

u64 w2c_env_CallHost(w2c_env*, u32 call, u32 first, u32 second, u32 third, u64 fourth) {
  return wakedb::LeaveGuest(
      {wakedb::kHostCall, 0, {static_cast<HostCall>(call), first, second, third, fourth}});
}

void wasm_rt_trap(wasm_rt_trap_t trap) {
  wakedb::LeaveGuest({wakedb::kTrap, trap});
  __builtin_trap();
}

uint64_t wasm_rt_grow_memory(wasm_rt_memory_t* memory, uint64_t page_count) {
  return wakedb::LeaveGuest({wakedb::kGrowMemory, memory->pages + page_count});
}
}
