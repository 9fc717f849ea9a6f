#include "server/request_metrics.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "base/log_rate_limiter.h"
#include "base/metrics.h"
#include "runtime/runtime.h"
#include "server/json_writer.h"

namespace wakedb {
namespace {

constexpr const char* kEndpointNames[] = {"pipeline", "cursor", "websocket", "admin", "other"};
static_assert(std::size(kEndpointNames) == std::to_underlying(Endpoint::kMaxValue) + 1);

prometheus::Histogram& GetLatencyHistogram(size_t endpoint_index) {
  return RegisterLatencyHistogram("wakedb_request_duration_seconds", "Latency of client requests.",
                                  {{"endpoint", kEndpointNames[endpoint_index]}});
}

void RecordError(const Error& error, uint64_t request_id) {
  static const auto counters = [] {
    std::array<prometheus::Counter*, std::to_underlying(ErrorCode::kMaxValue) + 1> registered{};
    for (size_t index = 0; index < registered.size(); ++index) {
      const auto code = static_cast<ErrorCode>(index);
      const prometheus::Labels labels{{"code", std::string(GetErrorCodeName(code))}};
      registered[index] =
          IsRetryable(code)
              ? &RegisterCounter("wakedb_request_refusals_total",
                                 "Client requests refused with a retryable error.", labels)
              : &RegisterCounter("wakedb_request_errors_total",
                                 "Failed client requests, except refusals and SQL errors.", labels);
    }
    return registered;
  }();
  counters[std::to_underlying(error.code)]->Increment();
  if (error.code == ErrorCode::kCorrupt || error.code == ErrorCode::kInternal) {
    spdlog::error("request_failed code={} message={} request_id={:016x}",
                  GetErrorCodeName(error.code), QuoteExcerpt(error.message), request_id);
  } else if (IsRetryable(error.code) || error.code == ErrorCode::kOutcomeUnknown) {
    static LogRateLimiter limiter;
    if (const auto suppressed_count = limiter.AdmitLine(GetErrorCodeName(error.code), GetTime())) {
      spdlog::info("request_unserved code={} message={} request_id={:016x} suppressed={}",
                   GetErrorCodeName(error.code), QuoteExcerpt(error.message), request_id,
                   *suppressed_count);
    }
  }
}

}  // namespace

RequestMetrics::RequestMetrics() : workers_(GetRuntime().GetWorkerCount()) {
  const prometheus::ClientMetric metric = GetLatencyHistogram(0).Collect();
  for (const auto& bucket : metric.histogram.bucket) bucket_bounds_.push_back(bucket.upper_bound);
}

void RequestMetrics::RecordRequest(Endpoint endpoint, TimePoint start_time, const Status& status,
                                   uint64_t request_id) {
  if (!status) RecordError(status.error(), request_id);
  const double seconds = ToSeconds(GetTime() - start_time);
  const size_t bucket_index =
      std::ranges::lower_bound(bucket_bounds_, seconds) - bucket_bounds_.begin();
  WorkerCounts& worker = workers_[GetRuntime().GetWorkerIndex()];
  const std::lock_guard lock(worker.mutex);
  Latencies& latencies = worker.latencies_by_endpoint[std::to_underlying(endpoint)];
  latencies.bucket_counts.resize(bucket_bounds_.size());
  ++latencies.bucket_counts[bucket_index];
  latencies.total_seconds += seconds;
}

void RequestMetrics::RecordFailure(const Error& error, uint64_t request_id) {
  RecordError(error, request_id);
}

void RequestMetrics::PublishCounts() {
  for (size_t index = 0; index < std::size(kEndpointNames); ++index) {
    prometheus::Histogram& histogram = GetLatencyHistogram(index);
    prometheus::Counter& counter = RegisterCounter("wakedb_requests_total", "Client requests.",
                                                   {{"endpoint", kEndpointNames[index]}});
    for (WorkerCounts& worker : workers_) {
      const std::lock_guard lock(worker.mutex);
      const auto [counts, total_seconds] = std::exchange(worker.latencies_by_endpoint[index], {});
      if (counts.empty()) continue;
      histogram.ObserveMultiple(counts, total_seconds);
      counter.Increment(std::reduce(counts.begin(), counts.end()));
    }
  }
}

}  // namespace wakedb
