#include "bench/scenarios/returning_plan.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "bench/core/arrivals.h"
#include "bench/core/distribution.h"
#include "bench/dataset/random.h"

namespace wakedb::bench {
namespace {

using enum OperationKind;

// One database in this many is busy, and the busy ones make kBusyShare of all sessions.
constexpr size_t kBusyDivisor = 5;
constexpr double kBusyShare = 0.85;
// Of the logarithm of the visit rates within the busy and within the other databases.
constexpr double kRateDeviation = 0.5;
constexpr double kTimerDatabaseShare = 0.3;
constexpr double kTimerSessionShare = 0.1;

constexpr double kMeanStepCount = 5;
constexpr size_t kMaxStepCount = 12;
constexpr double kNewKeyShare = 0.15;
constexpr double kInteractiveShare = 0.1;
constexpr Duration kMaxThinkTime = 100ms;

// The reads and the write of the wake storm, in its proportions.
constexpr OperationKind kKinds[] = {kIndexLookup, kPrimaryKeyLookup, kList,  kJoin,
                                    kRange,       kPageLoad,         kInsert};

class DatabasePlanner {
 public:
  DatabasePlanner(const ReturningFleetOptions& options, size_t database_index, uint64_t seed)
      : options_(options), database_index_(database_index), random_(seed) {}

  void AddVisits(double rate) {
    const double mean_extra_gap = std::max(1 / rate - options_.min_gap_seconds, 1e-3);
    const auto draw_gap = [&] {
      return options_.min_gap_seconds + mean_extra_gap * std::exponential_distribution()(random_);
    };
    // The process starts before the run, so that the run's first seconds have the full rate.
    for (double time = -DrawUniform() / rate - draw_gap(); time < GetEnd(); time += draw_gap())
      AddSession(time, /*is_timer=*/false);
  }

  void AddTimers(double period_seconds) {
    if (DrawUniform() >= kTimerDatabaseShare) return;
    const bool is_aligned = DrawUniform() < 0.5;
    for (double time = period_seconds * (is_aligned ? 0.5 : DrawUniform()); time < GetEnd();
         time += period_seconds) {
      AddSession(time, /*is_timer=*/true);
    }
  }

  std::vector<PlannedSession> FinishSessions() {
    std::ranges::sort(sessions_, {}, &PlannedSession::start_time);
    for (PlannedSession& session : sessions_) {
      const size_t extra_count = std::geometric_distribution<size_t>(1 / kMeanStepCount)(random_);
      session.steps.resize(std::min(1 + extra_count, kMaxStepCount));
      std::ranges::generate(session.steps, [&] { return DrawStep(); });
      session.steps.front().think_time = {};
    }
    return std::move(sessions_);
  }

 private:
  double GetEnd() const { return options_.warmup_seconds + options_.seconds; }
  double DrawUniform() { return std::uniform_real_distribution()(random_); }

  void AddSession(double time, bool is_timer) {
    if (time >= 0) sessions_.push_back({database_index_, ToDuration(time), is_timer});
  }

  // A key's popularity is inversely proportional to its age, so the popular keys drift.
  SessionStep DrawStep() {
    static const Distribution kinds({30, 30, 20. / 3, 20. / 3, 20. / 3, 10, 10});
    SessionStep step{.kind = kKinds[kinds.SelectIndex(random_())],
                     .is_new_key = keys_.empty() || DrawUniform() < kNewKeyShare,
                     .think_time = std::chrono::round<Duration>(kMaxThinkTime * DrawUniform())};
    if (step.is_new_key) keys_.push_back(random_());
    const size_t age = step.is_new_key ? 1 : std::pow(keys_.size() + 1, DrawUniform());
    step.key = keys_[keys_.size() - std::min(age, keys_.size())];
    step.is_interactive = step.kind == kInsert && DrawUniform() < kInteractiveShare;
    return step;
  }

  const ReturningFleetOptions& options_;
  const size_t database_index_;
  std::mt19937_64 random_;
  std::vector<PlannedSession> sessions_;
  // Oldest first.
  std::vector<uint64_t> keys_;
};

// Returns each database's visits per second.
std::vector<double> DrawVisitRates(const ReturningFleetOptions& options, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::lognormal_distribution<double> weights(0, kRateDeviation);
  std::vector<double> rates(options.database_count);
  double weight_sums[2] = {};
  for (size_t index = 0; index < rates.size(); ++index)
    weight_sums[index % kBusyDivisor == 0] += rates[index] = weights(random);
  const double busy_share = kBusyShare - kTimerSessionShare / kBusyDivisor;
  const double shares[2] = {1 - kTimerSessionShare - busy_share, busy_share};
  for (size_t index = 0; index < rates.size(); ++index) {
    const bool is_busy = index % kBusyDivisor == 0;
    rates[index] *= options.rate * shares[is_busy] / weight_sums[is_busy];
  }
  return rates;
}

}  // namespace

std::vector<PlannedSession> PlanReturningFleet(const ReturningFleetOptions& options,
                                               uint64_t seed) {
  const std::vector<double> rates = DrawVisitRates(options, seed);
  const double timer_period_seconds =
      kTimerDatabaseShare * options.database_count / (kTimerSessionShare * options.rate);
  std::vector<PlannedSession> sessions;
  for (size_t index = 0; index < rates.size(); ++index) {
    DatabasePlanner planner(options, index, HashNumber(seed, index));
    planner.AddVisits(rates[index]);
    planner.AddTimers(timer_period_seconds);
    std::ranges::move(planner.FinishSessions(), std::back_inserter(sessions));
  }
  std::ranges::stable_sort(sessions, {}, &PlannedSession::start_time);
  return sessions;
}

double ComputeBusiestFifthShare(const std::vector<PlannedSession>& sessions,
                                size_t database_count) {
  std::vector<size_t> counts(database_count);
  for (const PlannedSession& session : sessions) ++counts[session.database_index];
  std::ranges::sort(counts, std::greater());
  return std::accumulate(counts.begin(), counts.begin() + database_count / kBusyDivisor, 0.0) /
         sessions.size();
}

}  // namespace wakedb::bench
