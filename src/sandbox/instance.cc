#include "sandbox/instance.h"

#include <atomic>
#include <cstring>
#include <string>

#include "base/metrics.h"
#include "base/prefetch.h"
#include "runtime/fiber_context.h"
#include "sandbox/guest_context.h"
#include "sandbox/math_fingerprint.h"
#include "sandbox/memory_clone.h"

namespace wakedb {
namespace {

constexpr size_t kWasmPageBytes = 64 * kKiB;
constexpr uint64_t kMaxWasmPageCount = 2 * kGiB / kWasmPageBytes;
constexpr size_t kHotSharedStateBytes = offsetof(SharedState, input_buffer) + kCacheLineBytes;

// The memory of the instance that becomes the image.
char* image_memory = nullptr;
std::atomic<uint64_t> created_instance_count = 0;

// Serves the guest's initialization, which sees an empty main file.
class InitializationHost final : public GuestHost {
 public:
  uint64_t HandleRequest(const HostRequest&) override { return 0; }
  bool AdmitMemory(size_t) override { return true; }
  void HandleTimerTick() override {}
  void HandleTrap(Error) override { WAKEDB_CHECK(!"the guest trapped in its initialization"); }
};

}  // namespace

// An initialized guest with an open connection.
struct Instance::Image {
  w2c_guest module;
  // What follows the stack.
  std::string memory;
  uint32_t shared_state_address;
  // The prefix of `memory` that no correct guest changes.
  size_t constant_bytes;
  std::array<GuestRange, kHotRangeCount> hot_ranges;
};

Instance::Image Instance::CreateImage() {
  InitializationHost host;
  Instance instance(host, LinearMemory::CreateMemory().value(), nullptr);
  const uint32_t shared_state_address = instance.CallGuest(kGuestInitialize);
  std::string_view memory(instance.memory_.GetData() + kGuestStackBytes, instance.GetMemoryBytes());
  auto& state = *reinterpret_cast<SharedState*>(instance.memory_.GetData() + shared_state_address);
  state.math_fingerprint = ComputeMathFingerprint();
  std::array<GuestRange, kHotRangeCount> hot_ranges;
  std::memcpy(hot_ranges.data(), state.input_buffer, sizeof(hot_ranges));
  return {*instance.module_, std::string(memory.substr(0, memory.find_last_not_of('\0') + 1)),
          shared_state_address, state.constant_end_address - kGuestStackBytes, hot_ranges};
}

const Instance::Image& Instance::GetImage() {
  static const Image* const image = new Image(CreateImage());
  return *image;
}

Instance::Instance(GuestHost& host, LinearMemory memory)
    : Instance(host, std::move(memory), &GetImage()) {}

Instance::Instance(GuestHost& host, LinearMemory memory, const Image* image)
    : host_(&host),
      memory_(std::move(memory)),
      module_(std::make_unique<w2c_guest>()),
      id_(InstanceId{++created_instance_count}) {
  char* const data = memory_.GetData();
  auto* const imports = reinterpret_cast<w2c_env*>(module_.get());
  if (image == nullptr) {
    image_memory = data;
    wasm2c_guest_instantiate(module_.get(), imports);
  } else {
    *module_ = image->module;
    module_->w2c_env_instance = imports;
    image->memory.copy(data + kGuestStackBytes, image->memory.size());
    AttachMemory();
  }
  memory_.GrowAndPopulate(module_->w2c_memory.size);
}

Instance::~Instance() = default;

void Instance::AttachMemory() {
  module_->w2c_memory.data = reinterpret_cast<uint8_t*>(memory_.GetData());
  shared_state_ =
      reinterpret_cast<SharedState*>(memory_.GetData() + GetImage().shared_state_address);
}

void Instance::PrefetchHotRanges() const {
  PrefetchMemory(shared_state_, kHotSharedStateBytes);
  PrefetchMemory(module_.get(), sizeof(*module_));
  for (const auto& [address, size_bytes] : GetImage().hot_ranges)
    PrefetchMemory(memory_.GetData() + address, size_bytes);
}

void Instance::ListHotRanges(PrefetchList& list) const {
  list.AddRange(shared_state_, kHotSharedStateBytes);
  list.AddRange(module_.get(), sizeof(*module_));
  const std::span<const GuestRange> statement_ranges(
      shared_state_->statement_ranges,
      std::min<size_t>(shared_state_->statement_range_count, kMaxStatementRangeCount));
  for (const auto ranges : {std::span<const GuestRange>(GetImage().hot_ranges), statement_ranges}) {
    for (const auto& [address, size_bytes] : ranges)
      list.AddRange(memory_.GetData() + address, size_bytes);
  }
}

uint32_t Instance::CallGuest(GuestCall call, uint32_t first, uint32_t second, uint32_t third) {
  GuestContext context{module_.get(), AcquireFiberStack(), {call, first, second, third}};
  context.StartCall();
  GuestContext* const outer_context = std::exchange(context_, &context);
  const uint32_t result = RunUntilReturn(context, 0);
  context_ = outer_context;
  ReleaseFiberStack(context.stack);
  return result;
}

uint32_t Instance::RunUntilReturn(GuestContext& context, uint64_t result) {
  using enum GuestExit::Reason;
  while (!is_stopped_) {
    switch (const GuestExit exit = context.ResumeGuest(result); exit.reason) {
      case kReturn:
        return exit.value;
      case kHostCall:
        if (clone_ != nullptr && exit.request.call == kHostLoadRange) {
          if (!clone_->LoadRange({exit.request.first, exit.request.second}))
            RejectGuest("invalid range");
          break;
        }
        context.request = exit.request;
        result = host_->HandleRequest(exit.request);
        break;
      case kGrowMemory:
        result = GrowMemory(exit.value);
        break;
      case kTimerTick:
        host_->HandleTimerTick();
        break;
      case kTrap:
        RejectGuest(fmt::format("WebAssembly trap {}", exit.value));
        break;
      case kMemoryFault:
        ReportFault(context, exit.value);
        break;
    }
  }
  return 0;
}

// Returns the previous page count, or -1.
uint64_t Instance::GrowMemory(uint64_t page_count) {
  wasm_rt_memory_t& memory = module_->w2c_memory;
  const size_t size_bytes = page_count * kWasmPageBytes;
  if (page_count > kMaxWasmPageCount || !host_->AdmitMemory(size_bytes - kGuestStackBytes))
    return UINT64_MAX;
  memory_.GrowAndPopulate(size_bytes);
  memory.size = size_bytes;
  return std::exchange(memory.pages, page_count);
}

void Instance::ReportFault(const GuestContext& context, uintptr_t address) {
  const uint32_t stack_pointer = module_->w2c_0x5F_stack_pointer;
  // The kernel reports no address if a timer signal does not fit on the stack.
  const bool has_overflowed =
      address == 0 || reinterpret_cast<uintptr_t>(context.stack) - address <= kFiberGuardBytes ||
      stack_pointer < kNullGuardBytes + kKiB || stack_pointer > kGuestStackBytes;
  if (!has_overflowed) return RejectGuest("invalid memory access");
  ReportTrap("stack_overflow",
             {ErrorCode::kLimitExceeded,
              "statement or schema is nested too deeply: it overflowed the stack"});
}

void Instance::RejectGuest(std::string_view cause) {
  // The same request would fail again, so the code must not invite a retry.
  ReportTrap("fault", {ErrorCode::kInternal,
                       fmt::format("the statement caused a fault in SQLite ({}); its transaction "
                                   "was rolled back",
                                   cause)});
}

void Instance::ReportTrap(const char* cause_label, Error error) {
  if (std::exchange(is_stopped_, true)) return;
  RegisterCounter("wakedb_sql_traps_total", "Times that the sandbox stopped SQLite",
                  {{"cause", clone_ != nullptr ? "speculation" : cause_label}})
      .Increment();
  host_->HandleTrap(std::move(error));
}

std::span<char> Instance::ViewBytes(uint64_t address, uint64_t size_bytes) {
  const uint64_t end = module_->w2c_memory.size;
  if (address >= kNullGuardBytes && address <= end && size_bytes <= end - address)
    return {memory_.GetData() + address, size_bytes};
  if (size_bytes > 0) RejectGuest("invalid address");
  return {};
}

std::optional<std::string_view> Instance::ViewText(uint32_t address) {
  if (address == 0 || ViewBytes(address, 1).empty()) return std::nullopt;
  const char* const text = memory_.GetData() + address;
  return std::string_view(text, strnlen(text, module_->w2c_memory.size - address));
}

size_t Instance::GetHeapBytes() const { return module_->w2c_memory.size - kGuestStackBytes; }

void Instance::ResumeCall() { RunUntilReturn(*context_, host_->HandleRequest(context_->request)); }

void Instance::RunOnClone(GuestHost& host, absl::FunctionRef<void()> speculate) {
  GuestContext& context = *context_;
  const GuestContext saved_context = context;
  const w2c_guest saved_module = *module_;
  const uint32_t stack_pointer = module_->w2c_0x5F_stack_pointer;
  if (ViewBytes(stack_pointer, 1).empty() || is_stopped_) return;
  Result<LinearMemory> other_memory = MemoryClone::AcquireMemory(id_, module_->w2c_memory.size);
  if (!other_memory) return;
  MemoryClone clone({.memory = {memory_.GetData(), module_->w2c_memory.size},
                     .constants = {GetImage().memory.data(), GetImage().constant_bytes},
                     .stack_pointer = stack_pointer,
                     .omitted_ranges = shared_state_->page_slabs},
                    *other_memory);
  // Native frames point to each other, so the clone uses the original's. They hold no pointer into
  // the memory, because the compiler must assume that any call of the host moves it.
  char* const frames = static_cast<char*>(context.guest);
  const std::string saved_frames(frames, context.stack + kFiberStackBytes);

  GuestHost* const own_host = std::exchange(host_, &host);
  clone_ = &clone;
  std::swap(memory_, *other_memory);
  AttachMemory();
  CallGuest(kGuestEnterClone);
  speculate();
  clone.ReleaseMemory(id_, std::exchange(memory_, *std::move(other_memory)));
  clone_ = nullptr;
  is_stopped_ = false;
  host_ = own_host;

  saved_frames.copy(frames, saved_frames.size());
  *module_ = saved_module;
  context = saved_context;
  AttachMemory();
}

}  // namespace wakedb

// The rest of wasm2c's runtime. Only the image is instantiated, and it is never freed.
extern "C" {

bool wasm_rt_is_initialized() { return true; }

void wasm_rt_allocate_memory(wasm_rt_memory_t* memory, uint64_t page_count, uint64_t, bool) {
  *memory = {.data = reinterpret_cast<uint8_t*>(wakedb::image_memory),
             .pages = page_count,
             .size = page_count * wakedb::kWasmPageBytes};
}

void wasm_rt_allocate_funcref_table(wasm_rt_funcref_table_t* table, uint32_t size, uint32_t) {
  *table = {.data = new wasm_rt_funcref_t[size](), .size = size};
}

void wasm_rt_free_memory(wasm_rt_memory_t*) {}
void wasm_rt_free_funcref_table(wasm_rt_funcref_table_t*) {}
}
