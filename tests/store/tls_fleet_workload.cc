#include "tests/store/tls_fleet_workload.h"

#include <cmath>
#include <ranges>

#include "http/server.h"
#include "runtime/simulation/simulation.h"
#include "runtime/sync.h"
#include "store/delayed_store.h"
#include "store/partitioned_keys.h"
#include "store/s3_store.h"
#include "store/scale_duration.h"

namespace wakedb {
namespace {

constexpr Duration kWarmUpDuration = 8s;
constexpr Duration kNormalDuration = 4s;
constexpr Duration kCommitTimeout = 10s;
constexpr Duration kReadTimeout = 60s;
constexpr Duration kHandshakeDelay = 10ms;
constexpr size_t kBlockBytes = 4 * kKiB;

Duration DrawExponentialDuration(Duration mean) {
  return ScaleDuration(mean, -std::log(static_cast<double>(1 + GenerateRandom() % 100000) / 1e5));
}

// Encrypts nothing. A handshake ends at the time that `start_handshake` returns.
class QueueingTls final : public TlsContext {
 public:
  explicit QueueingTls(std::function<TimePoint()> start_handshake)
      : start_handshake_(std::move(start_handshake)) {}

  Result<std::unique_ptr<Socket>> HandshakeAsClient(std::unique_ptr<Socket> socket,
                                                    const std::string&,
                                                    TimePoint deadline) override {
    const TimePoint end_time = start_handshake_();
    SleepUntil(std::min(end_time, deadline));
    if (end_time > deadline) return MakeError(ErrorCode::kTimeout, "the handshake timed out");
    return socket;
  }
  Result<std::unique_ptr<Socket>> HandshakeAsServer(std::unique_ptr<Socket> socket,
                                                    TimePoint) override {
    return socket;
  }

 private:
  const std::function<TimePoint()> start_handshake_;
};

class TlsFleet {
 public:
  explicit TlsFleet(const TlsFleetWorkload& workload) : workload_(workload) {
    result_.trigger_seconds.resize(workload.trigger_duration / 1s);
    result_.later_seconds.resize(workload.duration / 1s);
    for (size_t index = 0; index < workload.local_node_count; ++index)
      local_nodes_.push_back(CreateNode({}));
    for (size_t index = 0; index < workload.remote_node_count; ++index)
      remote_nodes_.push_back(CreateNode(20ms * (1 + index % 11)));
  }

  TlsFleetResult RunFleet() {
    const HttpServerOptions options{
        .address = {"main", 8000},
        .max_connection_count = SIZE_MAX,
        .idle_timeout = 5s,
        .should_close_connection = [](size_t number, int) { return number == 100; }};
    const auto server =
        StartHttpServer(options, std::bind_front(&TlsFleet::HandleRequest, this)).value();
    TaskGroup tasks;
    for (; GetTime() < end_time_; SleepFor(DrawExponentialDuration(GetMeanInterval())))
      tasks.SpawnTask([this] { RunRequest(); });
    tasks.JoinAll();
    SleepFor(10min);  // Attempts outlive their requests.
    return result_;
  }

 private:
  std::shared_ptr<ObjectStore> CreateNode(Duration round_trip) {
    const bool is_remote = round_trip > Duration::zero();
    const auto start_handshake = [this, round_trip] {
      ++GetSecond(GetTime()).handshake_count;
      return QueueWork(workload_.handshake_cpu_time) + kHandshakeDelay + 2 * round_trip;
    };
    auto store = CreateS3Store({.bucket = "bucket",
                                .endpoint = "https://main:8000",
                                .credentials = {"access-key", "secret-key"},
                                .tls = std::make_shared<QueueingTls>(start_handshake),
                                .is_remote = is_remote})
                     .value();
    if (is_remote) store = CreateDelayedStore(store, round_trip);
    return CreateScheduledStore(store, {.is_remote = is_remote});
  }

  bool IsTriggered() const { return GetTime() >= trigger_time_ && GetTime() < trigger_end_time_; }

  // Returns when the store has finished the work.
  TimePoint QueueWork(Duration cpu_time) {
    const bool is_paused = IsTriggered() && workload_.load_factor == 1;
    return idle_time_ = std::max(idle_time_, is_paused ? trigger_end_time_ : GetTime()) + cpu_time;
  }

