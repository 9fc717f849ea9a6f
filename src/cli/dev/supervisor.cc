#include "cli/dev/supervisor.h"

#include <fcntl.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "cli/dev/child_process.h"
#include "http/client.h"
#include "runtime/real/real_runtime.h"
#include "runtime/real/signals.h"

namespace wakedb {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kStartTimeout = 120s;
constexpr Duration kStopTimeout = 30s;
constexpr Duration kProbeTimeout = 3s;
constexpr Duration kPollInterval = 25ms;
constexpr size_t kLogTailSize = kKiB;

// Returns the body of a 200 response.
std::optional<std::string> FetchBody(const ProcessPlan& process, const std::string& target) {
  const auto client = CreateHttpClient({.address = process.address}).value();
  auto response = client->SendRequest({.target = target}, GetTime() + kProbeTimeout);
  if (!response || response->status != 200) return std::nullopt;
  return std::move(response->body);
}

bool IsNodeReady(const ProcessPlan& node, const ClusterPlan& plan) {
  if (!FetchBody(node, "/readyz")) return false;
  const Json body = Json::parse(FetchBody(node, "/admin/v1/nodes").value_or(""), nullptr, false);
  if (!body.contains("nodes")) return false;
  // An id alone could be a registration that a killed cluster left in the store.
  return std::ranges::all_of(plan.nodes, [&](const ProcessPlan& peer) {
    return std::ranges::any_of(body["nodes"], [&](const Json& member) {
      return member.value("peer_address", "") == peer.peer_address.ToString();
    });
  });
}

std::string FormatLogTail(const ProcessPlan& process) {
  const Result<File> file = File::Open(process.log_path, O_RDONLY);
  std::string log = file ? file->ReadAll().value_or("") : "";
  if (log.size() > kLogTailSize) log.erase(0, log.rfind('\n', log.size() - kLogTailSize) + 1);
  return fmt::format("{} ends with:\n{}", process.log_path.native(), log);
}

void PrintInstructions(const ClusterPlan& plan) {
  fmt::print("wakedb is ready. Logs are in {}. Stop it with Ctrl-C.\n\n",
             plan.store.log_path.parent_path().native());
  for (const ProcessPlan& node : plan.nodes) fmt::print("  {:<14} {}\n", node.id, node.GetUrl());
  fmt::print(R"(
Create a database and query it:

curl -X PUT {0}/admin/v1/databases/demo --json '{{"primary_region":"{1}"}}'
curl {0}/db/demo/v2/pipeline --json '{{"requests":[{{"type":"execute","stmt":{{"sql":"SELECT 6 * 7"}}}},{{"type":"close"}}]}}'

)",
             plan.nodes.front().GetUrl(), plan.nodes.front().region);
  fflush(stdout);
}

// The first region's bucket holds the catalog, so another first region would hide every database.
Status PinFirstRegion(const std::filesystem::path& directory, const std::string& region) {
  const std::filesystem::path path = directory / "first-region";
  ASSIGN_OR_RETURN(const File file, File::Open(path, O_RDONLY | O_CREAT));
  ASSIGN_OR_RETURN(const std::string pinned_region, file.ReadAll());
  if (pinned_region.empty()) return ReplaceFile(path, region);
  if (pinned_region == region) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "{} was created with {} as its first region: list it first in --regions, or set "
                   "another --data-dir",
                   directory.native(), pinned_region);
}

class Supervisor {
 public:
  Supervisor(const ClusterPlan& plan, std::filesystem::path cluster_file)
      : plan_(plan), cluster_file_(std::move(cluster_file)) {}

  Status RunCluster() {
    SpawnFiber([this] {
      for (;; ++signal_count_) WaitForTerminationSignal();
    });
    unlink(cluster_file_.c_str());
    Status status = StartChildren();
    if (status && signal_count_ == 0) status = MonitorChildren();
    // Nodes need the store to release their databases.
    for (const Child& child : children_) child.process->SendSignal(SIGCONT);
    if (!children_.empty()) StopChildren(std::span(children_).subspan(1));
    StopChildren(children_);
    unlink(cluster_file_.c_str());
    return status;
  }

 private:
  struct Child {
    const ProcessPlan& plan;
    std::unique_ptr<ChildProcess> process;
    bool is_exit_reported = false;
  };

