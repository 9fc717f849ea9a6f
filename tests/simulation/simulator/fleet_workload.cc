#include "tests/simulation/simulator/fleet_workload.h"

#include <spdlog/spdlog.h>

#include "database/common/catalog_entry.h"
#include "tests/simulation/simulator/random_choice.h"

namespace wakedb {
namespace {

constexpr size_t kTenantCount = 3;
// The store's timestamps are rounded to seconds.
constexpr WallTime::duration kExpiryTolerance = 2s;
const std::string kPrefix = "fleet-";
// No tenant changes it, and only jobs that delete nothing select it.
const std::string kStableName = kPrefix + "stable";
const Labels kClosedLabels = {{"account", "closed"}};
const Labels kOpenLabels = {{"account", "open"}};

struct JobRecord {
  FleetJobRequest request;
  // When a response first showed that it had ended.
  TimePoint end_time = kNoDeadline;
};

// What the tenants and the operator share.
struct Fleet {
  Workload& workload;
  const Schedule& schedule;
  std::list<JobRecord> jobs;
  // Each change of settings has its own `max_size_bytes`, which identifies it.
  uint64_t last_size_bytes = kGiB;

  // Waits until a node is running.
  std::string DrawNodeId() const {
    for (;; SleepFor(50ms)) {
      std::string node_id = DrawElement(workload.cluster.ListNodeIds());
      if (workload.cluster.IsRunning(node_id)) return node_id;
    }
  }

  // Reports an error that no fault, deletion or protection explains.
  template <typename Result>
  Result CheckOutcome(std::string_view operation, const std::string& name, Result result) const {
    spdlog::info("{} database={} outcome={:?}", operation, name,
                 result ? "ok" : result.error().message);
    if (result) {
      ++workload.event_counts[std::string(operation)];
    } else if (!result.HasError(ErrorCode::kAlreadyExists)) {
      workload.checker.CheckError({name}, result.error());
    }
    return result;
  }

  template <typename Method, typename... Arguments>
  auto CallDatabase(std::string_view operation, Method method, const std::string& name,
                    const Arguments&... arguments) const {
    return CheckOutcome(
        operation, name,
        workload.cluster.CallAdministration(DrawNodeId(), method, name, arguments...));
  }

  Result<QueryResult> ExecuteSql(const std::string& name,
                                 const std::vector<std::string>& statements) const {
    return CheckOutcome("fleet_query", name,
                        TestCluster::Client(workload.cluster, DrawNodeId(), name)
                            .SendRequest({MakeProgram(statements)}));
  }
};

bool HasSettings(const DatabaseStatus& status, const DatabaseSettings& settings) {
  const DatabasePolicy& policy = status.policy;
  return status.primary_region == settings.primary_region &&
         status.transaction_mode == settings.transaction_mode &&
         policy.idle_timeout == *settings.idle_timeout &&
         policy.retention_period == *settings.retention_period &&
         policy.has_delete_protection == settings.has_delete_protection &&
         policy.expiry_time == *settings.expiry_time &&
         policy.is_read_only == settings.is_read_only && policy.labels == settings.labels;
}

// Sends one change of settings at a time to one name, and creates its database again after a
// deletion.
class Tenant {
 public:
  Tenant(Fleet& fleet, std::string name) : fleet_(fleet), name_(std::move(name)) {}

  void RunOperations() {
    while (fleet_.schedule.WaitForNextEvent(200ms)) {
      if (!database_id_) {
        CreateDatabase();
      } else if (DrawOneIn(2)) {
        ChangeSettings();
      } else if (DrawOneIn(2)) {
        WriteRow();
      } else {
        InspectDatabase();
      }
    }
  }

