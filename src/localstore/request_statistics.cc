#include "localstore/request_statistics.h"

#include <absl/strings/ascii.h>

#include <ctime>
#include <nlohmann/json.hpp>
#include <ranges>

namespace wakedb {
namespace {

constexpr size_t kMaxKindCount = 64;
constexpr std::string_view kOtherKind = "other";

// Returns the path segment after the partition digit (store/partitioned_keys.h).
std::string_view GetObjectKind(std::string_view key) {
  bool follows_partition = false;
  for (const auto segment : std::views::split(key, '/')) {
    if (follows_partition && !segment.empty()) return {segment.begin(), segment.end()};
    follows_partition = segment.size() == 1 && absl::ascii_isxdigit(segment.front());
  }
  return kOtherKind;
}

}  // namespace

RequestStatistics::Counters& RequestStatistics::GetKindCounters(std::string_view key) {
  std::string kind(GetObjectKind(key));
  if (counters_by_kind_.size() >= kMaxKindCount && !counters_by_kind_.contains(kind))
    kind = kOtherKind;
  return counters_by_kind_[kind];
}

void RequestStatistics::RecordRequest(StoreOperation operation, std::string_view key,
                                      uint64_t body_size, bool is_throttled) {
  const std::lock_guard lock(mutex_);
  for (Counters* counters : {&total_, &GetKindCounters(key)}) {
    ++counters->request_counts[std::to_underlying(operation)];
    (IsWrite(operation) ? counters->put_bytes : counters->get_bytes) += body_size;
    counters->throttled_count += is_throttled;
  }
}

void RequestStatistics::RecordUnsentBytes(std::string_view key, uint64_t size) {
  const std::lock_guard lock(mutex_);
  total_.get_bytes -= size;
  GetKindCounters(key).get_bytes -= size;
}

std::string RequestStatistics::FormatJson(const ObjectTable::Usage& usage) {
  using Json = nlohmann::json;
  const auto convert_to_json = [](const Counters& counters) {
    const auto get_count = [&](StoreOperation operation) {
      return counters.request_counts[std::to_underlying(operation)];
    };
    return Json{{"get_count", get_count(StoreOperation::kGet)},
                {"put_count", get_count(StoreOperation::kPut)},
                {"copy_count", get_count(StoreOperation::kCopy)},
                {"delete_count", get_count(StoreOperation::kDelete)},
                {"list_count", get_count(StoreOperation::kList)},
                {"get_bytes", counters.get_bytes},
                {"put_bytes", counters.put_bytes},
                {"throttled_count", counters.throttled_count}};
  };
  const std::lock_guard lock(mutex_);
  Json json = convert_to_json(total_);
  json["handshake_count"] = handshake_count_.load();
  json["cpu_seconds"] = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  json["object_count"] = usage.object_count;
  json["stored_bytes"] = usage.stored_bytes;
  json["kinds"] = Json::object();
  for (const auto& [kind, counters] : counters_by_kind_)
    json["kinds"][kind] = convert_to_json(counters);
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace wakedb