  Status StartChild(const ProcessPlan& plan) {
    RETURN_IF_ERROR(CreateDirectories(plan.log_path.parent_path()));
    ASSIGN_OR_RETURN(auto process, ChildProcess::Spawn(plan.argv, plan.log_path));
    children_.push_back({plan, std::move(process)});
    return {};
  }

  Status StartChildren() {
    RETURN_IF_ERROR(StartChild(plan_.store));
    RETURN_IF_ERROR(
        WaitUntilReady(plan_.store, [&] { return FetchBody(plan_.store, "/_stats").has_value(); }));
    for (const ProcessPlan& node : plan_.nodes) RETURN_IF_ERROR(StartChild(node));
    for (const ProcessPlan& node : plan_.nodes) {
      RETURN_IF_ERROR(WaitUntilReady(node, [&] { return IsNodeReady(node, plan_); }));
    }
    return {};
  }

  // A signal ends the wait without an error.
  Status WaitUntilReady(const ProcessPlan& plan, const std::function<bool()>& is_ready) {
    const TimePoint deadline = GetTime() + kStartTimeout;
    for (; signal_count_ == 0 && !is_ready(); SleepFor(kPollInterval)) {
      for (const Child& child : children_) {
        if (const std::optional<int> exit_code = child.process->PollExitCode()) {
          return MakeError(ErrorCode::kInternal, "{} exited with code {} during startup. {}",
                           child.plan.id, *exit_code, FormatLogTail(child.plan));
        }
      }
      if (GetTime() > deadline) {
        return MakeError(ErrorCode::kTimeout, "{} is not ready after {} s. {}", plan.id,
                         ToSeconds(kStartTimeout), FormatLogTail(plan));
      }
    }
    return {};
  }

  std::string FormatClusterJson() const {
    Json cluster;
    for (const Child& child : children_) {
      const ProcessPlan& plan = child.plan;
      Json& entry =
          &plan == &plan_.store
              ? cluster["store"]
              : cluster["nodes"].emplace_back(Json{{"id", plan.id}, {"region", plan.region}});
      entry["url"] = plan.GetUrl();
      entry["pid"] = child.process->GetPid();
      entry["argv"] = plan.argv;
      entry["log"] = plan.log_path.native();
    }
    return cluster.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
  }

  Status MonitorChildren() {
    RETURN_IF_ERROR(ReplaceFile(cluster_file_, FormatClusterJson()));
    PrintInstructions(plan_);
    for (; signal_count_ == 0; SleepFor(kPollInterval)) {
      for (Child& child : children_) {
        const std::optional<int> exit_code = child.process->PollExitCode();
        if (!exit_code || std::exchange(child.is_exit_reported, true)) continue;
        // Unlike fmt::print, fputs does not throw if stderr is a closed pipe.
        fputs(fmt::format("wakedb: {} exited with code {}. Its log is {}\n", child.plan.id,
                          *exit_code, child.plan.log_path.native())
                  .c_str(),
              stderr);
      }
    }
    return {};
  }

  // A second signal skips the grace period.
  void StopChildren(std::span<const Child> children) const {
    for (const Child& child : children) child.process->SendSignal(SIGTERM);
    const TimePoint deadline = GetTime() + kStopTimeout;
    for (const Child& child : children) {
      for (; !child.process->PollExitCode(); SleepFor(kPollInterval)) {
        if (signal_count_ > 1 || GetTime() > deadline) child.process->SendSignal(SIGKILL);
      }
    }
  }

  const ClusterPlan& plan_;
  const std::filesystem::path cluster_file_;
  // The store, then the nodes.
  std::vector<Child> children_;
  size_t signal_count_ = 0;
};

}  // namespace

Status RunDevCluster(DevOptions options) {
  // Absolute, so that a command line in cluster.json works from any directory.
  options.data_directory = std::filesystem::current_path() / options.data_directory;
  ASSIGN_OR_RETURN(const ClusterPlan plan,
                   PlanCluster(options, std::filesystem::read_symlink("/proc/self/exe")));
  ASSIGN_OR_RETURN(const File directory_lock, File::LockDirectory(options.data_directory));
  RETURN_IF_ERROR(PinFirstRegion(options.data_directory, plan.nodes.front().region));

  BlockTerminationSignals();
  signal(SIGPIPE, SIG_IGN);
  Supervisor supervisor(plan, options.data_directory / "cluster.json");
  Status status;
  RunOnRealRuntime({}, [&] { status = supervisor.RunCluster(); });
  return status;
}

}  // namespace wakedb