  void InspectDatabase() {
    const auto status =
        fleet_.CallDatabase("fleet_inspect", &Administration::InspectDatabase, name_);
    if (status.HasError(ErrorCode::kNotFound) && database_id_) CheckDeletion();
    if (!status) return;
    if (database_id_.value_or(status->token.database_id) != status->token.database_id)
      ReportViolation("it has another id");
    database_id_ = status->token.database_id;
    if (std::ranges::none_of(possible_settings_, std::bind_front(HasSettings, *status)))
      ReportViolation("it has settings that an acknowledged change has replaced");
    if (std::ranges::count(possible_settings_, status->max_size_bytes,
                           &DatabaseSettings::max_size_bytes) > 0)
      return;
    const auto is_cause = [&](const FleetJobRequest& request) {
      return request.settings.max_size_bytes == status->max_size_bytes;
    };
    if (!HasPossibleJob(is_cause))
      ReportViolation("a job that had ended or did not match has patched it");
  }

 private:
  void ReportViolation(std::string_view description) const {
    fleet_.workload.checker.ReportViolation(
        fmt::format("outdated condition: {}: {}", name_, description));
  }

  // Sets every field, so that an acknowledgement leaves one possible state.
  DatabaseSettings DrawSettings() {
    const auto draw_duration = [](Duration duration) {
      return DrawOneIn(2) ? std::optional(duration) : std::nullopt;
    };
    const WallTime expiry_time = GetWallTime() + DrawValue<WallTime::duration>({-3s, 1s, 1h});
    if (primary_region_.empty() || DrawOneIn(8))
      primary_region_ = DrawElement(fleet_.workload.options.regions);
    return {
        .primary_region = primary_region_,
        .max_size_bytes = ++fleet_.last_size_bytes,
        .transaction_mode = DrawValue({TransactionMode::kLocking, TransactionMode::kConcurrent}),
        .idle_timeout = draw_duration(100ms),
        .retention_period = draw_duration(1s),
        .has_delete_protection = DrawOneIn(4),
        .expiry_time = DrawOneIn(5) ? std::optional(expiry_time) : std::nullopt,
        .is_read_only = DrawOneIn(5),
        .labels = DrawOneIn(2) ? kClosedLabels : kOpenLabels};
  }

  void CreateDatabase() {
    possible_settings_.push_back(DrawSettings());
    const auto created = fleet_.CallDatabase("fleet_create", &Administration::CreateDatabase, name_,
                                             possible_settings_.back());
    if (created) database_id_ = created->token.database_id;
    // An earlier attempt has succeeded.
    if (created.HasError(ErrorCode::kAlreadyExists)) InspectDatabase();
  }

  void ChangeSettings() {
    TaskGroup requests;
    // The owner delays a deletion or a release for it.
    if (DrawOneIn(3)) {
      requests.SpawnTask([&] {
        TestCluster::Client client(fleet_.workload.cluster, fleet_.DrawNodeId(), name_);
        if (client.ExecuteSql({"BEGIN IMMEDIATE"})) SleepFor(DrawDuration(1s));
      });
      SleepFor(DrawDuration(500ms));
    }
    if (DrawOneIn(6)) {
      requests.SpawnTask([&] { DeleteDatabase(); });
      SleepFor(DrawDuration(300ms));
    }
    const DatabaseSettings settings = possible_settings_.emplace_back(DrawSettings());
    const TimePoint send_time = GetTime();
    const auto updated =
        fleet_.CallDatabase("fleet_update", &Administration::UpdateDatabase, name_, settings);
    requests.JoinAll();
    if (updated) {
      possible_settings_ = {settings};
      change_time_ = send_time;
    }
    if (updated.HasError(ErrorCode::kNotFound)) CheckDeletion();
  }

  void DeleteDatabase() {
    const Status deleted = fleet_.CheckOutcome(
        "fleet_delete", name_,
        fleet_.workload.cluster.DeleteDatabase(fleet_.DrawNodeId(), name_, DrawOneIn(2)));
    is_deletion_requested_ |= !deleted.HasError(ErrorCode::kAlreadyExists);
  }