  Duration GetMeanInterval() const {
    // A sudden start would itself be a trigger.
    const double ramp = std::clamp(ToSeconds(GetTime() - start_time_) / 5, 0.1, 1.0);
    const double factor = IsTriggered() ? workload_.load_factor : ramp;
    return ScaleDuration(workload_.request_cpu_time, 1 / (workload_.utilization * factor));
  }

  TlsFleetSecond& GetSecond(TimePoint time) {
    if (time < trigger_time_ - kNormalDuration || time >= end_time_) return ignored_second_;
    if (time < trigger_time_) return result_.normal;
    return time < trigger_end_time_ ? result_.trigger_seconds.at((time - trigger_time_) / 1s)
                                    : result_.later_seconds.at((time - trigger_end_time_) / 1s);
  }

  void HandleRequest(HttpExchange& exchange) {
    if (!exchange.ReadBody(kMiB)) return;
    ++GetSecond(GetTime()).attempt_count;
    SleepUntil(QueueWork(workload_.request_cpu_time) + 15ms + DrawExponentialDuration(15ms));
    const HttpHeaderView headers[] = {{"ETag", "\"etag\""}};
    exchange.SendResponse(200, headers, "bytes");
  }

  static std::string DrawKey() { return MakePartitionedKey(GenerateUniqueId().ToString()); }

  void RunRequest() {
    const TimePoint start_time = GetTime();
    const bool is_commit = GenerateRandom() % 12 == 0;
    const bool is_remote = !is_commit && !remote_nodes_.empty() && GenerateRandom() % 5 == 0;
    const auto& nodes = is_remote ? remote_nodes_ : local_nodes_;
    ObjectStore& store = *nodes[GenerateRandom() % nodes.size()];
    const StoreContext context{
        .deadline = start_time + (is_commit ? kCommitTimeout : kReadTimeout),
        .priority = is_commit ? StorePriority::kCommit : StorePriority::kQuery,
        .tenant = 1 + GenerateRandom() % 20,
        .is_steady_state = true};
    const bool is_ok =
        is_commit
            ? store.PutObject(DrawKey(), ShareBytes("slot"), PutCondition::RequireAbsent(), context)
                  .has_value()
            : store.GetObject(DrawKey(), ByteRange{0, kBlockBytes}, context).has_value();
    GetSecond(GetTime()).success_count += is_ok;
    LatencySamples& samples = GetSecond(start_time).requests;
    if (is_ok) return samples.successes.push_back(GetTime() - start_time);
    ++samples.failure_count;
  }

  const TlsFleetWorkload workload_;
  const TimePoint start_time_ = GetTime();
  const TimePoint trigger_time_ = start_time_ + kWarmUpDuration + kNormalDuration;
  const TimePoint trigger_end_time_ = trigger_time_ + workload_.trigger_duration;
  const TimePoint end_time_ = trigger_end_time_ + workload_.duration;
  TimePoint idle_time_;
  TlsFleetResult result_;
  TlsFleetSecond ignored_second_;
  std::vector<std::shared_ptr<ObjectStore>> local_nodes_;
  std::vector<std::shared_ptr<ObjectStore>> remote_nodes_;
};

}  // namespace

size_t TlsFleetResult::GetRecoverySeconds() const {
  const double max_p99_ms = 2 * normal.requests.GetQuantileMs(0.99);
  const auto is_normal = [&](const TlsFleetSecond& second) {
    return second.requests.failure_count == 0 && second.requests.GetQuantileMs(0.99) <= max_p99_ms;
  };
  return std::ranges::distance(later_seconds | std::views::reverse |
                               std::views::drop_while(is_normal));
}

TlsFleetSecond TlsFleetResult::SumSeconds() const {
  TlsFleetSecond sum;
  for (const auto* seconds : {&trigger_seconds, &later_seconds}) {
    for (const TlsFleetSecond& second : *seconds) {
      std::ranges::copy(second.requests.successes, std::back_inserter(sum.requests.successes));
      sum.requests.failure_count += second.requests.failure_count;
      sum.handshake_count += second.handshake_count;
      sum.attempt_count += second.attempt_count;
      sum.success_count += second.success_count;
    }
  }
  return sum;
}

TlsFleetResult RunTlsFleetWorkload(const TlsFleetWorkload& workload) {
  TlsFleetResult result;
  RunSimulation(workload.seed, [&](Simulation&) { result = TlsFleet(workload).RunFleet(); });
  return result;
}

}  // namespace wakedb
