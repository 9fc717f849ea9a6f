#include "bench/core/node_process.h"

#include <cmath>
#include <csignal>
#include <ctime>
#include <fstream>
#include <sstream>

#include "runtime/runtime.h"

namespace wakedb::bench {
namespace {

constexpr Duration kReadinessTimeout = 500ms;
constexpr Duration kRestartTimeout = 60s;

}  // namespace

double SumMetric(const std::string& metrics, std::string_view name) {
  double sum = 0;
  std::istringstream lines(metrics);
  for (std::string line; std::getline(lines, line);) {
    if (line.substr(0, line.find_first_of("{ ")) == name)
      sum += std::strtod(&line[line.rfind(' ') + 1], nullptr);
  }
  return sum;
}

double NodeProcess::ReadCpuSeconds() const {
  clockid_t clock{};
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) return NAN;
  return time.tv_sec + time.tv_nsec / 1e9;
}

Result<double> NodeProcess::FetchMetric(std::string_view name) const {
  uint64_t retry_count = 0;
  ASSIGN_OR_RETURN(const auto response, endpoint.SendRequest({.target = "/metrics"}, retry_count));
  return SumMetric(response.body, name);
}

double NodeProcess::ReadPeakResidentBytes() const {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string word; status >> word;) {
    if (double size_kib = 0; word == "VmHWM:" && status >> size_kib) return size_kib * kKiB;
  }
  return NAN;
}

bool NodeProcess::CheckReadiness() const {
  return endpoint.CheckTarget("/readyz", kReadinessTimeout);
}

Status NodeProcess::SendSignal(int signal_number) const {
  if (pid > 1 && kill(pid, signal_number) == 0) return {};
  return MakeError(ErrorCode::kInvalidArgument, "cannot send signal {} to pid {} of node {}",
                   signal_number, pid, endpoint.GetUrl());
}

Status NodeProcess::RestartAfterExit() {
  const TimePoint deadline = GetTime() + kRestartTimeout;
  const auto wait_until = [&](std::string_view event, const auto& predicate) -> Status {
    for (; !predicate(); SleepFor(20ms)) {
      if (GetTime() < deadline) continue;
      return MakeError(ErrorCode::kTimeout, "timed out waiting for the {} of node {}: see {}",
                       event, endpoint.GetUrl(), log_path);
    }
    return {};
  };
  RETURN_IF_ERROR(wait_until(
      "exit", [&] { return child ? child->PollExitCode().has_value() : kill(pid, 0) != 0; }));
  ASSIGN_OR_RETURN(child, ChildProcess::Spawn(argv, log_path));
  pid = child->GetPid();
  return wait_until("readiness", [&] { return CheckReadiness(); });
}

}  // namespace wakedb::bench