  void WriteRow() {
    const auto result =
        fleet_.ExecuteSql(name_, {fmt::format("PRAGMA user_version = {}", ++write_count_)});
    if (result.HasError(ErrorCode::kNotFound)) CheckDeletion();
    if (!result) return;
    const std::string& error_code = result->steps.at(0).error_code;
    if (!error_code.empty() && error_code != "SQLITE_READONLY") return;
    if (std::ranges::count(possible_settings_, !error_code.empty(),
                           &DatabaseSettings::is_read_only) == 0)
      ReportViolation("a write has ignored the last change of read_only");
  }

  // Whether such a job may have been running since the last acknowledged change, and selects
  // settings that the database may have had since then.
  bool HasPossibleJob(const std::function<bool(const FleetJobRequest&)>& is_cause) const {
    return std::ranges::any_of(fleet_.jobs, [&](const JobRecord& job) {
      const auto is_selected = [&](const DatabaseSettings& settings) {
        return job.request.selector.Matches(name_, *settings.primary_region, *settings.labels);
      };
      return job.end_time >= change_time_ && is_cause(job.request) &&
             std::ranges::any_of(possible_settings_, is_selected);
    });
  }

  Result<std::optional<Manifest>> ReadTombstone() const {
    const Workload& workload = fleet_.workload;
    RegionalStores stores;
    for (const std::string& region : workload.options.regions) {
      stores.stores_by_region[region] =
          CreateScheduledStore({std::shared_ptr<void>(), &workload.cluster.GetBucket(region)});
    }
    stores.default_store = stores.stores_by_region.at(workload.options.regions.front());
    return FindTombstone(stores, name_, {GetTime() + 5s});
  }

  // A tombstone has the settings of the manifest that it replaced.
  void CheckDeletion() {
    const auto tombstone = ReadTombstone();
    if (!tombstone) return;
    if (!*tombstone) return ReportViolation("it is missing without a tombstone");
    ++fleet_.workload.event_counts["checked_deletion"];
    const Manifest& manifest = **tombstone;
    const DatabasePolicy& policy = manifest.policy;
    const auto is_cause = [&](const FleetJobRequest& request) {
      return request.kind >= FleetJobKind::kDelete &&
             request.selector.Matches(name_, manifest.primary_region, policy.labels);
    };
    const bool has_expired =
        policy.expiry_time && *policy.expiry_time <= GetWallTime() + kExpiryTolerance;
    if (policy.has_delete_protection) ReportViolation("it was deleted with delete_protection");
    if (!is_deletion_requested_ && !has_expired && !HasPossibleJob(is_cause))
      ReportViolation("it was deleted without a request, an expiry or a running job that matches");
    database_id_.reset();
    possible_settings_.clear();
    is_deletion_requested_ = false;
    change_time_ = GetTime();
  }

