#include "bench/core/measurements.h"

#include <charconv>

#include "runtime/runtime.h"

namespace wakedb::bench {
namespace {

constexpr std::pair<std::string_view, double ServerTiming::*> kTimingFields[] = {
    {"wake;dur=", &ServerTiming::wake_ms},     {"pages;dur=", &ServerTiming::pages_ms},
    {"commit;dur=", &ServerTiming::commit_ms}, {"rounds;desc=", &ServerTiming::round_count},
    {"gets;desc=", &ServerTiming::get_count},  {"cpu;dur=", &ServerTiming::cpu_ms},
    {"total;dur=", &ServerTiming::total_ms},
};

void AddTiming(ServerTiming& total, const ServerTiming& timing) {
  for (const auto& [prefix, field] : kTimingFields) total.*field += timing.*field;
}

}  // namespace

void ServerTiming::AddHeader(std::string_view header) {
  for (const auto& [prefix, field] : kTimingFields) {
    const size_t offset = header.find(prefix);
    if (offset == std::string_view::npos) continue;
    double value = 0;
    std::from_chars(header.begin() + offset + prefix.size(), header.end(), value);
    this->*field += value;
  }
}

void Measurements::RecordOutcome(const Outcome& outcome) {
  latency.RecordValue(outcome.latency.count());
  lateness.RecordValue(outcome.lateness.count());
  AddTiming(timing, outcome.timing);
  retry_count += outcome.retry_count;
  miss_count += outcome.timing.get_count > 0;
  if (outcome.status) return;
  ++(outcome.status.HasError(ErrorCode::kCorrupt) ? wrong_answer_count : failure_count);
}

void Measurements::MergeFrom(const Measurements& other) {
  latency.MergeFrom(other.latency);
  lateness.MergeFrom(other.lateness);
  AddTiming(timing, other.timing);
  retry_count += other.retry_count;
  miss_count += other.miss_count;
  failure_count += other.failure_count;
  wrong_answer_count += other.wrong_answer_count;
}

Recorder::Recorder() : workers_(GetRuntime().GetWorkerCount()) {}

void Recorder::RecordOutcome(const Outcome& outcome) {
  workers_[GetRuntime().GetWorkerIndex()].RecordOutcome(outcome);
}

Measurements Recorder::MergeWorkers() const {
  Measurements total;
  for (const Measurements& worker : workers_) total.MergeFrom(worker);
  return total;
}

}  // namespace wakedb::bench
