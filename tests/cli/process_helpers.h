#pragma once

#include "cli/dev/child_process.h"
#include "http/client.h"
#include "runtime/real/real_runtime.h"

namespace wakedb {

// Returns false if `condition` is still false after a timeout that only a hang reaches.
inline bool WaitUntil(const std::function<bool()>& condition) {
  for (const TimePoint deadline = GetTime() + 3min; GetTime() < deadline; SleepFor(10ms)) {
    if (condition()) return true;
  }
  return false;
}

inline std::optional<int> WaitForExit(ChildProcess& process) {
  WaitUntil([&] { return process.PollExitCode().has_value(); });
  return process.PollExitCode();
}

// The status is 0 if there is no response.
inline HttpResponse SendToUrl(const std::string& url, const HttpRequest& request) {
  const auto client = CreateHttpClient(ParseHttpUrl(url).value()).value();
  return client->SendRequest(request, kNoDeadline).value_or(HttpResponse{});
}

}  // namespace wakedb