  Fleet& fleet_;
  const std::string name_;
  std::string primary_region_;
  std::optional<DatabaseId> database_id_;
  // The last acknowledged settings, and those that were sent later.
  std::vector<DatabaseSettings> possible_settings_;
  // The manifest was replaced after this time.
  TimePoint change_time_ = TimePoint::min();
  // A deletion was sent, and not refused.
  bool is_deletion_requested_ = false;
  uint32_t write_count_ = 0;
};

FleetJobRequest DrawJobRequest(Fleet& fleet) {
  using enum FleetJobKind;
  FleetJobRequest request{.kind = DrawValue({kMigrate, kPatch, kPatch, kDelete, kPurge}),
                          .selector = {kPrefix},
                          .concurrency = DrawValue<uint64_t>({1, 8})};
  if (request.kind >= kDelete || DrawOneIn(3)) request.selector.labels = kClosedLabels;
  if (DrawOneIn(5)) request.selector.region = DrawElement(fleet.workload.options.regions);
  if (request.kind == kPatch) request.settings.max_size_bytes = ++fleet.last_size_bytes;
  if (request.kind == kMigrate) {
    const std::string name = fmt::format("migration-{}", fleet.jobs.size());
    request.migration = {
        name,
        fmt::format("CREATE TABLE IF NOT EXISTS applied (name); INSERT INTO applied VALUES ('{}')",
                    name)};
  }
  return request;
}

// No other job that selects the stable database may be running.
void CheckEffect(Fleet& fleet, const FleetJobRequest& request) {
  bool has_effect = true;
  if (request.kind == FleetJobKind::kPatch) {
    const auto status =
        fleet.CallDatabase("fleet_inspect", &Administration::InspectDatabase, kStableName);
    has_effect = !status || status->max_size_bytes == request.settings.max_size_bytes;
  } else {
    const auto result = fleet.ExecuteSql(
        kStableName,
        {fmt::format("SELECT count(*) FROM applied WHERE name = '{}'", request.migration.name)});
    has_effect = !result || (result->steps.at(0).error_code.empty() && result->GetInteger() == 1);
  }
  if (!has_effect)
    fleet.workload.checker.ReportViolation("wrong job result: a job has not had its effect once");
}

// Runs one job at a time, unless the start of one has an unknown outcome.
void RunJobs(Fleet& fleet) {
  TestCluster& cluster = fleet.workload.cluster;
  const auto create_stable = [&] {
    return fleet.CallDatabase("fleet_create", &Administration::CreateDatabase, kStableName,
                              DatabaseSettings());
  };
  bool checks_effects = create_stable().has_value();
  while (fleet.schedule.WaitForNextEvent(100ms)) {
    JobRecord& record = fleet.jobs.emplace_back(DrawJobRequest(fleet));
    const FleetJobRequest& request = record.request;
    Result<Job> job = fleet.CheckOutcome(
        "start_job", kPrefix,
        cluster.CallAdministration(fleet.DrawNodeId(), &Administration::StartJob, request));
    checks_effects &= job.has_value();
    if (!job) continue;
    // A purge waits for a grace period, and a migration of a region without nodes for two minutes.
    const TimePoint cancel_time = GetTime() + DrawDuration(DrawValue<Duration>({1s, 6s}));
    for (const JobId id = job->id; !job || job->IsRunning();) {
      SleepFor(50ms);
      job = cluster.CallAdministration(
          fleet.DrawNodeId(),
          GetTime() < cancel_time ? &Administration::InspectJob : &Administration::CancelJob, id);
    }
    record.end_time = GetTime();
    const bool is_cancelled = job->state == JobState::kCancelled;
    spdlog::info("job_ended kind={} state={}", std::to_underlying(request.kind),
                 std::to_underlying(job->state));
    ++fleet.workload.event_counts[is_cancelled ? "cancelled_job" : "finished_fleet_job"];
    if (!is_cancelled && job->done_count + job->failed_count != job->total_count)
      fleet.workload.checker.ReportViolation(
          "wrong job result: the counts differ from total_count");
    if (checks_effects && job->state == JobState::kSucceeded &&
        request.selector == DatabaseSelector{kPrefix})
      CheckEffect(fleet, request);
  }
}

}  // namespace

void RunFleetWorkload(Workload& workload, const Schedule& schedule) {
  Fleet fleet{workload, schedule};
  std::list<Tenant> tenants;
  TaskGroup tasks;
  for (size_t index = 0; index < kTenantCount; ++index) {
    Tenant& tenant = tenants.emplace_back(fleet, kPrefix + std::to_string(index));
    tasks.SpawnTask([&tenant] { tenant.RunOperations(); });
  }
  RunJobs(fleet);
  tasks.JoinAll();
  // For the actions of nodes that resume when the faults end.
  SleepFor(10s);
  for (Tenant& tenant : tenants) tenant.InspectDatabase();
}

}  // namespace wakedb
