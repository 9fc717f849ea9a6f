#include "tests/fuzz/payloads.h"

#include <spdlog/spdlog.h>

#include "base/envelope.h"
#include "cluster/peer_frame.h"

// No payload justifies a larger allocation. A fake stack per fiber would halve the speed.
// NOLINTNEXTLINE(bugprone-reserved-identifier)
extern "C" const char* __asan_default_options() {
  return "max_allocation_size_mb=512:handle_abort=1:detect_stack_use_after_return=0:detect_leaks=0";
}

namespace wakedb {
namespace {

struct TargetRun {
  const FuzzTarget* target = nullptr;
  std::optional<uint16_t> replaced_index;
  std::string_view replacement;
  size_t payload_count = 0;
  bool has_failed_step = false;
  // Numbered in order of appearance, because a variant can be an address.
  std::map<std::string_view, std::map<uint64_t, size_t>> variant_numbers;
  std::map<std::string, std::vector<std::string>> seed_inputs;
};

TargetRun current_run;

void RunTarget(TargetRun run) {
  spdlog::set_level(spdlog::level::critical);
  current_run = std::move(run);
  current_run.target->run();
}

}  // namespace

std::string InterceptPayload(std::string_view kind, std::string_view payload, uint64_t variant) {
  if (!current_run.target->kinds.contains(kind)) return std::string(payload);
  const size_t index = current_run.payload_count++;
  if (!current_run.replaced_index) {
    auto& numbers = current_run.variant_numbers[kind];
    const size_t number = numbers.try_emplace(variant, numbers.size()).first->second;
    std::string& input = current_run.seed_inputs[fmt::format("{}/{}", kind, number)].emplace_back();
    AppendFixed<uint16_t>(input, index);
    input += payload;
  }
  return std::string(index == current_run.replaced_index ? current_run.replacement : payload);
}

bool HasReplacedPayload() {
  return current_run.replaced_index && *current_run.replaced_index < current_run.payload_count;
}

void CheckStep(bool has_succeeded, std::string_view step, std::string_view response) {
  current_run.has_failed_step |= !has_succeeded;
  if (has_succeeded || HasReplacedPayload()) return;
  fmt::print(stderr, "step {:?} failed without a mutation: {:?}\n", step, response);
  std::abort();
}

std::map<std::string, std::vector<std::string>> RecordSeedInputs(const FuzzTarget& target) {
  RunTarget({&target});
  for (const std::string_view kind : target.kinds) {
    if (current_run.variant_numbers.contains(kind)) continue;
    fmt::print(stderr, "the target produced no payload of kind {}\n", kind);
    std::abort();
  }
  return std::move(current_run.seed_inputs);
}

bool RunInput(const FuzzTarget& target, std::string_view input) {
  ByteReader reader(input);
  const auto index = reader.ReadFixed<uint16_t>();
  RunTarget({&target, index, reader.GetRemaining()});
  return !current_run.has_failed_step;
}

// CMakeLists.txt defines these macros as mangled names, and passes them to the linker's --wrap.
decltype(EncodeEnvelope) EncodeRealEnvelope asm("__real_" ENCODE_ENVELOPE);
decltype(EncodeEnvelope) EncodeInterceptedEnvelope asm("__wrap_" ENCODE_ENVELOPE);
std::string EncodeInterceptedEnvelope(const ObjectFormat& format, std::string_view payload) {
  return EncodeRealEnvelope(format, InterceptPayload(format.magic, payload));
}

std::string CompressRealBytes(std::string_view, int) asm("__real_" COMPRESS_BYTES);
std::string CompressInterceptedBytes(std::string_view, int) asm("__wrap_" COMPRESS_BYTES);
std::string CompressInterceptedBytes(std::string_view bytes, int level) {
  const auto call_site = reinterpret_cast<uintptr_t>(__builtin_return_address(0));
  return CompressRealBytes(InterceptPayload("compressed", bytes, call_site), level);
}

decltype(AppendFrame) AppendRealFrame asm("__real_" APPEND_FRAME);
decltype(AppendFrame) AppendInterceptedFrame asm("__wrap_" APPEND_FRAME);
void AppendInterceptedFrame(std::string& output, const Frame& frame) {
  std::string fields = {static_cast<char>(frame.type), static_cast<char>(frame.method)};
  AppendVarint(fields, frame.stream_number);
  fields += frame.payload;
  const bool is_message = frame.type == FrameType::kMessage && !frame.payload.empty();
  const uint8_t subtype = is_message ? frame.payload.front() : frame.method;
  fields = InterceptPayload("peer frame", fields, std::to_underlying(frame.type) << 8 | subtype);

  ByteReader reader(fields);
  Frame replaced{.type = static_cast<FrameType>(reader.ReadFixed<uint8_t>())};
  replaced.method = reader.ReadFixed<uint8_t>();
  replaced.stream_number = reader.ReadVarint();
  replaced.payload = reader.GetRemaining();
  AppendRealFrame(output, replaced);
}

}  // namespace wakedb
