#include "bench/peak/awake_period.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "bench/core/arrivals.h"
#include "bench/scenarios/wake_plan.h"
#include "runtime/sync.h"

namespace wakedb::bench {
namespace {

// The burst does not wait for the wake's answer, so that the load is an open loop.
constexpr Duration kBurstDelay = 1s;
constexpr Duration kFailoverPollInterval = 100ms;
constexpr Duration kFailoverTimeout = 60s;
constexpr size_t kMinPoolSize = 8;
// One read request in this many includes the newest write that its freshness requires.
constexpr uint64_t kRequestsPerReadBack = 20;
constexpr uint64_t kMaxLoggedErrors = 20;
constexpr Duration kSlowWakeThreshold = 400ms;

}  // namespace

PeakWindow& PeakWorker::GetWindow(TimePoint scheduled_time) {
  if (scheduled_time < measurement_start) return result.ramp;
  const size_t index =
      (scheduled_time - measurement_start) / ToDuration(plan.GetOptions().window_seconds);
  return result.windows[std::min(index, result.windows.size() - 1)];
}

AwakePeriod::AwakePeriod(PeakWorker& worker, const PeriodPlan& period)
    : worker_(worker),
      plan_(worker.plan),
      period_(period),
      client_(worker.router, period.database),
      random_(period.seed),
      reads_(plan_.GetWorkingSetSize()) {}

std::vector<PeriodWrite> AwakePeriod::RunClients(TimePoint wake_time) {
  burst_start_ = wake_time + kBurstDelay;
  burst_end_ =
      std::min(worker_.end_time, burst_start_ + ToDuration(plan_.GetOptions().burst_seconds));
  TaskGroup clients;
  clients.SpawnTask([&] {
    RunClient(period_.local_read_rate, 30ms + ToDuration(0.3 * plan_.GetOptions().miss_share),
              [&](TimePoint time) { SendRead(period_.home_region, time); });
  });
  clients.SpawnTask([&] {
    RunClient(period_.remote_read_rate, 500ms,
              [&](TimePoint time) { SendRead(period_.remote_region, time); });
  });
  clients.SpawnTask([&] {
    RunClient(period_.write_rate, 2s, [&](TimePoint time) {
      RecordOutcome(PeakClass::kCommit, time, SendWrite(plan_.SelectWriteKey(random_()), time));
    });
  });
  // The wake uses HTTP, whose Server-Timing header shows that the database was cold.
  SendWake(wake_time);
  if (worker_.router.GetOptions().uses_websocket) client_.SwitchToWebSocket();
  MeasureFailover();
  clients.JoinAll();
  const auto writes = std::views::values(writes_);
  return {writes.begin(), writes.end()};
}

void AwakePeriod::RunClient(double rate, Duration pool_latency,
                            const std::function<void(TimePoint)>& send) {
  if (rate == 0) return;
  std::exponential_distribution<double> intervals(rate);
  Semaphore connections(kMinPoolSize + static_cast<size_t>(rate * ToSeconds(pool_latency)));
  TaskGroup requests;
  for (TimePoint time = burst_start_; (time += ToDuration(intervals(random_))) < burst_end_;) {
    SleepUntil(time);
    connections.AcquirePermit();
    requests.SpawnTask([&, time] {
      send(time);
      connections.ReleasePermit();
    });
  }
}

void AwakePeriod::MeasureFailover() {
  const RoutedNode* const node =
      worker_.router.FindPlacement(period_.home_region, period_.database);
  if (node == nullptr) return;
  for (; node->is_healthy; SleepFor(kFailoverPollInterval)) {
    if (GetTime() >= burst_end_) return;
  }
  const TimePoint failure_time = node->last_healthy_time;
  Outcome outcome;
  do {
    outcome = SendWrite(0, GetTime());
  } while ((outcome.status.HasError(ErrorCode::kOutcomeUnknown) ||
            outcome.status.HasError(ErrorCode::kTimeout)) &&
           GetTime() < failure_time + kFailoverTimeout);
  RecordOutcome(PeakClass::kFailover, failure_time, std::move(outcome));
}

void AwakePeriod::SendWake(TimePoint scheduled_time) {
  const WakeVariant& variant = kWakeVariants[period_.wake_variant_index];
  const RoutedNode* const node =
      worker_.router.FindPlacement(period_.home_region, period_.database);
  Outcome outcome{.lateness = GetTime() - scheduled_time};
  if (variant.kind == OperationKind::kInsert) {
    outcome = SendWrite(plan_.GetWorkingSetSize(), scheduled_time);
  } else {
    const std::vector<Query> queries =
        variant.kind
            ? BuildWakeOperation(*period_.dataset, variant, period_.seed).queries
            : std::vector{plan_.BuildReads(period_, plan_.SelectPreviousKey(random_()))[0]};
    for (const Query& query : queries) {
      client_.SendPipeline(period_.home_region, {{query}, QueryGrouping::kIndependent}, {},
                           scheduled_time + NodeRouter::kOperationTimeout, outcome);
      if (!outcome.status) break;
      if (!session_token_) session_token_ = outcome.token;
    }
  }
  worker_.GetWindow(scheduled_time)
      .wake_samples.push_back({{fmt::format("class {}", kPeakClassNames[variant.class_index]),
                                fmt::format("source {}", period_.dataset_index),
                                fmt::format("node {}", node == nullptr ? "none" : node->id)},
                               ToMilliseconds(GetTime() - scheduled_time),
                               ToMilliseconds(outcome.lateness),
                               outcome.retry_count,
                               outcome.timing});
  RecordOutcome(static_cast<PeakClass>(variant.class_index), scheduled_time, std::move(outcome));
}

std::optional<size_t> AwakePeriod::TakeNewKey() {
  while (next_new_key_index_ < reads_.size()) {
    if (const size_t key_index = next_new_key_index_++; plan_.IsNewKey(key_index)) return key_index;
  }
  return std::nullopt;
}

const EncodedPipeline& AwakePeriod::SelectWarmRead(Lsn required_lsn) {
  size_t key_index = plan_.SelectReadKey(random_());
  if (plan_.IsNewKey(key_index) && !reads_[key_index]) --key_index;
  if (random_() % kRequestsPerReadBack == 0 && !writes_.empty() &&
      writes_.begin()->first <= required_lsn) {
    const auto& [lsn, write] = *std::prev(writes_.upper_bound(required_lsn));
    if (const auto cached = read_backs_.find(lsn); cached != read_backs_.end())
      return cached->second;
    std::vector<Query> queries = plan_.BuildReads(period_, key_index);
    queries[0] = *plan_.BuildWrite(period_, write.key_index, write.write_index).read_back;
    return read_backs_.try_emplace(lsn, std::move(queries), QueryGrouping::kIndependent)
        .first->second;
  }
  std::optional<EncodedPipeline>& read = reads_[key_index];
  if (!read) read.emplace(plan_.BuildReads(period_, key_index), QueryGrouping::kIndependent);
  return *read;
}

void AwakePeriod::SendRead(size_t region_index, TimePoint scheduled_time) {
  const FreshnessLevel level = plan_.SelectFreshness(random_());
  Freshness freshness;
  if (level == FreshnessLevel::kBounded)
    freshness.max_staleness = plan_.GetOptions().max_staleness_ms * 1ms;
  if (level == FreshnessLevel::kToken && session_token_) freshness = {std::nullopt, session_token_};

  const TimePoint send_time = GetTime();
  std::optional<EncodedPipeline> cold_read;
  std::optional<size_t> new_key_index;
  if (std::bernoulli_distribution(plan_.GetOptions().miss_share)(random_)) {
    new_key_index = TakeNewKey();
    cold_read.emplace(new_key_index ? plan_.BuildReads(period_, *new_key_index)
                                    : plan_.BuildColdReads(period_, random_()),
                      QueryGrouping::kIndependent);
  }
  const EncodedPipeline& read =
      cold_read ? *cold_read
                : SelectWarmRead(acknowledgements_.GetRequiredLsn(freshness, send_time));
  Outcome outcome{.lateness = send_time - scheduled_time};
  client_.SendPipeline(region_index, read,
                       plan_.GetOptions().weakens_reads ? Freshness{1h} : freshness,
                       scheduled_time + NodeRouter::kOperationTimeout, outcome);
  if (outcome.status)
    outcome.status = acknowledgements_.CheckRead(freshness, send_time, outcome.token.lsn);
  if (outcome.status) worker_.GetWindow(scheduled_time).read_count += read.queries.size();
  const PeakClass local_class = cold_read ? PeakClass::kColdRead : PeakClass::kLocalRead;
  if (new_key_index) reads_[*new_key_index] = std::move(cold_read);
  const PeakClass remote_class = level == FreshnessLevel::kLinearizable
                                     ? PeakClass::kRemoteLinearizableRead
                                     : PeakClass::kRemoteRead;
  RecordOutcome(region_index == period_.home_region ? local_class : remote_class, scheduled_time,
                std::move(outcome));
}

Outcome AwakePeriod::SendWrite(size_t key_index, TimePoint scheduled_time) {
  const PeriodWrite write{static_cast<uint32_t>(key_index), write_count_++};
  const TimePoint send_time = GetTime();
  const Lsn previous_lsn = acknowledgements_.GetRequiredLsn({}, send_time);
  Outcome outcome{.lateness = send_time - scheduled_time};
  client_.SendPipeline(period_.home_region,
                       {plan_.BuildWrite(period_, key_index, write.write_index).queries,
                        QueryGrouping::kTransaction},
                       {}, scheduled_time + NodeRouter::kOperationTimeout, outcome);
  if (!outcome.status) return outcome;
  const Lsn lsn = outcome.token.lsn;
  if (!writes_.emplace(lsn, write).second || lsn <= previous_lsn) {
    outcome.status = MakeError(ErrorCode::kCorrupt,
                               "write acknowledged at LSN {}, expected an unused LSN above {}", lsn,
                               previous_lsn);
  }
  acknowledgements_.RecordLsn(lsn, GetTime());
  if (!session_token_ || lsn > session_token_->lsn) session_token_ = outcome.token;
  return outcome;
}

void AwakePeriod::RecordOutcome(PeakClass peak_class, TimePoint scheduled_time, Outcome outcome) {
  outcome.latency = GetTime() - scheduled_time;
  if (!outcome.status) {
    const bool is_wrong = outcome.status.HasError(ErrorCode::kCorrupt);
    if ((is_wrong ? worker_.logged_wrong_answer_count : worker_.logged_failure_count)++ <
        kMaxLoggedErrors) {
      spdlog::error("{} database={} class={} error={:?}",
                    is_wrong ? "wrong_answer" : "operation_failed", period_.database,
                    kPeakClassNames[std::to_underlying(peak_class)],
                    outcome.status.error().message);
    }
  }
  const bool is_wake = std::to_underlying(peak_class) < kWakeClassCount;
  if (peak_class == PeakClass::kFailover || (is_wake && outcome.latency > kSlowWakeThreshold)) {
    const ServerTiming& timing = outcome.timing;
    spdlog::info(
        "slow_wake database={} class={} source={} ms={:.0f} retries={} wake_ms={:.0f} "
        "pages_ms={:.0f} commit_ms={:.0f} rounds={} gets={}",
        period_.database, kPeakClassNames[std::to_underlying(peak_class)], period_.dataset_index,
        1000 * ToSeconds(outcome.latency), outcome.retry_count, timing.wake_ms, timing.pages_ms,
        timing.commit_ms, timing.round_count, timing.get_count);
  }
  worker_.GetWindow(scheduled_time).RecordOutcome(peak_class, std::move(outcome));
}

}  // namespace wakedb::bench
