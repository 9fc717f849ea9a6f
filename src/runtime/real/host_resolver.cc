#include "runtime/real/host_resolver.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>

namespace wakedb {
namespace {

constexpr size_t kMaxEntryCount = 4096;

}  // namespace

Result<IpAddresses> LookUpHost(const std::string& host) {
  using boost::asio::ip::tcp;
  boost::system::error_code error;
  boost::asio::io_context context;
  IpAddresses addresses;
  for (const auto& result :
       tcp::resolver(context).resolve(host, "0", tcp::resolver::numeric_service, error))
    addresses.push_back(result.endpoint().address());
  if (!addresses.empty()) return addresses;
  const ErrorCode code =
      error == boost::asio::error::host_not_found ? ErrorCode::kNotFound : ErrorCode::kUnavailable;
  return MakeError(code, "resolving host {:?} failed: {}", host, error.message());
}

Result<IpAddresses> HostResolver::ResolveHost(const std::string& host, TimePoint deadline) {
  boost::system::error_code parse_error;
  const boost::asio::ip::address literal = boost::asio::ip::make_address(host, parse_error);
  if (!parse_error) return IpAddresses{literal};

  const TimePoint now = GetTime();
  std::unique_lock lock(mutex_);
  if (entries_.size() >= kMaxEntryCount)
    std::erase_if(entries_, [](const auto& entry) { return !entry.second.lookup; });
  Entry& entry = entries_[host];
  IpAddresses cached = entry.addresses;
  if (!entry.lookup && (cached.empty() || now >= entry.lookup_start_time + options_.refresh_age))
    StartLookup(host, entry);
  if (!cached.empty()) {
    if (!entry.lookup || now < entry.answer_time + options_.max_age) return cached;
    deadline = std::min(deadline, entry.lookup_start_time + options_.max_refresh_wait);
  }
  const std::shared_ptr<Lookup> lookup = entry.lookup;
  lock.unlock();

  const Result<IpAddresses>* result = lookup->WaitForValue(deadline);
  if (result != nullptr && (*result || cached.empty())) return *result;
  if (!cached.empty()) return cached;
  return MakeError(ErrorCode::kTimeout, "resolving host {:?} failed: deadline exceeded", host);
}

void HostResolver::StartLookup(const std::string& host, Entry& entry) {
  entry.lookup = std::make_shared<Lookup>();
  entry.lookup_start_time = GetTime();
  // An entry with a lookup is never erased.
  boost::asio::post(threads_, [this, host, &entry] {
    Result<IpAddresses> result = options_.look_up_host(host);
    const std::lock_guard lock(mutex_);
    if (result) {
      entry.addresses = *result;
      entry.answer_time = entry.lookup_start_time;
    } else if (result.HasError(ErrorCode::kNotFound)) {
      entry.addresses.clear();  // They may have a new owner.
      result.error().code = ErrorCode::kUnavailable;
    }
    std::exchange(entry.lookup, nullptr)->SetValue(std::move(result));
  });
}

}  // namespace wakedb
