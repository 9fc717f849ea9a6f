#pragma once

#include <string>
#include <vector>

namespace wakedb::bench {

// Statements return only integers and text, and can run any number of times.
struct WarmSqlCase {
  std::string name;
  // Timed, on one stream. One with the parameter ?1 runs `key_count` times, with keys from 1 to
  // kWarmSqlUserCount.
  std::vector<std::string> statements;
  int key_count = 1;
  // Not timed. They read back the case's writes and remove what it added.
  std::vector<std::string> final_statements;
};

inline constexpr int kWarmSqlUserCount = 20000;

std::string BuildWarmSqlSetupScript();
std::vector<WarmSqlCase> ListWarmSqlCases();

}  // namespace wakedb::bench
