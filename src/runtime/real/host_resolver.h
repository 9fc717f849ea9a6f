#pragma once

// Internal to runtime/real.

#include <absl/base/thread_annotations.h>

#include <boost/asio/ip/address.hpp>
#include <boost/asio/thread_pool.hpp>
#include <map>
#include <vector>

#include "runtime/sync.h"

namespace wakedb {

using IpAddresses = std::vector<boost::asio::ip::address>;

// Calls getaddrinfo, which blocks the thread and cannot be interrupted. kNotFound means that the
// name does not exist.
Result<IpAddresses> LookUpHost(const std::string& host);

struct HostResolverOptions {
  // Runs on a thread of the resolver. A success has at least one address.
  std::function<Result<IpAddresses>(const std::string& host)> look_up_host = LookUpHost;
  // The use of an answer of this age starts a lookup in the background.
  Duration refresh_age = 1s;
  // An older answer is used only if that lookup fails or takes longer than `max_refresh_wait`.
  Duration max_age = 30s;
  Duration max_refresh_wait = 50ms;
};

// A DNS cache. Once a host has been resolved, a slow or failing name server no longer delays or
// fails connections to it, unless it answers that the name no longer exists. Thread-safe.
class HostResolver {
 public:
  explicit HostResolver(HostResolverOptions options = {}) : options_(std::move(options)) {}

  Result<IpAddresses> ResolveHost(const std::string& host, TimePoint deadline);

 private:
  using Lookup = Future<Result<IpAddresses>>;

  struct Entry {
    // Empty until a lookup has succeeded.
    IpAddresses addresses;
    TimePoint answer_time;
    // Null unless one is running.
    std::shared_ptr<Lookup> lookup;
    TimePoint lookup_start_time;
  };

  void StartLookup(const std::string& host, Entry& entry) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const HostResolverOptions options_;
  std::mutex mutex_;
  std::map<std::string, Entry> entries_ ABSL_GUARDED_BY(mutex_);
  boost::asio::thread_pool threads_{4};
};

}  // namespace wakedb
