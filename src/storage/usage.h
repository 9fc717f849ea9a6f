#pragma once

#include <cstdint>
#include <utility>

#include "base/serialization.h"

namespace wakedb {

// What one database has consumed. docs/usage.md defines the counters.
struct Usage {
  uint64_t request_count = 0;
  uint64_t rows_written = 0;
  uint64_t pages_read = 0;
  uint64_t cpu_time_us = 0;
  uint64_t store_request_count = 0;
  uint64_t store_read_bytes = 0;
  uint64_t wake_count = 0;

  Usage& operator+=(const Usage& other);
  Usage& operator-=(const Usage& other);
  bool operator==(const Usage&) const = default;
  WAKEDB_FIELDS(request_count, rows_written, pages_read, cpu_time_us, store_request_count,
                store_read_bytes, wake_count)
};

// The totals before the first change that was stored in a calendar month (UTC).
struct UsageMonth {
  // Since January 1970.
  uint32_t month_index = 0;
  Usage initial_usage;

  bool operator==(const UsageMonth&) const = default;
  WAKEDB_FIELDS(month_index, initial_usage)
};

// Each counter with its name in the API.
inline constexpr std::pair<const char*, uint64_t Usage::*> kUsageCounters[] = {
    {"requests", &Usage::request_count},
    {"rows_written", &Usage::rows_written},
    {"pages_read", &Usage::pages_read},
    {"cpu_time_us", &Usage::cpu_time_us},
    {"store_requests", &Usage::store_request_count},
    {"store_read_bytes", &Usage::store_read_bytes},
    {"wakes", &Usage::wake_count}};

inline Usage& Usage::operator+=(const Usage& other) {
  for (const auto& [name, counter] : kUsageCounters) this->*counter += other.*counter;
  return *this;
}

inline Usage& Usage::operator-=(const Usage& other) {
  for (const auto& [name, counter] : kUsageCounters) this->*counter -= other.*counter;
  return *this;
}

inline Usage operator+(Usage left, const Usage& right) { return left += right; }
inline Usage operator-(Usage left, const Usage& right) { return left -= right; }

}  // namespace wakedb
